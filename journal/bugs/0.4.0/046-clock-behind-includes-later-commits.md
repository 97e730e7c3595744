# Bug 46: While the clock was behind, a read by time included later commits

**Found by** an independent tester of membership, recovery and clocks (a model). It was a known issue, whose earlier fix was dropped because it broke six tests.

**How it showed.** A single node's clock was set back by 20 s. A read at the true time between an insertion and a deletion returned the state after the deletion.

**Cause.** Commits repeated the last recorded time, and nothing in the log said so.

**Fix.** A record under a clock that is over a second behind the log marks the time as unknown, as two disagreeing clocks do. Such times get 400, also in a restore. The log format is unchanged.

**The six tests were wrong.** They are the six cases of `findsTheSnapshotBeforeTheFirstLaterRecord`, which set clocks back by days and required the repeated time to name a snapshot. That time is also the true time of an earlier commit, so the required answer had
commits from later. The test now notes from the nodes' clocks which commits repeated a time, requires a refusal for exactly those times, and the same snapshot as before for all others.

**Cost.** The times of such a period, and the last one before it, name no snapshot.

**A step of an idle clock.** If the clock went back by less than the cluster was idle, its recorded times still increased. The first verdict was that nothing shows this. That was wrong: the leader reads the clock at every tick.

- The latest time that it has read is now a lower bound, like the time of a record. That alone misses a commit after the clock has passed that bound.
- So `ClockSteps` compares the time with the monotonic clock. If the time returns to an earlier setting, the leader abandons the times since it left that setting. This also covers a clock that was ahead by less than a minute.
  Any two opposite steps were the first rule, but two unrelated corrections would then abandon all times between them.

The cost is that up to 40 s before the first step get 400 too, since no record separates them from it. The three cases of `aTimeAroundAStepOfAnIdleClockNamesExactlyItsCommitsOrIsRefused` and `test_idle_clock_set_back` show it.

**What remains** (`test_clock_set_back`). Compare two runs of one node. In the first, it is down for 10 s and its clock is set back by 5 s; it commits, and is down for 5 s while the clock is corrected. In the second, the clock is right, and the stops last 5 s and 10 s.
The files and all readings of both clocks are equal, since a monotonic clock does not outlast a machine's restart. The second run must answer, so the first does.
A read before the clock returns is in the same position: a single step may be a correction. A change of the leader between the steps is detectable in principle, but `ClockSteps` is not handed over.

**Test.** Those six cases and `ClockCorrectionTest.aTimeAtWhichTheClockWasBehindNamesNoLaterCommit` failed without the fix. The scenario `members-j5-time-includes-later-commits` failed on 0.4.0, and passes with its control.
