# In cluster version 4, a restore job set the roles twice

**Found by.** An independent tester of loads and jobs (a model). It was a regression of [another fix](new-restore-finished-by-040-lacks-roles.md).

**How it showed.** An administrator removed a restored role while the job ran, and its user got 403. When the job ended, the role was back.
Also, the roles that a failed job had left made the cluster refuse its rerun, which 0.4.0 accepted.

**Cause.** That fix added a step before the first checkpoint, and kept the one after the last commit. The admission did not compare the cluster's roles with the backup's.

**Attempts.** A check of the cluster version at the end was rejected without a trial: a finalization during the job would still set the roles twice.

**Fix.** A checkpoint of version 5 records that the roles are yet to be set, so one of version 4 means what it did in 0.4.0.
A job is admitted if each role of the cluster equals one that it will set. That grants no more than the source did, so [078](078-roles-of-cancelled-restore.md) stays fixed.

**From a directory.** Such a restore is admitted before the stream has delivered its roles, so it still refused such a cluster. The command now sends digests of the roles in a header, which 0.4.0 ignores.
A header cannot hold any number of roles, so all roles without administrator rights share one digest. Up to 31 others have their own, since the cluster may have one more for the requesting user.
Roles first in the stream were rejected without a trial: a node of 0.4.0 would set them before any statement, and a refusal would arrive only during the upload.

**Cost.** Unlike a job, a restore from a directory refuses a cluster that has only some of the roles with the shared digest. A failed job leaves all or none.

**Test.** `directory_restore_with_equal_roles`, `SharedStorageJobTest.aRestoreThatBeganInVersion4SetsTheRolesOnce` and `RestoreAdmissionTest.aJobAcceptsOnlyRolesThatEqualThoseOfItsBackup` failed without the fix.
