# New bug: A directory that was restored in place, without its times, stayed verified

**Found by** an independent tester of the fix of bug 74 (a model). 0.2.0 has it too.

**How it showed.** C was down, and A and B acknowledged a commit. B was restored with `rsync -r --inplace`, and formed a majority with C, without the commit.

**Cause.** That command skips `origin`, which never differs, and leaves the sync mark in its inode with a write as its last change.

**Options.**

| Option | Verdict |
|---|---|
| Write `origin` again at each start | Not built. A power loss before the next mark would leave an intact voter unverified |
| A second file in the mark's stamp, which each start and clean stop replaces. The old one is deleted once the new mark is durable | Chosen |
| Replace that file before each acknowledgement | Not built. It would close the remainder, with a directory fsync per commit |

**What remains.** A copy of a running node, restored in this way after that same run has crashed. Every inode and time is then one that a crash at the time of the copy could
have left. The peers still [know a later version](08-rolled-back-voter.md) unless they have been down since the copy.

**Cost.** One small file and three fsyncs per start and clean stop.

**Test.** The three cases of `FileAttributesTest.aCopyFromBeforeAStartOrStopIsUnverifiedIfOnlyDifferingFilesAreOverwritten` failed before the fix, and the tester's
scenario passes. The remainder is the expected failure `test_restore_in_place_after_crash`.
