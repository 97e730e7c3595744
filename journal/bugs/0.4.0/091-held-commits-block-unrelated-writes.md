# 91. Held commits made unrelated writes wait and fail

**Found by** an independent tester of commits (a model), on real processes.

**Symptom.** 450 commits that waited for a reservation filled the commit window of their node, so others got 503.

**Cause.** The node could not tell a held commit from one that queues at an overloaded leader.

**Fix.** A first submission asks the leader to answer `Held` instead of waiting. The node then releases the permit and submits again. The owner of a reservation needs no permit.
An occasional extra permit would have needed no new message, but frees only one window per unrelated commit that happens to get it.

**Cost.** One more round trip for a held commit. `Held` needs cluster version 5.

**Test.** `ContendedUpdateTest.heldCommitsLeaveTheCommitWindowToOthers`.
