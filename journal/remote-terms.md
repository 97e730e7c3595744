# Terms of large queries in a large cluster

## Problem

On 200 machines with 2 billion triples, large queries took 1.2 to over 15 s while the cluster was nearly idle. The calls were
`lexicon.testTerms`, `lexicon.getTerms.large` and `query.readPage`. The worst shapes were a large result, a text filter over a whole
predicate, and a join with a grouped subquery.

We analyzed 123 queries (the 13 of `bench`, the 102 of `analyst-queries.txt` and 8 of those three kinds) on 24 nodes in one process, with 10 million
triples, ranges of 2 MiB and no copies. To see the plans of 2 billion triples, we explained them again with 200 nodes in the stage planner and its
fixed costs and row limits divided by 200. Nothing here was run on 200 machines, nor with the query texts of that run.

| Cause | How we knew |
|---|---|
| Terms are hashed over the lexicon's shards, so every batch of IDs calls every replica group. Calls per row grow with the cluster: 7 per batch on 24 nodes, 66 on 200 | Calls by method, below |
| A string function ran on the nodes of its scan | `languages` on 2 of 24 nodes, `whole-word` on 3 |
| Groups with a computed key could not be routed, so the coordinator resolved and merged all of them | 4.0 of the 5.3 s of a first run of `duplicates-ignoring-case` |
| Above 20 million estimated gathered rows, a plan had no stages, even before a sort, after a grouped subquery, or after an overrun | Reading the code. With scaled limits, `untyped-subjects` and `functional-violations` had no stages |
| A subquery with SUM, AVG, SAMPLE or GROUP_CONCAT that receives outer rows ended the fragment | Reading the code |
| On the owners, one failed task repeated all stages, and three left the query to the coordinator | Reading the code |

Our four joins with a grouped subquery had stages at 10 million triples. The last three rows are therefore candidates for that shape's time, not a diagnosis.

## Roofline

From the costs in [stage-placement.md](stage-placement.md): a call takes 0.65 ms of CPU, a byte 7 ns at each end, and a node that serves short queries sends 40 MB/s.
All figures are calculated, for 200 nodes with 4 cores in 67 replica groups.

| Work | Before | Now | Limit |
|---|---|---|---|
| Filter 50 million titles | 6,100 batches × 66 = 400,000 calls, 260 CPU seconds: 13 s on the 5 nodes of a predicate | 60 senders × 200 receivers = 12,000 calls. A sender has 7 MB and 200 calls: 0.25 s when paced | Decoding at 1 µs per term on 800 cores: 0.06 s |
| Write a result of 120 MB | 470 parts × 66 = 31,000 calls on one node: 5 s | 470 reads and 66 more calls per window, about 1,200 calls: 0.2 s | Receiving and sending the bytes: 0.4 s |
| Exchange 130 million rows of 7 bytes from the 14 owners of one kind of subject | 1.6 s when paced | The same | 0.11 s from all nodes |

## Options

| Option | Outcome |
|---|---|
| Send rows to a replica of their term's shard | Chosen for string functions. One exchange replaces the calls of all batches, and all nodes decode. It pays from six batches per sender. Columns with over 8 rows per term stay, since a batch decodes each term once |
| Buffer rows on the scanning nodes and order them by shard | Not built. It saves the same calls, but the work of a BIND stays on few nodes, and text crosses the network |
| Route a computed key by the shard of its bytes | Chosen. A minted ID contains that shard, so a node that knows the term by a local ID agrees with one that has the stored ID, and the receiver resolves it locally. The slot may be unbound, so no later join relies on this division |
| Decode a result in the last stage | Not built. The coordinator receives the text either way, so the text would only travel twice, and streamed results would gain nothing |
| Read a result's terms in windows, in shard order | Chosen. A read of 256 KiB calls one or two groups, and the next window is read while one is written. Missing terms take the old path |
| Runtime filters from build sides | Not built. By the cost model, a small build side is already broadcast or becomes lookups. A Bloom filter of 10 million keys for 100 senders is 1 GB, as much as the exchange that it would reduce. Sizes in between would gain |

## Measurements

