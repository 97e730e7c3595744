# Unrelated clock corrections abandoned all times between them

**Found by** an independent tester of clocks and exports (a model), before any release had the settings of [bug 46](046-clock-behind-includes-later-commits.md).

**How it showed.** NTP corrected a node's clock by -2 s after one boot, and by 1.5 s after the next. All times between the boots then got 400, in reads and restores.
The tester also predicted from the code that two steps, a gradual return and a failover would do the same, which the simulation confirmed.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The error of the hardware clock is an unmeasured step, but offsets were compared across it | A step of up to a minute expires after an hour if it precedes an unmeasured outage or follows it within 10 minutes. The latter also expires at the next such outage |
| A new leader did not know whether the last step had been checked, and compared the current offset, which may have drifted | The step itself marks the setting to which it returns, and the log has that mark |

| Not chosen | Why |
|---|---|
| Dropping all settings at a reboot, or ignoring a step after a boot | A clock that is set wrong, rebooted and then corrected would give wrong answers at once |
| Expiring all settings | Without a reboot, the monotonic clock proves the return |

**Cost.** If an expired step was wrong and is reverted later, the times under it can be wrong by its size, as in 0.4.0. The readings of that run equal those of two unrelated corrections, like those of `clock_set_back`.
A match by chance can still abandon up to an hour of right times. The three limits are judgements about NTP and hardware clocks, not measurements.

**Tests.** `oppositeCorrectionsAtTwoBootsKeepTheTimesBetweenThem` and `aGradualReturnKeepsTheTimesAfterARestartAndAStep` of `ClockStepHandoverTest` failed without the fix. `ClockStepsTest` covers the limits.
