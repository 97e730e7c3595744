# After a restart, a long restore of a graph neither resumed nor could be cancelled

**Found by.** An independent tester of histories (a model).

**How it showed.** The cluster restarted while the restore was validated, after the log had released the beginning of its load. The job kept reporting "the outcome of load 67 is unknown", and its cancellation got 409.

**Cause.** The next attempt resumed the load and aborted it at once. It then asked for an outcome since the load's beginning, which the restarted leader could not rule out.
That the load was still open proved that it was unpublished, but the abort destroyed this evidence before the first keep-alive had returned it.

**Options.** A position in the job's checkpoint precedes the validation, so the log can release that too. The node's own metadata may lag after a restart.

**Fix.** Before `BulkCommit` aborts a resumed load, it asks the leader whether that is open, and then looks for an outcome only from the current position. This also covers a joined load that another node resumes.

**Cost.** One more request for such an abort.

**What remains.** If the load was already closed, by the leader's timeout or by an attempt that crashed before its next checkpoint, and the log has also released its beginning, the outcome stays unknown. The job then fails at its `outage-timeout`, and says so.

**Test.** `UncertainOutcomeTest.anAbortAfterARestartKnowsTheOutcomeOfALoadThatWasStillOpen` failed without the fix.

**Why the rest is open.** The expected failure `graph_restore_outcome_expired` shows it on three nodes. The log is the only record of a publication, and it forgets one after `key-lifetime`. None of these options was implemented:

| Option | Obstacle |
|---|---|
| Repeat the restore | If the load was published, a second replacement erases all later changes of the graphs |
| Compare the graphs with the backup | A difference may also be a change after the publication |
| Save the last position at which the load was open | It helps only until the log releases that position too |
| Store the outcome in the job when its load is published | This would fix it. It changes the publication record, and the cluster metadata that every node derives from it |
