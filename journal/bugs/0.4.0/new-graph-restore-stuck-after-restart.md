# After a restart, a long restore of a graph neither resumed nor could be cancelled

**Found by.** An independent tester of histories (a model).

**How it showed.** The cluster restarted while the restore was validated, after the log had released the beginning of its load. The job kept reporting "the outcome of load 67 is unknown", and its cancellation got 409.

**Cause.** The next attempt resumed the load and aborted it at once. It then asked for an outcome since the load's beginning, which the restarted leader could not rule out.
That the load was still open proved that it was unpublished, but the abort destroyed this evidence before the first keep-alive had returned it.

**Options.** A position in the job's checkpoint precedes the validation, so the log can release that too. The node's own metadata may lag after a restart.

**Fix.** Before `BulkCommit` aborts a resumed load, it asks the leader whether that is open, and then looks for an outcome only from the current position. This also covers a joined load that another node resumes.

**Cost.** One more request for such an abort.

**Test.** `UncertainOutcomeTest.anAbortAfterARestartKnowsTheOutcomeOfALoadThatWasStillOpen` failed without the fix.

## A load that was already closed

If the leader's timeout had closed the load, or its owner had crashed after the publication, the outcome stayed unknown until the job failed at its `outage-timeout`.
The log was the only record of a publication, and forgets one after `key-lifetime`.

| Option | Result |
|---|---|
| Repeat the restore | If the load was published, a second replacement erases all later changes of the graphs |
| Compare the graphs with the backup | A difference may also be a change after the publication |
| Save the last position at which the load was open | It helps only until the log releases that position too |
| Store the outcome in the job when its load is published | Chosen |

**Fix.** The job's record names its load before that may be published, and `ClusterState` adds the position when it applies the `Publish`, which needs no change itself. The next attempt aborts the load,
waits until it has applied that, and reads the job. A flag in the checkpoint says that the record has named the load from the start, since a finalization may come between a publication and the next save.

**Cost.** Two numbers in the record of such a job. It needs cluster version 5; a load from before the finalization is still looked up in the log.

**Test.** `GraphRestoreJobTest.theNextOwnerKnowsAnOutcomeThatTheLogHasReleased`, for a published and an aborted load; without the fix neither job ends. It waits until the leader has forgotten the outcome.
It replaces a process test that had to crash the nodes during a slow validation, and showed the bug only in some runs.
