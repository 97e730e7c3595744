# Bug 64: A node exits when `statements` or `lexicon` is deleted under it

**Found by** the project's own records, and reproduced by an independent tester of liveness (a model).

**How it shows.** The node exits with status 70 at its next write there. Its next start copies the data from its peers.

**Cause.** `ChannelFile` and `FileDisk.syncDirectory` report a missing directory like any failed write, which halts the node.

**Fix.** The mapped files stay readable, and the scrub already repairs files that are missing. So `RecreatedDirectory` only creates the directory again at the
next write. A deletion can also take a file between its creation and its rename or mapping; `DeletedFiles` repeats that write, whose data is still in memory.

**Not changed.** A node with the only copy of a range still exits. Its directory may only have been moved, and the next checkpoint would delete the write-ahead log
that it needs when it is put back. A node whose whole `store-` directory is gone exits too, because its votes are lost.

**Tests.** `ReplicaRepairTest.repairsADeletedDirectoryWhileItRuns` and `DeletedFileTest` fail without the fix. `liveness-j11-deleted-directory` passes.

## A race in the repair

An independent tester of this fix (a model) saw a node halt after one of 12 to 57 deletions. `SegmentVerifier.getDamagedNames` copied a concurrent sorted set, by its size,
while the repair removed names. It now holds the lock of the writers. `SegmentVerifierTest` failed before that.