The 24 nodes above, 7c67ed62 against ff48762a, which also has other changes. Times are medians of five warm runs, in one run of each build on a saturated
machine, so only the calls are reliable. CPU is that of the whole process without the compiler. `histogram` and `citation-ages`, which decode no
text, took 17 and 28% less time too, so smaller differences mean nothing.

| Query | Change that applies | Calls that decode or test terms | Time, ms | CPU, ms |
|---|---|---|---|---|
| Three patterns, 686,000 rows, 120 MB | Windows | 3,738; 398 | 1,879; 1,377 | 2,927; 2,343 |
| One pattern, 257,000 rows | Windows | 1,014; 161 | 399; 383 | 591; 608 |
| `title-word-trend` | Rows to terms | 812; 0 | 140; 60 | 636; 299 |
| `whole-word` | Rows to terms | 568; 0 | 107; 66 | 390; 232 |
| `languages` | Rows to terms, computed key | 553; 0 | 112; 69 | 410; 338 |
| `duplicates-ignoring-case` | Rows to terms, computed key | 532; 0 | 1,378; 227 | 2,829; 1,133 |
| `frequent-surnames` | Computed key | 400; 364 | 341; 239 | 1,180; 1,150 |

Only the four most frequent methods were recorded, so 0 means fewer than about 20. A further stage adds about 20 tasks, and up to 350 calls for pages.
The answers of 122 queries were equal in both builds, and `bench` found no wrong one in 161. `predicate-partitions` did not end within 25 s before the changes, and was left out.

The first windows followed the heap of the process. Where a request's limit was lower, part of their reads got no memory, and the first two queries
made 1,455 and 438 calls. Their times above are of that version, and their calls of the present one, whose windows follow the limit.

## Failed and late tasks

Any node can run any task, by remote reads. So a failed task of an owner is now repeated alone, by a replica of the same keys if one takes part in
the stage. In the simulation, a stage of 100 ms with a silent owner ends within 350 ms in its first attempt (`StageSimulationTest`). The tasks of owners are
uneven, and most may be empty, so the median alone cannot show that one is late: a replica repeats it after twice its own time too. That gain was not measured.
A node that dies with rows for a later stage still costs the attempt.

On six processes with 1.5 million triples, no copies and `--distributed-queries always`, three clients ran 80 queries/s for 32 s while one node was paused
for 6 s and another killed (one run). No answer was wrong or failed, the longest stall was 125 ms, and two attempts were repeated, both after the kill.

## Memory

Received pages and inline blocks are now reserved. That [alone](memory-accounts.md#found-afterwards) did not end `test_mixed_memory_pressure`, in which a node ran out of heap in three of four runs. In a dump
of 134 MiB, memtables held 32 and `VersionBatch` 25, against 6 for inline blocks. The encoding buffers of `BlockCodec` (3 MiB there) and pages on their sender are still in no account.

## Remaining design, by expected gain

[Adaptive stages](adaptive-stages.md) later took up items 1 to 3 and 6.

1. **Spread each kind of subject over all nodes.** A replica group holds adjacent ranges, so a kind with 7% of the statements is scanned and sent by 14 of 200 nodes, as in the
   roofline's last row. Either the balancer interleaves SPO ranges, or copies hold stripes of IDs. With that, `SlicePlacer` and `OwnerPlacer` can become one.
2. **Pace by need, and tell the planner.** It assumes an exchange about 14 times faster than a paced one, and so prefers a few owners to a hash exchange.
3. **Push batches with credits, and stream the gather.** A stage now waits for its slowest input, and a result is gathered whole. Without that barrier a repeated task must
   skip the rows that it has sent, which needs deterministic output.
4. **Group by computed terms without store IDs.** Each batch of new keys still calls every replica group (371 calls in `duplicates-ignoring-case`), as does each gathered block of such keys.
5. Sorts, comparisons, MIN and MAX of stored strings, and string functions inside OPTIONAL or EXISTS, still decode by batch. A query that has returned a row cannot start again in stages.
6. Runtime filters; frequent join keys; divided path searches; several DISTINCT counts of different variables.
