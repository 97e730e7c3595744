# New bug: A directory that was restored in place, without its times, stayed verified

**Found by** an independent tester of the fix of bug 74 (a model). 0.2.0 has it too.

**How it showed.** C was down, and A and B acknowledged a commit. B was restored with `rsync -r --inplace`, and formed a majority with C, without the commit.

**Cause.** That command skips `origin`, which never differs, and leaves the sync mark in its inode with a write as its last change.

**Options.**

| Option | Verdict |
|---|---|
| Write `origin` again at each start | Not built. A power loss before the next mark would leave an intact voter unverified |
| A second file in the mark's stamp, which each start and clean stop replaces | The first fix. It missed a copy of a running node that was put back after that run had crashed |
| Rename that file and sync its directory before each acknowledgement | Exact, but on a busy ext4 disk a small synced write then took 4.2 to 4.5 ms instead of 0.4 to 1.2 ms |
| Encode the synced size in that file's modification time | Not built. No name would vanish, but it cannot tell a `chmod` from `cp -a` |
| Rename it before each acknowledgement, and sync later | Chosen; see [the run file](../voter-files.md#the-run-file). The same write took 0.6 to 1.0 ms |

A counter in the name was the first plan. But a copy of a running node may miss the file, and then nothing contradicts the counter. So the name states what was synced.

**What remains.** A power loss can undo the renames of its last 250 ms. A copy with exactly the name that survives, restored in this way, is taken for intact. The first write
after an idle second syncs the name, so that copy is from the last 1.25 s before the power loss.

**Cost.** One rename per group commit, and at most four directory fsyncs a second off the commit path. One directory fsync on the first commit after an idle second.
A new file and six fsyncs per start, clean stop and release of entries. `cp`, `rsync` or `chmod -R` of a node that is committing may report the file as vanished.

**Test.** In `FileAttributesTest`, `aCopyIsUnverifiedIfOnlyDifferingFilesAreOverwritten`, `aCopyThatMissedTheRunFileIsUnverified` and the 32 cases without times of
`aCopyFromBeforeAPowerLossIsUnverified` failed before the fixes. The tester's scenario passes, and so does one that kills the voter; before, its two nodes answered without the commit.
