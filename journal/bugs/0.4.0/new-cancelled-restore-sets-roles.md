# A restore could be cancelled while it set the roles

**Found by.** A reviewer of the restores (a model), by reading.

**How it showed.** A test paused a restore after its last commit, and the cancellation was confirmed. With cluster version 5, the leader then refused the roles, but the shapes were already bound.
Before the finalization the leader ignores the job's fence, so by the code the roles follow the cancellation. That case was not run.

**Cause.** No record of the job preceded the roles. A restore from a directory did not even check its job after the last commit.

**Fix.** Both kinds of restore call `RunningJob.beginCompletion` first, like a [backup](066-cancelled-backup-completes.md). Either that or the cancellation takes the job's next version, in every cluster version.

**Cost.** One more log record, and 409 for a cancellation after the last commit.

**Test.** Both cases of `SharedStorageJobTest.aRestoreThatSetsTheRolesCannotBeCancelled` failed without it.
