# A start without one file of a recent load deleted its other files

**Found by** an independent tester of this release's fixes (a model).

**How it showed.** Three nodes were killed between an acknowledged load and their next checkpoint, and each started without one file of that load. With the files put back, queries got 503 for good.

**Cause.** Until a checkpoint, a load is recovered from its seal. Without a usable seal, the publication opened gaps, the remaining segments were deleted, and the next checkpoint made the gaps final.

**Fix.** The store retains the recovered files of loads until `deleteUnusedFiles`. A publication that names a seal that this node has lost defers that call and all checkpoints until peers
confirm the keys. The first fix covered only a missing segment: a missing `.load` file is no damage that the store can see, so the replay of the write-ahead log now reports it.

**What remains.** If the `.load` file is missing and the publication had not reached the write-ahead log, the start still deletes the segments. Keeping all unused files until
the node has caught up would cover that. It was not tried, because a node with a full disk may need their space to catch up.

**Cost.** A node with the only copy keeps the recovered files of loads until it has caught up.

**Tests.** `ReplicaRepairTest.losesNothingIfAFileOfALoadInTheWriteAheadLogIsPutBack` fails for `.load` without the second fix. `losesNothingIfTheSealOfTheLastLoadThatAllNodesLackedIsPutBack`
is the expected failure. `LsmStoreTest.aSealedLoadGivesItsSegmentsUntilItIsPublished` now calls `deleteUnusedFiles` after its restarts, as a node does. The tester's scenario passes for both kinds of file.

**A fix left to try.** In a simulated trial, the remainder went away once `ReplicaRecovery` left `store.deleteUnusedFiles()` to `DamageRepairer` in every case. Three other tests failed in that
trial, which may have mixed two builds, so the change was not kept.
