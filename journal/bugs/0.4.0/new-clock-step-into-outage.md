# A clock step back into an outage added later commits to its times (open in part)

**Found by** an independent tester of the cluster (a model). The fix of [bug 49](049-frozen-commit-times.md) had widened it: in 0.4.0, any read by time since the outage prevented it.

**How it showed.** A single node was down for an hour, started and committed. Its clock went back by 30 minutes for 4 s. A read at 15 minutes before the start then had that commit.

**Cause.** An outage is a jump, so the step was taken for a correction. A correction discarded the samples of `ClockSteps`, so the clock's return abandoned no times.

**Fix.** A correction discards only the sample of the step that it reverts. Any other correction is a step like all others, and the return abandons the times since. A request for a time within a jump checks for the return itself, since it may precede the next tick.

**Attempts.** Checking on every first use of a time failed two tests, by refusing times from before a step. Correcting past closed times only for jumps that a leader has watched would bring back bug 49 for a node that starts with a wrong clock.

**Cost.** The correction is not undone: the commits between the outage and the step keep its time in the change feed, and the times from the start of the outage to the return get 400.
Until the clock returns, the step cannot be told from the correction of a node that started with a clock that was ahead. [Bug 46](046-clock-behind-includes-later-commits.md#across-leaders-restarts-and-archives) later limited that to an outage with a reboot (`clock_set_back_into_outage`).

**Tests.** The three cases of `ClockCorrectionTest.aRevertedStepIntoAnOutageAddsNoCommitToATimeOfTheOutage` failed without the fix.

The tester also judged the checks that bug 49 had replaced as weaker:

| Check | Now |
|---|---|
| `ClockCorrectionTest` | Refusals must be `INVALID_INPUT`. The two former tests run under cluster version 4. A new one bounds the retired interval of a single step |
| `resolvesTheTimesThatWereNeitherRepeatedNorCorrected` | Counts the commits, and requires the refusal of a repeated time that a commit still has. The injected steps must explain each correction. A corrected time is exact or refused |
| `StableTimes` | `JustifiedRetirement` bounds the retired times by the machines' clocks |
