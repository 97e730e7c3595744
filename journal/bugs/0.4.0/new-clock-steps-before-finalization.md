# Until an upgrade was finalized, a restart lost the steps of the clock

**Found by** the author of the fix of [bug 46](046-clock-behind-includes-later-commits.md) (a model), who listed it as a known issue.

**How it showed.** On a directory of 0.4.0, the clock was set back by 5 s during one restart and corrected during the next. A read at a time in between included a later commit.

**Cause.** The settings are a component of `ClockState` from cluster version 5 on, and release 0.4.0 must be able to read the log until the finalization. The first verdict was that none of its records can hold them. That was wrong.

**Fix.** A `SetClock` record has a user, which is always empty. Release 0.4.0 reads the users of commits and publications only. So under version 4 the log's codec stores the settings there, and restores the record when it decodes it. The clock then works alike under both versions.
The leader calls both `log.readClocks` and `log.readClock`, and uses the second answer if the voter does not know the first method.

| Not chosen | Why |
|---|---|
| A file beside the log | It needs its own replication to survive a change of the leader, its own fsync before the first commit under a step, and a check that it belongs to the log after a rollback or a repair. The log has all three |
| Abandoning the times around each restart under version 4 | The step precedes the return by any duration, so all earlier times would have to go |

**Cost.** Until the finalization, up to about 700 more bytes in each `SetClock` record, and a second call to each voter four times a second. A leader of 0.4.0 drops the settings with its next such record; what it answers is the bug of that release.

**Tests.** `test_clock_set_back_before_finalization`, the former expected failure, passes. The six cases of `version4AbandonsTheTimesOfAStepBeforeAnInterruption` and `version4MeasuresStepsWithoutALeader` in `ClockStepHandoverTest`, and `LogPayloadCodecTest.storesClockSettingsInTheLayoutOfVersion4`, failed without the fix.
`tests/rolling-upgrade/run` shows that release 0.4.0 reads the records.

**One test required a wrong answer.** `underVersion4ATimeThatWasResolvedUnderTheWrongClockKeepsItsSnapshot` set the clock 3 minutes ahead, committed, read at that time, and set it right. It required the same snapshot after the true clock had passed that time, although commits had preceded it.
It passed because version 4 saw a step only at the next tick, after that commit. Its faults now require a refusal, in `underVersion4ATimeThatWasResolvedUnderARevertedStepIsRefused`. The test itself keeps its assertions for a clock that goes back by 170 s, which is no return.

## Archives

The same verdict had left an archive without its [untimed ranges](new-restore-within-reverted-clock-step.md) under version 4, so a restore accepted a time that its source refused.
Under version 4, a page of the history and an archive record now have the ranges in a list that release 0.4.0 knows. That was first the list of untimed positions, which [a rollback lost](new-rollback-drops-reverted-steps.md).
`test_restore_within_step_before_finalization` failed without that. `ArchiveReaderTest.refusesATimeThatTheSourceAbandonedUnderVersion4` covers it too, but was run only with the fix.
