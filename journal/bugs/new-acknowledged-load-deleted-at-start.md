# A start without one file of a recent load deleted its other files

**Found by** an independent tester of this release's fixes (a model).

**How it showed.** Three nodes were killed between an acknowledged load and their next checkpoint, and each started without one file of that load. With the files put back, queries got 503 for good.

**Cause.** Until a checkpoint, a load is recovered from its seal. Without a usable seal, the publication opened gaps, the remaining segments were deleted, and the next checkpoint made the gaps final.

**Fix.** The store retains the recovered files of loads until the replica tells it to delete them. A publication that names a seal that this node has lost defers that call and all checkpoints until peers
confirm the keys. The first fix covered only a missing segment: a missing `.load` file is no damage that the store can see, so the replay of the write-ahead log now reports it.

**The remainder.** A log voter acknowledges a publication up to 100 ms before its write-ahead log has it. After a crash in that time, a start without the `.load` file still deleted the segments.
The tester's scenario showed that on real nodes, with `SUFFIX=.load` and no delay before the kill.

| Option | Verdict |
|---|---|
| Delete no unused file until the node has caught up and has no gap | Each crash of a node with a full disk would add the output of a flush or compaction. It also deletes the segments of a load that is still open, whose publication may be on its way |
| Delete other files at the start, and those of loads once no publication can depend on them | Chosen |

`DamageRepairer` calls `deleteUnusedLoadFiles` when the node has applied the first committed position that a leader named, every load that had begun by then has ended,
and peers have confirmed the keys of each lost seal. The later deletion would have removed a new seal that took the name of a damaged one, so it skips current seals.

**Cost.** A restarted node keeps the leftover files of loads until all loads that were open at its start have ended.

**Tests.** In `ReplicaRepairTest`, `losesNothingIfAFileOfALoadInTheWriteAheadLogIsPutBack` fails for `.load` without the second fix. `losesNothingIfTheSealOfTheLastLoadThatAllNodesLackedIsPutBack` and
`keepsTheSegmentsOfAMissingSealWhileItsLoadIsOpen` failed without the third. `LsmStoreTest.aSealThatReplacesADamagedOneIsNotDeletedAsUnused` covers the reused name.
The tester's scenario passes for both kinds of file, also without its delay.
