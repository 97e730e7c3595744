# 58. An update was ordered before acknowledged commits

**Found by** an independent tester of history (a model), on real processes.

**Symptom.** An update with a `UNION` of 1,500 operands stored a count that lacked commits with lower timestamps. A follow-up on real processes showed the same for large updates, as designed: one changed
29 of 33 trials after a query had seen them locked, although its guard forbade that.

**Cause.** Permission to reorder came from the scheduler's flag for long requests. But reordering itself lets a query see a state that no serial order has.

**Fix.** No update is reordered; see [serializable updates](../../serializable-updates.md#reordering-is-removed). Deciding by the size of the update would have left the wrong answer to large ones.
A leader of 0.4.0 reorders only what the sender allows, and a new leader ignores that permission.

**Cost.** A large update beside commits that change its reads holds them back for one evaluation. If that takes over 10 s, it gets 409 unless they pause.

**Test.** `UpdateOutcomeTest.anUpdateFollowsEveryCommitWithALowerTimestamp`. The simulation now accepts no stale read at any commit.
