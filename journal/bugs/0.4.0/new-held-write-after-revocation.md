# A write that waited for a reservation committed after a revocation

**Found by** a reading of the fix of [bug 77](077-large-write-commits-after-revocation.md) (a model), and reproduced in the simulation.

**How it showed.** The leader holds a commit for up to 10 s, and a load for minutes. A role that was removed meanwhile did not stop it.

**Cause.** Only the sender checked the grants, before its submission.

**Fix.** A submission names the first revision of the roles that its sender has not confirmed. The leader compares it where it appends, and answers `ConfirmationRequired`. That also covers a delayed submission.
Confirming after every wait was rejected: the write would lose its position each time, and could starve.

**Not covered.** The leader does not know tokens, so a submitted write survives the removal of its token. The check needs cluster version 5.

**Cost.** One more number in each submission, and one comparison. A change of roles repeats the confirmation of the loads and restricted writes in flight, and a refused one gets 504 if it had waited for over a second.

**Test.** `ContendedUpdateTest.aHeldCommitConfirmsItsGrantsAfterAChangeOfRoles`.
