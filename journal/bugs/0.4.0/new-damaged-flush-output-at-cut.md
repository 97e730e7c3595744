# Damage to a block that a flush cuts halted the node

**Found by** a model that read the code while it fixed [a similar bug](new-damaged-history-halts-flush.md).

**How it showed.** In a test, one byte of a new segment changed between its write and its installation. The checkpoint failed, which halts a node.

**Cause.** The fix of bug 105 covers only what opening a file verifies. A flush also reads a block of its new file wherever it cuts it:
at a partition's end, at a dropped interval, or to restore history for late versions.

**Fix.** The memtable is still frozen, so `Checkpointer` logs an error and flushes it once more. It used to cut the files for the manifest after their installation, when no repetition is possible; it now does that first.
Verifying every block of each new file was rejected without a trial: all flushes would pay for it, and damage could still follow the check.

**Cost.** None without damage. A second failure still halts the node, whose disk then cannot store data.

**Test.** `CheckpointerTest.flushesAgainIfTheNewFileIsDamagedAtAPartitionBoundary` failed without the fix. The other two kinds of cut have no test.
