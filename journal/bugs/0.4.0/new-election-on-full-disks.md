# Voters without a free byte elect no leader (open in part)

**Found by** the author of [the fix of the full leader](new-full-leader-resigns.md) (a model), as its remainder.

**How it shows.** Another program fills the disks of two of three voters, which have no ballast, and the leader is killed. No query succeeds until they have space; then the cluster resumes by itself. With 1 MiB free, they elect a leader.

**Cause.** A vote replaces the log's `state` file through a new one, and that write waits for space.

**Fix.** A start creates `scratch/vote-reserve`, of 4 MiB. The log's writer deletes it if one of its writes lacks space while a term or vote is queued, and repeats that write at once. Unlike the ballast, it is therefore still there when the election begins.
The files of the log, and the order of their writes and fsyncs, are unchanged. Release 0.4.0 ignores the file.

**Cost.** 1 MiB for each node.

An independent tester (a model) showed that one vote deleted both the ballast and the reserve, because no retry lay between the two. The write is now retried first.
`aVoteForWhichTheBallastSufficesKeepsTheVoteReserve` failed without that, and the older test now lets its write fail twice.

The reserve first had 1 MiB. The same tester showed that this elects a leader but serves no query if a client was committing: the followers then differ by data entries, which they refuse
below 2 MiB. `election_on_full_disks_under_load` failed with that size.

**What remains.** A start, or a leader's first record after a vote that found space, does not release the reserve; that tester saw restarted voters wait so in 3 of 6 runs. The reserve serves once for each start, and a program that keeps writing can take its space. Two ways to vote without any free space were rejected without a trial:

| Option | Why not |
|---|---|
| Overwrite two preallocated files in turn | Release 0.4.0 would miss such a vote after a rollback, so it needs cluster version 5 |
| Exchange `state` with a preallocated file through a hard link | It adds crash states to the file on which the safety of the log rests |

Both fail on a file system that copies on write. Neither suffices, because the new leader must also append a record, which can need a block.

An fsync that fails for lack of space still stops the node. That is the only safe reaction, and the manual now calls it a design limit.

**Test.** `election_on_full_disks` failed without the fix. `SpaceAwaitingDiskTest` checks which writes release the reserve. `election_without_vote_reserve` is an expected failure.
