# Bug 49: One read under a wrong clock froze all later commit times

**Found by** an independent tester of membership, recovery and clocks (a model). The project's records had admitted it.

**How it showed.** A single node's clock was a year ahead for 4 s, and a query named that clock's time. After the correction, all commits were a year ahead, and each read by time got 400.

**Cause.** A closed time ruled out a correction, so that it could never name another snapshot.

**Options.**

| Option | Verdict |
|---|---|
| Correct, and refuse all times up to the closed one | Commit times would be right, but no read by time would work for a year |
| Record the latest named time within each jump | A request for "an hour ago" under the wrong clock lies within the jump, and would again cost the year |
| Record for each jump an interval that no request has named, and keep the longer part when one does | Chosen. Requests cluster at the two ends of a jump |

**Fix.** `ClockState` has these open intervals. A correction may now go back past the closed time. It first retires all times from the start of the jump to the closed one, except for the open intervals.
A retired time gets 400 for good, also when the true clock reaches it. More than eight retired intervals are merged, which only refuses more. Both lists need cluster version 5.

**Cost.** A time that has named a snapshot under the wrong clock now gets 400 after the correction. The first request for a time within a jump, such as an outage, needs a log record.
If the jump was recorded before version 5, or the founder's clock was wrong from the start, there is no open interval: commit times are corrected, but times get 400 until the clock has passed the closed one.

**Tests.** `ClockCorrectionTest.aClosedTimeIsRetiredAfterTheReleaseOfItsRecordAndARestart` and `test_frozen_commit_times` fail without the fix. These checks required the freeze, and were replaced:

| Check | Now |
|---|---|
| `aTimeThatWasResolvedUnderTheWrongClockKeepsItsSnapshot` | The time is refused, before and after the clock reaches it |
| `aClosedTimeSurvivesTheReleaseOfItsRecordAndARestart` | The same faults. The closed time is refused when the clock reaches it, and current times work |
| `findsTheSnapshotBeforeTheFirstLaterRecord` | Unchanged under version 4. A second test has the same faults under version 5, and omits the corrected times |
| `StableTimes` of the simulation | A retired time no longer restricts later commits. It still must never name another snapshot |
