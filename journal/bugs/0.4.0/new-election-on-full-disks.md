# Voters without a free byte elect no leader (open)

**Found by** the author of [the fix of the full leader](new-full-leader-resigns.md) (a model), as its remainder.

**How it shows.** Another program fills the disks of two of three voters, which have no ballast, and the leader is killed. No query succeeds until they have space; then the cluster resumes by itself. With 1 MiB free, they elect a leader.

**Cause.** A vote replaces the log's `state` file through a new one, and that write waits for space.

**Options.** Neither was tried. A second reserve is lost to the other program as soon as it is released, like the ballast.
A vote in preallocated blocks changes the format and the crash recovery of the file on which the safety of the log rests, and fails on a file system that copies on write.

An fsync that fails for lack of space still stops the node. That is the only safe reaction, and the manual now calls it a design limit.

**Test.** `election_on_full_disks` is an expected failure.
