# Protecting short queries from long ones

## Problem

With 4 analytic clients, interactive p99 rose from 16 to 116 ms and commit p99 from 32 to 233 ms. Thread
CPU times showed analytic helpers on every core, so each hand-off of a short request waited in a run
queue.

## Options

3 nodes on one 8-core virtual machine, 20 million triples, 2,000 queries/s, 1,000 commits/s, 4 analytic
clients, one 10 s run each. The analytic clients alone complete 37 queries/s.

| | Query p99, ms | Commit p99, ms | Analytic queries/s |
|---|---|---|---|
| No analytic clients | 16 | 32 | |
| Long queries keep half of each node's cores | 116 | 233 | 25 |
| The same, and helpers call `sched_yield` after each slice | 81 | 124 | 27 |
| The same, and helpers at nice 15 | 49 | 109 | 24 |
| Long queries keep half of the machine | 22 | 43 | 12 |
| The same, with `sched_yield` | 41 | 81 | 12 |

The first version's fault was that each of three nodes on one machine took half of it. The budget is now
divided among the nodes that share a host. It costs the analytic clients about a factor of 3, which is the
limit that the working day allows, so it should not shrink further. Yielding did not help consistently
and was removed. Helpers also run at a low priority now, which was added and measured separately.

A query is classified by rows processed and not by elapsed time, because under overload every query is
slow and all of them would be throttled.

## Garbage collector

The same load with 500 commits/s, two 20 s runs each, before heaps were pre-touched:

| | Query p99, ms | Commit p99, ms | Analytic queries/s |
|---|---|---|---|
| G1 | 34, 45 | 61, 96 | 11, 12 |
| Parallel | 43, 63 | 71, 104 | 14, 11 |
| ZGC | 79, 76 | 174, 182 | 7, 9 |

G1 stays. ZGC was expected to win on p99 and was the worst. Hash tables were 48% of the allocation of analytic queries, so their arrays are pooled; that change
was not measured by itself.
