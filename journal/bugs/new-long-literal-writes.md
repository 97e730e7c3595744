# Writes of literals near the term limit ended nodes

**Found by** the author of the fix of [bug 50](50-long-terms-exhaust-heap.md), and by an independent tester of that fix (both models).

**How it showed.** Three nodes with `--memory 256m` got uploads or a load of literals of 3.7 MB, and one or two exited with an `OutOfMemoryError`.
The same happened with `1g` and 18.5 MB, and on 0.2.0. A node once ended again during its start.

**Cause.** The heap fits about 26 terms of the maximum length. Two dumps held that many copies in about 20 places, of which none had more than four.
The first guess, the staged terms in the checkpoint, explained a third of one dump and nothing of the other.

**Fix.**

| Holder | Change |
|---|---|
| Lookups, staging and large log batches from any number of peers | They have their own connection. The receiver reserves a frame in `InboundBudget` before it allocates it, and does not read meanwhile |
| Each encoding: a buffer that doubled, its copy, and a write buffer | `ByteChunks` refers to large arrays, through to the socket or the file |
| The loader's term table, and each selection of a batch by shard or replica | A term of 256 KiB or more is looked up and minted alone |
| Staged terms in the checkpoint, encoded four times, and kept as the store's recovered metadata | The new file of the write-ahead log repeats them, and the checkpoint waits for its sync |
| A replay revived every discarded batch, which probably explains the failed start | The write-ahead log records a discard |
| Each reader of a large log entry read and decoded its own copy | `LargeEntries` shares the payload, and one entry is decoded at a time |
| Fixed sizes: the log's cache, unsynced deliveries, outbound queues, combined batches; no limit on the terms recorded during a copy | Fractions of the heap |
| Compression, in a flush and a merge at once | A term above 1/256 of the heap is stored raw |

A lease from the leader for one long term at a time was rejected: it would not scale, and a paused holder outlives it. Refusing a frame instead
of delaying it would have sent more terms through the log, which copies them most.

**Result.** The first version passed mixed loads, uploads in three formats and updates on 3 to 9 nodes, with pauses, kills, an emptied disk, restarts, a backup
and a restore; the heap after a full collection peaked at 88 of about 110 MiB. With six clients per node that also ran `check`, `backup` and `CONCAT` on such literals, it
lost a node in three of three runs. Copies in the RDF/XML parser and in `check` were removed, and a long term must now fit the limit of staged terms. Three
runs then passed, with a peak of 95 MiB. The accounts of a node still add up to more than its heap, so this margin is measured and not proven.

**Cost.** A node receives one term of the maximum length at a time. It has one more thread, and a fourth connection to peers that get long terms. The longest terms take more disk space.
Every message and record allocates two more small objects. A node with a heap below 480 MiB caches less of the log.

**Tests.** `SmallHeapTest.storesConcurrentUploadsOfLiteralsAtTheTermLimit`, `FrameTransferTest`, `StagedTermRecoveryTest` and `LargeEntryTest` failed without their parts of the fix.
