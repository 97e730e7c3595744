# A restore that 0.4.0 finished lacked the backup's roles

**Found by.** An independent tester of the operator's tools (a model). It was a regression of this release.

**How it showed.** In a cluster of version 4, a node of 0.5.0 began a restore job and was killed. A node of 0.4.0 finished the job, which succeeded with no roles.

**Cause.** One checkpoint had two meanings. Release 0.4.0 sets the roles before the first checkpoint, and skips that step if one exists.
This release had moved them after the last commit, so that a cancelled restore leaves none.

**Attempts.** Two fixes were rejected without a trial. A refusal of backups with roles would break restores that 0.4.0 accepts, and miss a job that 0.4.0 has admitted.
Without checkpoints, no job could continue after its first commit.

**Fix.** In cluster version 4, a job also sets the roles before its first checkpoint.

**Cost.** Until the finalization, a job that fails or is cancelled after that checkpoint leaves the roles, as in 0.4.0. A node of 0.5.0 refused the next restore until they were removed, which [a later fix](new-restore-sets-roles-twice.md) changed.
A restore from a directory has no other owner, and is unchanged.

**Test.** `SharedStorageJobTest.aRestoreSetsTheRolesBeforeItsFirstCheckpointOnlyInVersion4` failed without the fix. It feigns the version; only the tester's scenario ran 0.4.0.
