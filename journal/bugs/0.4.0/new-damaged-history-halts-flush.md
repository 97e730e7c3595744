# One damaged history block halted a node that caught up

**Found by** an independent tester of the core (a model), first with the history checker's fault `corrupt`.

**How it showed.** A node copied a missed load while it flushed later commits, and one bit of an older history file had flipped. It exited with 70, although its peers had the data. 0.4.0 does the same.

**Cause.** Versions that arrive out of order mark the running flush, because a retraction that it moves to the history may shadow them. Its installation then made *all* history in their key interval current again.
That cuts each earlier history slice, and a cut reads a block. A failed checkpoint halts the node.

**Options.**

| Option | Verdict |
|---|---|
| Restore an unreadable slice as a whole | It must be cut at the partitions' bounds too, and its keys outside the interval would lose their retractions |
| Leave only the unreadable slice in the history | Correct only if the earlier history need not be restored at all, which leads to the last option |
| Wait for the repair, and install the flush again | Checkpoints would stop while no peer is reachable |
| Restore only the task's own history | Chosen. The earlier history was prepared when the late versions arrived, and the result equals that of a flush that moves nothing there |

**Fix.** `StateManager.installRewrite`, for flushes and compactions alike. It reads and restores less than before.

**Elsewhere,** by reading the code. An import or publication of late versions must still cut the earlier history, and each caller handles the damage:
a copy for a gap or a range move is cancelled and repeated, a publication becomes a gap, a commit or a dropped range is repeated after the repair, a compaction is abandoned, and a read copy is discarded.
A flush still cuts its own new files. Damage to the block of such a cut was [a bug of its own](new-damaged-flush-output-at-cut.md).

**Test.** `StateManagerTest.aFlushWithLateVersionsDoesNotReadTheEarlierHistory` failed without the fix.
