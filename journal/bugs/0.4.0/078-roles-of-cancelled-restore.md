# A restore kept the roles of a cancelled one

**Found by.** Two independent testers, of access control and of backups (models).

**How it showed.** After a restore was cancelled before its first commit, the next one succeeded with the roles of the first, so a revoked user read later data.

**Cause.** Roles were set before the statements, and an existing role won over that of the backup.

**Fix.** Roles are set after the last commit, and replace those of the same names. A cluster with other roles is refused, since an earlier restore may have left them; removing them silently would destroy an operator's work. A role that makes the requesting user an administrator may stay.
The first version counted the statements after it had set the roles, which left a long interval in which a cancelled job had them.

**Cost.** Roles that were set on a new cluster must be removed before a restore.

**Test.** `RestoreAdmissionTest.aStreamThatEndsEarlyLeavesNoRole` and `aCancelledJobLeavesNoRoleAndExcludesAStreamUntilThen`.
