# New bug: after a commit under a clock that was ahead, a time named an older snapshot

**Found by** a developer (a model), during the fix of [bug 14](14-checkpoint-time.md). It was a known issue.

**How it showed.** A node's clock was an hour ahead for one commit, and was then corrected. A query at the current time returned 2 of 4 statements with status 200,
and `revert --to` that time retracted the other two.

**Cause.** A time names the snapshot before the first commit with a later time. The search trusted that commit's time although the log contradicted it.

**Fix.** `TimeIndex` keeps the retained commits that have an earlier time than their predecessor. `HistoryServer` answers 400 if one of them, or the current clock, follows the commit that ends
the search and has an earlier time. The 410 after that commit's release names the clock too. No format or message changes.

**Not chosen.**

- Ignoring the contradicted time. A clock that was ahead and one that is behind now leave the same log, as bug 14 shows.
- Refusing only if a subsequent commit precedes the *requested* time. That misses the times between the correction and the next commit.
- A tolerance for small steps. The step is only a lower bound of the clock's error, because idle time hides the rest.

**Cost.** One comparison per commit on each voter. After a change to a leader whose clock is behind by some amount, the times just before the old leader's commits within that amount are refused.
If the new clock was the wrong one, they had named the right snapshot.

**What remains.** The refusal lasts until the wrong time has come, which is still a known issue. If no commit follows until then, nothing contradicts that time, and it counts as right.
A commit under a clock that was behind counts at its recorded time, so a time between it and its predecessor includes it.

**Tests.** `ClockCorrectionTest.aTimeAfterTheCorrectionDoesNotNameAnOlderSnapshot` and `theRefusalNamesTheClockAfterTheCommitIsReleased` failed without the fix, as did a scenario with `libfaketime` on a real node.
`CommitHistoryTest`, whose leaders' clocks differ by days, expected a snapshot for ambiguous times. It now expects 400 for exactly those.

**Later.** [A clock for commit times](../commit-times.md) replaced this check.
