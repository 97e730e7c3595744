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

ZGC was expected to win on p99 and was the worst, so G1 stayed; large heaps moved to ZGC
[later](jvm-options.md#zgc-for-large-heaps). Hash tables were 48% of the allocation of analytic queries, so their
arrays are pooled; that change was not measured by itself.

## Costly plans leave the request's thread

Only a long query's helpers had background priority. With a share of about one core per query there are no helpers, so a
profile of the working day showed analytic work on the carriers of requests: about 27% of a node's CPU time, inferred
from the carriers' 46% less the 19% with a request handler on the stack.

| Option | Verdict |
|---|---|
| Move the virtual thread to other carriers when the query becomes long | Covers wrong estimates too, but needs a private constructor of the JDK. Not built |
| Restart the query on another thread when it becomes long | Impossible once rows are sent. Not built |
| Run a plan estimated at 10 ms or more on a background thread (chosen) | An underestimated plan stays on its carrier, as before |

The working day on 16 idle cores with G1, commit c8c5f26 with the threshold at infinity and as shipped; three alternating runs.

| | Query p99, ms | Commit p99, ms | Analytic queries/s |
|---|---|---|---|
| On the carrier | 13.6, 11.8, 16.6 | 20.2, 19.5, 25.0 | 20.2, 22.9, 20.2 |
| In the background | 11.3, 14.5, 13.6 | 17.9, 18.7, 22.0 | 28.6, 25.0, 22.7 |

I expected a clear gain in query p99, and there is none: collection pauses set it ([JVM options](jvm-options.md)). The gain is in
commit p99, in each pair of runs, and in analytic throughput.

`SCHED_IDLE` for query threads alone gave a query p50 of 1.3 ms against 1.8 ms in one run on a noisy guest. It is not the default,
because such a thread gets 0.3% of a busy core, also while it holds a lock that a request needs.
