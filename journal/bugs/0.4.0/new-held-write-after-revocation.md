# A write that waited for a reservation committed after a revocation

**Found by** a reading of the fix of [bug 77](077-large-write-commits-after-revocation.md) (a model), and reproduced in the simulation.

**How it showed.** The leader holds a commit for up to 10 s, and a load for minutes. A role that was removed meanwhile did not stop it.

**Cause.** Only the sender checked the grants, before its submission.

**Fix.** A submission names the first revision of the roles that its sender has not confirmed. The leader compares it where it appends, and answers `ConfirmationRequired`. That also covers a delayed submission.
Confirming after every wait was rejected: the write would lose its position each time, and could starve.

The first version looped if the sender's replica lagged behind the change: the sender confirmed the leader's roles, but named its own older revision again, until the request timed out. The answer now carries the leader's revision.

**Not covered.** The check needs cluster version 5.

A submitted write survives the removal of its token, which breaks no promise. The manual of 0.4.0 says only that nodes reload `users` within 2 s, and even a revoked role spared a write that "has begun to commit".
Today's manual puts the last check of a token directly before the submission. Removing a token is an edit of each node's file, with no acknowledgement and no position in the log, so no commit can be ordered after it.

A write also gets 403 if its user loses a role for other graphs. That is as documented, since it may have read those, and a retry succeeds. By the code, the removal of a role that its user lacks refuses nothing.

**Cost.** One more number in each submission, and one comparison. A change of roles repeats the confirmation of the loads and restricted writes in flight, and a refused one gets 504 if it had waited for over a second.

**Test.** `ContendedUpdateTest.aHeldCommitConfirmsItsGrantsAfterAChangeOfRoles` and `aSenderThatHasNotAppliedAChangeOfRolesCommits`.
