# The scrub overwrote the identity of another node

**Found by** an independent tester of this release's fixes (a model). It is a regression of the repair of small files.

**How it showed.** The data directory of a running node was deleted, and a new node started at the same path and acknowledged a commit. The next scrub of the
first process replaced the new node's `identity`. That node could then not restart, and `recover` found no data.

**Cause.** Files are written by path, but the lock is on an inode. Nothing checked that the file named `lock` was still the locked one.

**Fix.** `DataDirectory` records the file key of its lock file. Its disk compares that key before it opens a directory, opens a file for writing, renames or deletes.
The scrub then only warns, and a write that the node needs halts it. A check in `ScrubbedFile` alone was rejected: the markers, the read copies and the sort files of
loads also have the same paths on every node.

**What remains.** The check and the write are two system calls, so a process that is paused between them completes that one operation. Query spill files and downloads are not checked.

**Cost.** One `stat` for each such operation, and none for an append or a sync. Deleting only `lock` under a running node now halts it at its next new file.

**Test.** `DataDirectoryTest.changesNothingAfterItsLockFileIsLost` fails without the check. The tester's scenario fails before the fix and passes after it.
