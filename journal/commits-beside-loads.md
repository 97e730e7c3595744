# Commits beside a load

## Problem

At full size, commits took twice as long while the night was parsed, and had a stall when it was published. The means of a whole run did not show where.
So the nodes now time each part of the delivery, and the harness tabulates the phases by 10 s.

| Mean ms, 48 machines and 10 billion triples | After the load | While it is parsed |
|---|---|---|
| Lookup | 2.5 | 4.2 |
| Replication, among machines that take no part in the load | 5.3 | **7.9** |
| Delivery; its markers | 4.6; 4.2 | **12.8**; 7.0 |
| From a batch's arrival at the relay until a member's report; the share over 8 ms | 3.4; 2% | 8.0; 34% |
| Of that, the wait for the apply loop; the fsync | 0.1; 0.6 | 0.6; 0.9 |

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The leader admits 117 batches of staged terms per second, each in one task of about 2 ms | A third of its control thread's samples. A commit passes that thread four times | The search for a batch's 27,000 terms among those of recent commits, which was most of it, runs on another thread |
| Bulk traffic fills the queues of the network | The backlog of the day's first 10 s began and ended with 340 to 460 MB/s per node, of a large join | [A window](bulk-window.md) bounds the bulk bytes in flight |
| A publication dropped every interval of the other nodes, in case a segment reached into one. Each drop rebuilt the index and the memtable | Applying one batch took 40 to 360 ms on all storage nodes at once. We inferred the cause from the code | Only the bounds of the load's own files are candidates |
| A reference to staged terms is a barrier for [tentative delivery](tentative-delivery.md) | About 40% of the rounds have one | None; see below |

## Result

One run each, on different sets of machines and with the other changes of that hour, so no single change is measured.

| Working day on 48 machines, in ms | Before: c4fd8ed8, 10 billion triples | After: 2a98c031, 12 billion | Target |
|---|---|---|---|
| Commits, p50 | 23.7 | 23.9 | 25 |
| The p99 of the worst 10 s | 161 | **119** | 100 |
| Mean lookup while the night is parsed | 4.2 | 2.7 to 3.0 | |
| Mean replication then | 7.9 | 6.1 to 6.9 | |
| Mean delivery then | 12.8 | 11.0 to 14.1 | |

One window of eleven missed the target, early in the parse. The others had 42 to 86 ms, and those around the publication 47. Delivery during the parse did not improve.

## 200 machines

With 4 cores each, 2 billion triples and no load, a commit took 35 to 39 ms, of which delivery took 16. The markers took 8, and the leader's control thread was 60% busy.
A member reported 6% of the batches after more than 16 ms, and 37% of the commits waited that long: each needs two of three replicas in about 32 groups. Beside a load, those shares were 12% and 74%.
Only fewer groups per commit would help. About a quarter of them hold only the shards of old terms, which the leader could skip if it knew each shard's durable size.

## What remains

The barriers cost little. In `CommitPathBenchmark 48 costly-packets load:120`, which charges nothing for minting, they raise the mean delivery from 6.5 to 7.8 ms.
The members' reports overstate them, because a barrier delays the end of its batch, but not the commits before it.

| Option | Gain | Verdict |
|---|---|---|
| Admit the references at the end of a round, so that no commit of that round follows them | 0.5 ms in that benchmark | Built and dropped: it needs a hook in Raft's leader |
| Deliver them tentatively. A member stores one only if it has the staged terms, and ignores a later discard of those | At most the 1.3 ms, and part of the minting | Not built. `recover` must detect a shard that was copied from a later leadership, and does so by the predicted IDs. A reference has none, so it would have to carry the size of each shard |

The leader still adds each batch to the filter of its generation, and checks its quorums range by range: together about 0.8 ms. The members mint a batch on the apply loop, in 1 to 4 ms, and search for terms that the leader has proved to be new.
