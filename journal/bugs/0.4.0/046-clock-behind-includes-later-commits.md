# Bug 46: While the clock was behind, a read by time included later commits (open in part)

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

**Test.** Those six cases and `ClockCorrectionTest.aTimeAtWhichTheClockWasBehindNamesNoLaterCommit` failed without the fix. The scenario `members-j5-time-includes-later-commits` failed on 0.4.0, and passes with its control.

## Across leaders, restarts and archives

`ClockSteps` lived in one leader's memory. The verdict on restarts had been that nothing shows a step between them, since a monotonic clock does not outlast a machine's restart. That confused two restarts: it does outlast the process.

**Fix.** `ClockState` now has the `ClockSettings`: the last 8 settings that a step has ended, and the offset of each voter's monotonic clock, identified by its boot ID and time namespace.

| Case | Evidence |
|---|---|
| A change of the leader, a restart or a reboot between two steps | The log has the first step. It is recorded before the first record under it, since the leader may end before its next tick |
| A step while no leader runs | The new leader continues the monotonic time with the voters that have answered it and not rebooted |
| A step back into an outage | A measured outage is no jump, so the step is no correction and moves no commit. Only a step ahead during that outage is a jump |
| An archive ends between the steps | A restore also consults the later archives of the same history in its location |

| Not chosen | Why |
|---|---|
| Each voter compares the announced times with its monotonic clock | A delayed announcement looks like a step and a return, so a healthy cluster would refuse times |
| Only the new leader's own monotonic clock | It misses a step if just that machine has rebooted |
| `/proc/uptime` | It counts a suspension and `System.nanoTime` does not, so a suspension and a restart would look like a step and a return |

**Cost.** A few `SetClock` records for each new monotonic clock or step, up to 8 settings and 8 clocks in each such record, and two more readings of the monotonic clock for each commit.
A step back now always writes a record, so the times since the previous record get 400 even if nothing commits. Settings expire only [between two reboots](new-boot-corrections-abandon-right-times.md); otherwise two opposite steps of equal size abandon all times between them, however far apart they are.
As a gain, a restore to a time of a measured outage now works.

**Tests.** 13 of the 16 cases of `ClockStepHandoverTest` fail if a leader ignores the recorded settings; the others check that right times stay exact. `ArchiveReaderTest.refusesATimeThatTheSourceAbandonedAfterTheEndOfItsArchive` and
`test_clock_set_back_between_restarts`, the former expected failure, failed without the fix. `aDelayedAnnouncementDoesNotSetBackTheTimeOfTwoDisagreeingClocks` delays the new method `log.readClocks`.

## What remains

In each row, the two runs have equal files and equal readings of both clocks. The second must answer, so the first does.

| Expected failure | The run with the wrong answer | The run that must answer |
|---|---|---|
| `clock_still_wrong` | The clock is right, and is set back by 5 s | The clock is 5 s ahead, and is corrected. A refusal after a single step would never end |
| `clock_set_back` | The machine is down for 10 s and its clock is set back by 5 s. It commits, and is down for 5 s while the clock is corrected | The clock is right, and the reboots take 5 s and 10 s |
| `clock_set_back_into_outage` | A reboot takes an hour, and the clock is then set back by 30 minutes | The reboot takes 30 minutes, the clock starts 30 minutes ahead, and is corrected. Not correcting would bring back [bug 49](049-frozen-commit-times.md) |
| `archive_ends_under_wrong_clock` | The archive ends after the first step, and the clock returns | That step was a correction, and the source was destroyed |

An archive that starts after the log has released the return knows nothing of it either. The source could keep such ranges longer, but not all of them in a bounded log.
The expected failure `archive_after_released_return` shows it with a `retention` of 2 s; with the default, the restore is refused.
That control first failed too, because nothing committed after the second archive's start. An archive's first record has no ranges, so it learns of a retained return only with its next record, which needs a commit or a checkpoint. No fix has been tried.
A step during a reboot of only the first voters that answer a new leader is missed as well: waiting for the others would stop writes while a minority is down.

Until an upgrade was finalized, the log had no settings. That had [another cause](new-clock-steps-before-finalization.md).
