# Unrelated clock corrections abandoned all times between them (open in part)

**Found by** an independent tester of clocks and exports (a model), before any release had the settings of [bug 46](046-clock-behind-includes-later-commits.md).

**How it showed.** NTP corrected a node's clock by -2 s after one boot, and by 1.5 s after the next. All times between the boots then got 400, in reads and restores.
The tester also predicted from the code that two steps, a gradual return and a failover would do the same, which the simulation confirmed.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The error of the hardware clock is an unmeasured step, but offsets were compared across it | A step of up to a minute that follows an unmeasured outage within 10 minutes expires at the next such outage |
| A new leader did not know whether the last step had been checked, and compared the current offset, which may have drifted | The step itself marks the setting to which it returns, and the log has that mark |

| Not chosen | Why |
|---|---|
| Dropping all settings at a reboot, or ignoring a step after a boot | A clock that is set wrong, rebooted and then corrected would give wrong answers at once |
| Expiring all settings | Without a reboot, the monotonic clock proves the return |
| Also expiring, after an hour, the small steps before an outage or just after it | This was the first fix. It gave wrong answers in two cases that no ordinary reboot resembles: a return without a reboot since the step, and a return of a step that was long after a boot |

**Cost.** A match by chance abandons all right times between the two steps. It takes a step of over a second that is not within 10 minutes of a recorded reboot, or two opposite steps within one boot. The two limits are judgements about NTP and hardware clocks, not measurements.

**What remains** (`clock_step_between_reboots`). If an expired step was wrong and is reverted later, the times under it can be wrong by its size, as in 0.4.0. These two runs have equal files and equal readings of both clocks:

| | The run with the wrong answer | The run that must answer |
|---|---|---|
| First boot | The hardware clock is right, and the clock is set back by 5 s | The hardware clock is 5 s ahead, and NTP corrects it |
| Second boot | The clock is still 5 s behind, and NTP corrects it | The outage was 5 s longer than it seems, since the hardware clock has lost 5 s, and NTP corrects it |

A refusal in the first is therefore one in the second, which is the bug above. Keeping these settings only for a return long after a boot does not separate the runs either, since NTP may first reach its server then.
It would also leave up to 8 settings within a few seconds of each other, one of which most later steps would match.

**Refusals that remain.** An independent tester of clocks (a model) found two ordinary ways to that match. The expiry after an hour had limited both. Each proposed fix replaces a refusal with a wrong answer, so neither was made.

| Test | Steps | Proposed fix | Why not |
|---|---|---|---|
| `correction_at_first_boot` | +3 s after the cluster's first start, and -3 s after the next reboot | Count the first start as a reboot | A clock that is set wrong in a new cluster and corrected after a reboot has the same readings. With that change, the three `REBOOT` cases of `aReturnAfterAnInterruptionAbandonsTheTimesOfTheStep` and its variant for version 4 answered for a wrong time. The machine's uptime would not separate the runs if the cluster starts at boot |
| `boot_corrections_add_up` | +6 s, then -2 s after each of three reboots | Shift the remaining settings by each expired step | A wrong clock that returns in several steps, with reboots between them, has the same readings. It was [made later](../0.5.0.md) nevertheless |

**Tests.** `oppositeCorrectionsAtTwoBootsKeepTheTimesBetweenThem` and `aGradualReturnKeepsTheTimesAfterARestartAndAStep` of `ClockStepHandoverTest` failed without the fix. `ClockStepsTest` covers the limits. Two of its cases required the expiry after an hour; they now require the refusal, and failed with that expiry.
