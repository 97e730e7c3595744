# New bug: A start exited without inodes, and SIGTERM waited for disk space

**Found by** an independent tester of full disks (a model), in the fix of [the full minority](new-full-minority-disk.md).

| How it showed | Cause | Fix |
|---|---|---|
| With free bytes but no free inode, each start exited with 1 | The creation of the optional ballast failed | The start warns and goes on without it |
| SIGTERM took 20 s at 0 bytes | The last checkpoint waited for space until its timeout | The shutdown stops waiting once the disk is full |
| SIGTERM took 30 s while the start waited | The waiting write ran on a thread of the transport, which closes before the environment ends such waits | On a full disk, the environment closes first |

**Cost.** The start after such a stop replays more of the log.

**Test.** `BallastFileTest.aFailedCreationDoesNotEndTheStart` and `fixed/test_sigterm_on_full_disk`.

That test first restarted the node at its old address and required the start to wait. It failed in 6 of 16 runs, because some starts write nothing. A second version accepted both
states, and a reviewer (a model) rejected it as weaker. It now restarts at a new address, which the node must write to its identity, and requires the wait again. Another reviewer (a model) approved that, and saw it fail 3 of 3 times without the fix.
