# New bug: A directory that was restored in place, without its times, stayed verified

**Found by** an independent tester of the fix of bug 74 (a model). 0.2.0 has it too.

**How it showed.** C was down, and A and B acknowledged a commit. B was restored with `rsync -r --inplace`, and formed a majority with C, without the commit.

**Cause.** That command skips `origin`, which never differs, and leaves the sync mark in its inode with a write as its last change.

**Options.**

| Option | Verdict |
|---|---|
| Write `origin` again at each start | Not built. A power loss before the next mark would leave an intact voter unverified |
| A second file in the mark's stamp, which each start and clean stop replaces | The first fix. It missed a copy of a running node that was put back after that run had crashed |
| Rename that file and sync its directory before each acknowledgement | Chosen in the end; see [the run file](../voter-files.md#the-run-file). It was first rejected, because on a busy ext4 disk a small synced write then took 4.2 to 4.5 ms instead of 0.4 to 1.2 ms |
| Encode the synced size in that file's modification time | Not built. No name would vanish, but it cannot tell a `chmod` from `cp -a` |
| Rename it before each acknowledgement, and sync later | Built as 91e96186; the same write took 0.6 to 1.0 ms. A power loss could undo the last renames, so a copy from the 1.25 s before it was still taken for intact |

A counter in the name was the first plan. But a copy of a running node may miss the file, and then nothing contradicts the counter. So the name states what was synced.

The microbenchmark was a wrong guide. Three alternating runs of `benchmarks/compare.sh` (`nunatak-3`, `commits`, 2 million triples, 32 idle cores) compared d569c987 with and without the fsync. A cell is the median (range):

| | Synced later | Synced first |
|---|---|---|
| Peak commits/s | 16,022 (15,261-16,999) | 16,520 (15,790-17,765) |
| p50 at 2,000 commits/s, ms | 3.14 (2.99-3.34) | 3.54 (3.36-3.81) |
| p99 at 2,000 commits/s, ms | 6.2 (6.1-6.6) | 7.5 (6.7-7.6) |
| Commits/s of one client | 464 (439-475) | 419 (389-458) |

The fsync also made a boot ID and a rule for idle logs unnecessary.

**Cost.** One rename and one directory fsync per group commit, which weigh more on a disk with slow flushes.
A new file and six fsyncs per start, clean stop and release of entries. `cp`, `rsync` or `chmod -R` of a node that is committing may report the file as vanished.

**Test.** In `FileAttributesTest`, `aCopyIsUnverifiedIfOnlyDifferingFilesAreOverwritten`, `aCopyThatMissedTheRunFileIsUnverified` and the 32 cases without times of
`aCopyFromBeforeAPowerLossIsUnverified` failed before the fixes, and three of them with the rename alone. The tester's scenario passes, and so does one that kills the voter; before, its two nodes answered without the commit.
