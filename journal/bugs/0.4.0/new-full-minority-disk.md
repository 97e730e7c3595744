# New bug: A node whose disk alone was full halted, and could not start again

**Found by** the author of the fix of [bug 88](088-small-commits-fill-disks.md) (a model), as its remainder.

**How it showed.** One of three nodes had 8 MiB free. The others kept committing, and it exited with 70.

**Cause.** The leader guards only the space of a majority, so that one disk cannot stop the cluster. Nothing kept the others from storing the log, and each failed write halted the node.

**Fix.** A full disk now acts like a stalled one, which the cluster already treats as a failed node. No file or message changed.

| Part | Why |
|---|---|
| `DiskSpaceMonitor`: the log follower and the replica refuse commits and terms that would leave under 2 MiB beside the next checkpoint; copies stop earlier | A start needs that space. A refusal equals a lost message, so it needs no new protocol state |
| Other records are still accepted | Otherwise a cluster whose disks are all below 2 MiB could elect no leader, and serve no query |
| `SpaceAwaitingDisk` repeats a write that failed with ENOSPC or EDQUOT | Another program can take the last byte between two samples |
| A full node deletes its ballast | Before, a halt and a restart did that. Without it, a cluster that another program had filled would wait where it used to recover |
| Loads and staged terms skip a node under 64 MiB, if a healthy majority remains | Found by the process test: such a node refused each batch, and updates of 60 KB took 0.63 s |
| No warm-up under 256 MiB | Its temporary cluster would wait for space |

**Rejected.** Waiting for ENOSPC alone leaves no space for a start. A higher floor would also pause a majority, whose compactions go down to 4 MiB.
A failed fsync still halts the node, because the kernel may have dropped the data. Read copies do not wait; they are dropped as before.

**Cost.** One atomic addition and a sum of entry sizes per batch of the log, on the follower and on the replica.
A paused node counts as failed, so it tolerates no second failure until it has space. With no free byte and no ballast, a start waits; it has no read-only mode.
Java names ENOSPC only by its text, so under a translated locale that is not UTF-8, that failure still halts the node.

**Test.** `FullDiskTest` pauses, restarts and refills each of three nodes, and restarts a cluster with 1 MiB per node. `SpaceAwaitingDiskTest` covers the repetition.
The former expected failure, `fixed/test_full_minority_disk`, now also checks `/health`, `/status`, a start without any space, and the data after the catch-up.
