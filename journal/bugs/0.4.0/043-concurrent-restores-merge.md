# Two concurrent restores left the union of their backups

**Found by.** An independent tester of backups (a model).

**How it showed.** Two nodes each accepted a restore at the same moment, and both jobs succeeded.

**Cause.** Each node checked only the jobs that it had applied, and a restore from a directory was no job at all.

**Fix.** Before its first change, a restore fails if a running one precedes it in the log. A restore from a directory now has a job too, whose checkpoint guards each publication. Any later owner fails that job.
The leader cannot decode a job's state, so a check in the leader would have needed a new format, and would not protect a cluster before its finalization.

**Cost.** A restore from a directory fails if its node is unreachable for 3 s. It appears in `nunatak jobs`, and has a second audit line.

**Test.** `RestoreAdmissionTest.admitsOneOfThreeConcurrentRestores` and `aCancelledJobLeavesNoRoleAndExcludesAStreamUntilThen`.
