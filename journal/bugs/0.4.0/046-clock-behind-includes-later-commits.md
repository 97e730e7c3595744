# Bug 46: While the clock was behind, a read by time included later commits

**Found by** an independent tester of membership, recovery and clocks (a model). It was a known issue, whose earlier fix was dropped because it broke six tests.

**How it showed.** A single node's clock was set back by 20 s. A read at the true time between an insertion and a deletion returned the state after the deletion.

**Cause.** Commits repeated the last recorded time, and nothing in the log said so.

**Fix.** A record under a clock that is over a second behind the log marks the time as unknown, as two disagreeing clocks do. Such times get 400, also in a restore. The log format is unchanged.

**The six tests were wrong.** They are the six cases of `findsTheSnapshotBeforeTheFirstLaterRecord`, which set clocks back by days and required the repeated time to name a snapshot. That time is also the true time of an earlier commit, so the required answer had
commits from later. The test now notes from the nodes' clocks which commits repeated a time, requires a refusal for exactly those times, and the same snapshot as before for all others.

**Cost.** The times of such a period, and the last one before it, name no snapshot.

**What remains.** If the clock goes back by less than the cluster was idle, its times still increase, and nothing shows which of its two settings was right.

**Test.** Those six cases and `ClockCorrectionTest.aTimeAtWhichTheClockWasBehindNamesNoLaterCommit` failed without the fix. The scenario `members-j5-time-includes-later-commits` failed on 0.4.0, and passes with its control.
