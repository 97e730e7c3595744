# Copies of columns, and forwarded queries

This design was [deleted](one-read-path.md).

## Problem

With 2 billion triples on 200 machines (54b82345), every node tried to [copy the whole graph](read-copies.md): 2.4 TB for a store of 0.1 TB,
at 14 GB/s and about 200 cores, beside 23 cores of queries. A third of the nodes were still filling after nine minutes, and a query still made four calls.
With [an eighth of the graph](small-budgets.md), copies of key chunks left six calls: each node spent its budget on the same hot chunks.

## Replay

There were two candidates. **A** stores terms with the SPO rows and sends plans to the data. **B** copies whole predicates and forwards a query to them.

`bench` computes its answers from a procedural graph, so its model can record the keys and terms that a query reads at any size, without data.
We replayed 2,400 queries of its 25 shapes, after 4,800 that warmed an unbounded cache of terms. Assumptions: each kind of subject and each predicate
lies on as few replica groups as its rows allow; a row takes 5 bytes; a text takes 45% of its length plus 8 bytes. The model leaves out
types, hierarchies and the lookup of constants, and counts a predicate with several kinds of subject only in part, so it favours every design somewhat.

Calls; rounds per query, without the snapshot's. A+B reads the text that does not fit from its SPO replicas.

| Triples, groups, budget | Keys | Neither | A | B | A+B | Shapes that fit | Profiles; GB of one set |
|---|---|---|---|---|---|---|---|
| 2 billion, 67, 7.5 GB | Zipf 0.9 | 20.2; 3.7 | 9.4; 2.9 | 2.3; 1.08 | 2.3; 1.08 | 22 | 6; 35 |
| | Uniform | 21.3; 3.7 | 9.3; 2.9 | 2.4; 1.09 | 2.4; 1.09 | 22 | 6; 35 |
| | Opaque IRIs | 22.8; 3.7 | 9.4; 2.9 | 2.3; 1.08 | 2.3; 1.08 | 22 | 6; 37 |
| 2 billion, 67, 4.3 GB (an eighth) | Zipf 0.9 | 20.2; 3.7 | 9.4; 2.9 | 2.4; 1.11 | 2.4; 1.16 | 22 | 12; 39 |
| | Opaque IRIs | 22.8; 3.7 | 9.4; 2.9 | 5.7; 1.25 | 3.9; 1.32 | 18 | 11; 37 |
| 12 billion, 16, 16 GB | Zipf 0.9 | 10.9; 3.7 | 5.3; 2.9 | 4.2; 1.47 | 3.2; 1.73 | 13 | 12; 150 |
| | Uniform | 11.4; 3.8 | 5.3; 2.9 | 4.4; 1.51 | 3.3; 1.75 | 13 | 12; 150 |
| | Opaque IRIs | 12.4; 3.7 | 5.3; 2.9 | 5.1; 1.58 | 4.2; 1.87 | 10 | 15; 181 |

Sending plans to the data would take A from 2.9 to about 1.9 rounds, with as many calls. Skew hardly matters at these sizes: a cache of terms saves
one call in twenty. So we built B here, on top of A's terms, and deleted the chunk plans, the shares of cells and the row cache, which needed the whole log.
The row cache itself was not replayed.

## Roofline (estimates, 200 machines, 2 billion triples)

