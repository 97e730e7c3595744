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
