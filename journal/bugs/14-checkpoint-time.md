# Bug 14: After a clock jump, a time names the wrong snapshot

**Found by** an independent tester of power and clock faults (a model).

**Symptom.** The leader's clock was an hour ahead for a few seconds without any commit. Later, `revert --to TIME` retracted 21 commits from before that time.

**Cause.** Checkpoints have times too, and the search ended at the first record of any kind with a later time.

**Fix.** Only a commit or a publication ends the search. The result stands if some retained record before it has a time up to the requested one;
otherwise a released commit may be later, and the answer is 410. A second tester showed the opposite error: a checkpoint under a clock that was
behind vouched for released commits with later times. A checkpoint now gets at least the time of the last commit before it. After a
restart with no commit in the retained log, the first retained checkpoint stands for that commit (`TimeIndexTest`). If its time was ahead, earlier times get 410 until the next commit.

**Test.** `CommitHistoryTest` expected the snapshot before the first later *record*, which is the bug. It now expects the first later commit, and
has further leaders that write only a checkpoint. It failed without the fix. A first version made every handover a double one, and with one seed
all commits then had the same leader; single and double handovers now alternate.

**Scenario.** `power-checkpoint-time` failed on 0.2.0. It passes, with its control, as does the second tester's `tester-core-time-before-history`.

**A third error.** An independent tester of the operator's tools (a model) set the clock an hour back during one commit. That commit, and the checkpoints after it, then
vouched for a released commit with a later time, so a time before the retained history named the current snapshot. Now only checkpoints vouch, and each
has at least the latest time of *all* commits before it. A maximum over the retained commits alone was rejected: it fails once the clock is behind for longer than `retention`.
The cost: after a commit under a clock that was ahead, times get 410 until that commit's time has come. Nothing tells that case from a clock that is behind now.
`CommitHistoryTest` checks the new bound and failed without the fix, as did the tester's scenario.