| Quantity | Limit |
|---|---|
| Latency | Three round trips (client, forwarding, snapshot) of 3 ms, and about 1.5 ms of work: 10.5 ms. Overlapping the last two would make 7.5 |
| Peak | 780 cores / (2.26 ms + 2.3 calls of 0.6 ms) = 214,000 queries/s. With A alone, 99,000 |
| Bytes at 4,000 queries/s | Two sets of 35 to 70 GB, since a large cluster prefers small, overlapping profiles: 3 to 6% of the former 2.4 TB |
| CPU to copy them | At 20 ns per byte, 1,400 to 2,800 core seconds: 1.5 to 3% of the cluster for two minutes |
| Time to copy them | 7 GB at 128 MB/s: 55 s |
| Bytes at the peak | All nodes hold a profile: 0.6 to 1.1 TB, which is 12 to 23% of the CPU if it is copied in two minutes |

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who plans | One coordinator without stored state, which also measures the sizes | Each node alone: the number of holders cannot follow the cluster's rate, and 200 nodes measuring sent 62 MB/s |
| A column by subject | The replica extracts it from SPO blocks, already sorted, and the copy keeps it by predicate and subject | Sorting POS on the holder. A filtered SPO order: dropping a predicate would rewrite everything, or leave stale rows |
| Coverage | The predicates that are added together form a layer, with the gaps of a replica. A column is served only without a gap | Serving parts: queries are routed only to complete columns anyway |
| Which orders a shape needs | Those that its runs look up | Both orders of every predicate, which doubles the statements |
| Which terms | One pattern for each variable that is returned, computed on or sorted, and for the constant | All terms of the predicates: the IRIs of activities alone take 4 GB |
| Terms on disk | Compressed files of chosen IDs, with a hash table for constants, which the lexicon replicas encode in parallel | The lexicon's files, which cannot hold a subset |
| The log | The node's filter also has the POS spans of its predicates. A response names its filter, since a stream outlives a change | New terms from the log, which cannot be filtered by predicate |
| The snapshot | Taken by the receiver, so that forwarding added nothing to the proof of the promises. [Since replaced](forwarded-queries.md) | Taken by the sender meanwhile |
| A result of several parts | The sender ran the query again, so that a holder's failure failed no query. It now buffers the parts | Streaming, which only dedicated nodes use |

## Measurements

24 nodes in one process on a saturated machine, one replica, 4 million triples, `cache-size` 1 MiB and `max-local-copy-size` 9 MiB, which is about an eighth.
One run of 7,500 checked queries, at 300 a second; times mean nothing there.

| Per query | Before the copies were filled (4,500 queries) | Filled |
|---|---|---|
| Forwarding | 0 | 0.92 |
| Statements; a one-way message counts as half a call | 7.6 | 0.71 |
| Terms; constants | 0.31; 0.57 | 0.73; 0.07 |
| All calls, without the snapshot's and the statistics' | 8.5 | 2.4 |
| Rounds, likewise | 3.0 | 1.3 |

The goal of 2 calls and 2 rounds with the snapshot's **was missed**. Five shapes did not fit whole. The coordinator placed all shapes
within two seconds and moved none afterwards. Filling took over two minutes, probably because the background threads got little CPU on that machine.

With three replicas, 2 million triples, opaque IRIs, uniform keys, 20 commits/s and a load of 1% of the graph every 20 s, all answers were right, but only 41% of
the queries were forwarded, and nodes were still copying after 100 s. The likely causes are that a load too short for a head start opens a gap in every
layer, which withdraws the routes for seconds, and that the growth made the coordinator pack profiles again.

## The budget at 12 billion triples

The replay assumed 16 GB per node, but a disk of 23 GiB leaves under 2. We scaled both to 3 million triples on 20 nodes with one replica, no row terms and 256 kB of cache; one run each.

| Budget at full size | Forwarded | Rounds per query, with constants | At most two rounds |
|---|---|---|---|
| 2 GB | 22% | 3.5 | 24% |
| 14 GB, still filling on two nodes | 72% | 2.6 | 72% |

So the replay was too optimistic: on 201 machines the largest shapes took up to 4.8 GB, which would be 29. Small files also weigh more here, and 20 nodes hold only half the profiles of 48.
A machine of 32 GB has the memory for the second row, so `copy-dir` can put the copies in a tmpfs. That is no default, since `memory` would no longer bound a node.

## Mistakes

- Terms filled the budget, after which a new column of statements never fitted. Statements now displace terms.
- The simulation passed at first without ever serving a column: the copies failed on its mapped files and were discarded, which is safe and therefore silent.
  A test now requires that columns are read.

## What is left

[Filling](filling-columns.md) and [forwarding](forwarded-queries.md) were revised later.

- The size of a column of subjects' terms counts every row, and terms that two columns share count twice.
- A query with `snapshot` is not sent to holders.
