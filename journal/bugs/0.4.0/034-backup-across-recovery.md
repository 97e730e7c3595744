# A backup that ran across a recovery held half of a commit

**Found by.** An independent tester of recoveries (a model).

**How it showed.** The job succeeded, and its restore had the old value for 54,151 subjects and the new one for 5,849.

**Cause.** The job's position named another snapshot in the new history, and the job adopted the indexes of the old one.

**Options.** The first fix had the cluster ID only in the marker, which restores lack. A restore could still have continued from a checkpoint whose commits were lost. Comparing the position's timestamp as well was rejected: only a recovery abandons a position that a job in the log names, and it always changes the ID.

**Fix.** `JobState` has the cluster ID from cluster version 5 on, and a job of another cluster fails before its first attempt. The marker has the ID too, which protects backups and exports before an upgrade is finalized.

**Cost.** A recovery fails all running jobs, also if it lost nothing.

**Test.** `JobServiceTest.failsAJobFromBeforeARecovery` and `SharedStorageJobTest.failsAJobThatAnotherClusterHasStarted` each failed without their comparison. They replace the ID; the scenario runs `recover`.
