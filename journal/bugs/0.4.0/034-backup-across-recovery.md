# A backup that ran across a recovery held half of a commit

**Found by.** An independent tester of recoveries (a model).

**How it showed.** The job succeeded, and its restore had the old value for 54,151 subjects and the new one for 5,849.

**Cause.** The job's position named another snapshot in the new history, and the job adopted the indexes of the old one.

**Options.** The first fix had the cluster ID only in the marker, which restores lack. A restore could still have continued from a checkpoint whose commits were lost. Comparing the position's timestamp as well was rejected: only a recovery abandons a position that a job in the log names, and it always changes the ID.

The second fix put the ID into `JobState`, which needs cluster version 5. A reviewer (a model) suspected that a restore of a graph then continues before the finalization. On a cluster that 0.4.0 had created, it did, and succeeded after `recover`.

**Fix.** `recover` removes the owner of each job, and the node that would take such a job over fails it. That changes no format, so it replaces the ID in `JobState`. The marker keeps the ID, for a recovery that 0.4.0 has applied.

**Cost.** A recovery fails all running jobs, also if it lost nothing.

**Test.** `JobServiceTest.failsAJobFromBeforeARecovery` and `SharedStorageJobTest.failsAJobThatAnotherClusterHasStarted` each failed without their comparison. `SurvivorHistoryTest.aRecoveryLeavesNoJobAnOwner` covers `recover`.
