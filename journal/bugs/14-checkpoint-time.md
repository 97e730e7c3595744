# Bug 14: After a clock jump, a time names the wrong snapshot

**Found by** an independent tester of power and clock faults (a model).

**Symptom.** The leader's clock was an hour ahead for a few seconds without any commit. Later, `revert --to TIME` retracted 21 commits from before that time.

**Cause.** Checkpoints have times too, and the search ended at the first record of any kind with a later time.

**Fix.** Only a commit or a publication ends the search. The result stands if some retained record before it has a time up to the requested one;
otherwise a released commit may be later, and the answer is 410. A second tester showed the opposite error: a checkpoint under a clock that was
behind vouched for released commits with later times. A checkpoint now gets at least the time of the last commit before it. After a
restart with no commit in the retained log, the first retained checkpoint stands for that commit (`TimeIndexTest`).

**Test.** `CommitHistoryTest` expected the snapshot before the first later *record*, which is the bug. It now expects the first later commit, and
has further leaders that write only a checkpoint. It failed without the fix. A first version made every handover a double one, and with one seed
all commits then had the same leader; single and double handovers now alternate.

**Scenario.** `power-checkpoint-time` failed on 0.2.0. It passes, with its control, as does the second tester's `tester-core-time-before-history`.

**A third error.** An independent tester of the operator's tools (a model) set the clock an hour back during one commit. That commit, and the checkpoints after it, then
vouched for a released commit with a later time, so a time before the retained history named the current snapshot. Now only checkpoints vouch, and each
has at least the latest time of *all* commits before it. A maximum over the retained commits alone was rejected: it fails once the clock is behind for longer than `retention`.
The cost: after a commit under a clock that was ahead, times get 410 until that commit's time has come. Nothing tells that case from a clock that is behind now.
`CommitHistoryTest` checks the new bound and failed without the fix, as did the tester's scenario.

**Three regressions of that fix.** An independent reviewer (a model) confirmed them with tests, not on real processes. Each test failed before its fix.

| Error | Fix | Test |
|---|---|---|
| A running voter that skipped a part of the log ignored the checkpoint after it. As the leader, it could give checkpoints too early a time | That checkpoint stands for the skipped commits | `CommittedLogTest` |
| A clock was a year ahead without any commit, and the node restarted. The first retained checkpoint counted as a commit, so times got 410 for a year | A checkpoint has the latest time of a commit, and that of the clock only if there is none or one is unknown | `ClockCorrectionTest` |
| The founding checkpoint counted as a commit in the same way | It stands for none | `CommittedLogTest` |

So a time before the retained log, but after all released commits, now names its snapshot instead of getting 410. The second error remains for a checkpoint that
0.2.0 wrote, that precedes the first commit, or that follows `recover` or an upgrade from 0.1.0.

**What remains.** Times are refused after a commit under a clock that was ahead: [with 400](new-ambiguous-time.md) while the log retains it, and then with 410. Compare two runs. In one, the clock is a year ahead for commit B, and is then corrected.
In the other, B's time is right, and the clock then falls a year behind. Both leave the same log and the same clock, and in the second a snapshot with B is the third error.
So no rule that forgets B's time is safe. Taking each time from a majority of the voters' clocks would prevent it for one wrong clock; that was not built.
The expected failure is `ClockCorrectionTest.aCommitUnderTheWrongClockDoesNotPreventReadsByTime`.

**Later.** [A clock for commit times](../commit-times.md) replaced these rules, and that test passes.
