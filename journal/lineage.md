# Recognizing a diverged node however long it was away

## Problem

The [first lineage](bugs/23-diverged-node-rejoins.md) kept 1,024 leaderships, because the record of each election and of each checkpoint repeated all of them, for every node. A node
whose position was before the first one, and released from the log, counted as intact. So a node with lost commits rejoined if it had been away for 1,024 elections, or since before 0.3.0.

## Options

| Option | Verdict |
|---|---|
| A summary of constant size, such as a hash over all leaderships | An absent node cannot get the proof that its leadership is part of it, unless the cluster keeps them all |
| Keep the leaderships that some member's reported position needs | Not built. A removed node, or one that returns on an old copy, is behind every reported position |
| Keep the limit, and stop each node before it | Safe, but stops intact nodes after a day of unstable elections |
| Let such a node discard its data and copy it again | Deletes what may be the only copy of lost commits |
| Forget no leadership, and stop repeating them | Chosen |

## Design

- An election appends `BeginLeadership`, with one mark of about 30 bytes.
- The whole lineage is appended only before the log releases its previous copy: about once per retention period, instead of 16 times and at each election. It precedes the
  checkpoint that releases that copy, so no prefix of the log lacks both.
- Every reset carries the lineage. A node used to have none from a reset until the next record, and was not checked in that state. A voter that has not yet replayed the copy sends no reset.
- Only evidence confirms a node: the hash of a retained entry or of the last released one, or a mark. Without any, the node stops and keeps its files.

The lineage grows by 30 bytes per election, so 3 MB after 100,000 of them. That size was not tested.

A node can lack evidence only if its position is from 0.2.0 or earlier, or among the leaderships that 0.3.0 had dropped, and the log has released it. The cluster keeps the log for an absent member up to
`max-log-size`. Beyond that it holds nothing about the position, so an intact node and a diverged one look alike, and both stop. The survivors of `recover` need no evidence, because the
plan has compared their histories. They share that state with a node whose last checkpoint 0.3.0 wrote between a reset and the next record, which is therefore not checked either.

## A lost leadership

Reading the check showed another gap. A node that was ahead, in a leadership that the cluster had lost entirely, looked like a follower of the leader's successor. It was never told to stop,
and the leader refused service although it had committed since. The node now also names its leadership at the leader's committed position, from which the leader finds the fork.

## Terms that were read from a diverged peer

The lexicon is read at a replica's latest position, and its IDs are cached for good. So a node whose own replica ended before the fork could learn IDs of lost commits from a peer,
rejoin as intact, and use them after the cluster had minted them for other terms: 17 of 50 terms in `DivergedNodeTest`.

| Option | Verdict |
|---|---|
| Read the lexicon only up to the reader's position | Not built. Shards do not record the position of a term |
| Clear all term caches and read copies at each election | Not built. Every failover would cost a new copy of the lexicon |
| Replies name the replica's applied point, and `SourceGuard` checks the highest one of each leadership against each heartbeat | Chosen. It costs three numbers per reply |

The node halts without the flag `diverged`, because a restart discards its caches and copies. If the point is in a leadership that the leader does not know and beyond its log, the leader may
be the outdated one, so the node only ignores it until that log reaches the position. Range reads, forwarded lookups, listings of term files and the results of stages carry the point.
A task also names the points of its own sources. A coordinator that learned of the loss while its stages ran used their rows all the same, and would have decoded them in the new history
(`DivergedCoordinatorTest`). It now checks its own history again before it uses any row.

Two holes in the first version each gave wrong IDs in `DivergedNodeTest`. A term is readable as soon as it is minted, so the point is now the end of the batch that the replica is applying.
Making the read wait for that batch would have cost every lookup. And only the highest point was kept, so a reply from the new history, before the first heartbeat, hid one from the lost history.
The original test had meanwhile stopped reading any ID, because its peer no longer stored a shard at that moment; it now asserts that it does.

A replica that repaired its lexicon from such a peer had those terms on its disk, where no restart removes them. `LexiconCopy` now stores a chunk only once the node has applied the
source's point, so that it is either intact or diverged. Each chunk therefore waits for the node's lag behind its source; that cost was not measured.

## Tests

`DivergedNodeTest` returns a diverged and an intact node after 1,030 elections, the second also after a restart of all voters. Three processes of 0.2.0 were upgraded with one behind: it resumed if the log had its position, and
otherwise stopped with the reason.

As a planted fault, the leader did not repeat the lineage. The random simulation missed that in 70 of 70 seeds, so it got the checker `RecognizedHistories`, which asks
the last leader about a position from the start of the run. The fault then failed 10 of 20 seeds.

## A source point at a new leader's empty entry

A shift of the simulation's timing made `DivergedNodeTest` fail. The reader had applied only the new leader's empty first entry, at the position of the lost batch. Its own lineage still
attributed that position to the old leadership, so it confirmed and forgot the peer's point, and kept the lost term IDs. The first fix made `SourceGuard` distrust that lineage.
But every remote read had the same hole: such a replica served the snapshot at that position to a reader whose commit there was lost (`ForwardedReadTest`).

So that state no longer exists, and the first fix is deleted. Voters withhold a new leader's empty entries until its first record is committed, and no batch of a voter or relay ends between them.
Withholding all trailing empty entries was rejected: a change of voters is one too, and reads at its position would wait for the next record.
