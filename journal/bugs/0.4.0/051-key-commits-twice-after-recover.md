# Bug 51: After a recovery without a voter, a keyed retry committed twice

**Found by** an independent tester of membership, recovery and clocks (a model).

**How it showed.** The only survivor had all ranges and no log. The retry of a keyed increment, whose commit it had kept, committed again.

**Cause.** Replicas get commits without their keys, and the new log said nothing of that gap.

**Fix.** The recovery appends a `RetainKeys` record without keys, which no other code writes. It stands for every key through the kept position, and is repeated and expires like the others. The layout is that of 0.4.0, which ignores it and so [may no longer open the directory](new-rollback-after-lost-log.md).

**Cost.** After such a recovery, all keyed writes get 504 for one `key-lifetime`. The plan says so.

**Test.** `SurvivorHistoryTest.aKeyThatNoSurvivingLogCoversIsUnknownUntilItsLifetimeHasPassed` failed without the fix. The scenario `members-h12-key-commits-twice-after-recover` failed on 0.4.0, and passes with its control.
