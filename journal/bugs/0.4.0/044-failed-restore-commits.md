# A restore of a graph was reported as failed, and then committed

**Found by.** An independent tester of backups (a model).

**How it showed.** The job failed with "no progress" during a long validation, and replaced the graph 4 to 5 s later.

**Cause.** The timeout ended the job without aborting the load that its checkpoint named.

**Fix.** `JobExecutor.failJob` first aborts that load, and reports success if a restore of graphs has already committed. If the outcome cannot be found, the problem says so. A publication in progress counts as work; see [bug 108](108-long-restore-step-times-out.md).

The first fix took every failure of that lookup for an unknown outcome, so each conflict was reported as one. An independent reviewer (a model) found that, and `GraphRestoreJobTest.aConflictIsAKnownOutcome` failed on it. Only a timeout is unknown.

**Cost.** A restore cannot fail while no leader answers.

**Test.** `JobServiceTest.aFailedRestoreCannotPublishItsLoad` and `aRestoreOfGraphsThatHasCommittedSucceeds` failed without the abort and the lookup.
