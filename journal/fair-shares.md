# Fair shares

## Problem

One user's 40 heavy queries raised everybody's p99 to seconds, and commits got 503 for a lost majority while every node was up.

`benchmarks/fairness.py`: four nodes of 1 GiB with `--cores 1`, no read copies, 5 million triples. Eight users send 100 queries/s and 50 commits/s beside one user's flood.
Runs last 20 or 25 s and include the start of the flood. Other work ran on the machine's remaining cores, so single figures are rough.

## What did not work

These runs had only two cores for the four nodes.

| Beside 40 sorts of the whole graph | Query p50; p99, ms | Failed queries |
|---|---|---|
| 0.3.0 | 2,002; 10,154 | 610 |
| One memory budget, CPU time charged per user, and term reads at background priority | 2,008; 9,920 | 708 |
| Also less than one core per node for so many queries | 902; 9,405, and 1,714; 9,524 | 53, and over 90 |

The guess had been that long queries take too much CPU time. The log of safepoints showed something else. The nodes had 193 stage threads at nice 15, and each
collection waited until all of them got a core: up to 1 s, and 6 to 10 s per run in all. Nodes then suspected each other, and stages were repeated, which added load.
Limiting the threads' time left their number unchanged.

## Design

| Mechanism | Cause that it removes |
|---|---|
| `StartPermits`: one heavy query per user and core computes at a time, until its first row | The number of threads and tables |
| `CoreShare`: a user's long queries pay their measured CPU time from one share | The budget was per query, and counted at most 5 ms of a slice |
| Above six long queries per core, the share may be less than a core, and halves while latency misses its target | Collections and remote reads, which no share counts |
| Large term reads of background threads run on background threads of the replica | They ran at the highest priority, on the threads that do the fsyncs |
| `HandlerWindow`: two handlers per core for a user with four times another's concurrency | A backlog in the shared queues. Round-robin starts alone would not help, because handlers wait for other nodes after they start |
| Bodies from 128 KiB on are handled on platform threads | A virtual thread keeps its carrier while it parses |
| `FairSlots` | Slow readers held all 64 slots for long queries |

A heavy query waits for its permit until its timeout, and is not refused after a second. It would have waited as long for a shared core.

## Results

Three cores for the nodes and the measuring client. Query p50; p99 in ms, with each run. Commits were alike.

| Beside | 0.3.0 | Now | Now, without one mechanism |
|---|---|---|---|
| Nothing | 3.1; 7 | 2.5; 5. 3.4; 9 | |
| 40 heavy queries | 157; 7,425, and 51 failed commits | 4.5; 123. 3.6; 91 | Without the smaller share: 5.5; 124. 4.3; 97 |
| 100 slow readers | 3.1; 527, with 72 of them refused | 3.0; 64. 3.1; 354 | Without the smaller share: 4.8; 666. 7.6; 1,595 |
| 500 connections of short queries | 49; 217 | 6.1; 40. 5.1; 26 | |
| 8 connections with queries of 290 KB | 8.8; 387 | 7.2; 91 | On virtual threads: 30; 903 |

The other users had no errors in any run of the last two columns. So the permits account for the gain beside heavy queries, and the smaller share matters only for slow readers.
The priority of term reads was not measured alone.

**Cost.** The user with 500 connections gets 5,500 to 6,100 queries/s instead of 11,600 while a light user is active.

## Deleting spill files

With 2,000 connections of `benchmarks/overload.py mixed`, a node of `4g` on 11 busy cores answered almost nothing. The guess was exports that compute on virtual threads.
In three thread dumps, 31 of 35 carriers were instead closing the arena of a spill file. That waits in native code until every thread of the JVM has run, including those at nice 15.
Only files from 32 MiB on had been deleted by another thread; now one thread deletes all, and a backlog of 256 delays new files. A user's queue for start permits got a limit in the same step, so neither was measured alone.

| Per flood | Point queries answered meanwhile | Time to a 503: median; longest, s |
|---|---|---|
| Before | 15, 1, 1 | 12.4; 19.9, and 1.4; 19.5, and 9.0; 19.8, where the client stops at 20 |
| After | 138, 210, 66 | 6.6; 10.7, and 1.5; 2.9, and 9.6; 14.1 |

Only the second flood of each row met a warm JVM.

## Leaving cores idle

Handler order alone left the cores saturated. With the flooding client itself limited to 4,000 of its 19,000 queries/s, the others' query p99 fell from 76 to 11 ms. So a flood no longer gets all spare capacity:

- `StartRateLimiter` holds a backlog of 64 or more to the rate at which the process uses half of its cores. Charging each handler its elapsed time was rejected without a trial, since that includes waits for other nodes.
- Queries that wait for a start permit count toward a flood, which gets a quarter of a busy node. On a node with one core, it had got the whole core.
- A heavy query of such a user pays one slice before it starts. These two were not measured apart.

`benchmarks/fairness.py` with 5 million triples. The nodes and the measuring client had three cores of an otherwise saturated machine. Each figure is one run's p99 as a multiple of that without a flood,
which was 4 to 8 ms for queries and 6 to 17 for commits. The other users had no errors.

| Queries; commits beside | Three nodes of `1g`, before | After, alternating with those | One node of `4g`, after |
|---|---|---|---|
| 40 heavy queries | 3.7, 2.3; 2.8, 1.5 | 3.7, 1.9, 2.2; 2.4, 1.8, 1.6 | 1.1, 1.3; 1.2, 2.3 |
| 100 slow readers | 3.0, 1.1; 1.3, 0.9 | 1.5, 1.4, 1.3; 1.2, 1.2, 1.0 | 1.1, 0.9; 1.3, 0.8 |
| 500 connections | 12.6, 9.1; 1.8, 1.6 | 2.4, 2.0, 2.7; 1.8, 1.5, 1.7 | 1.3, 1.2; 1.2, 1.2 |

The three nodes had run for only 40 s. After minutes, queries had 1.1 and 1.9 beside heavy queries, 1.5 and 1.6 beside 500 connections, and once 4.5 beside slow readers, from three remark pauses of about 60 ms.
Only the gain beside 500 connections is clearly beyond the noise. **Its cost:** that user gets 1,700 to 6,300 queries/s on three nodes instead of 20,000 to 26,000, and 10,000 to 12,000 on one instead of about 28,000.

## Late refusals

Grouping the 503s of `overload.py mixed` by their message showed three causes. A heavy query was refused a slot only after its wait for a permit; now the queue counts toward the slots at its arrival.
Time in the handler queue did not count toward the wait for memory. And 64 threads for large bodies had the priority of the carriers; now one per core has. The last two were not measured apart.

| 2,000 connections, one node of `4g` with three cores | Median; longest time to a 503, s. The first flood met a cold JVM |
|---|---|
| Before | 8.7; 18.8, and 4.0; 14.3 |
| With those changes | 4.3; 4.8, and 1.4; 6.2, and 1.8; 16.3 |
| Also: a queued query waits for a slot that others have taken meanwhile | 3.6; 5.6, and 1.9; 2.9, and 3.0; 3.9 |

## Open

- The goal of twice the idle p99 is missed in several runs above, and that of a 503 within a second in all. The latter times include the backlog of a single-threaded client on busy cores.
- Without class unloading in G1's remark pause, p99 beside heavy queries was 114, 388, 42 and 68 ms, before floods were limited: no gain. ZGC, which larger nodes use, was not measured.
- On one node, 100 slow readers exceed the limits, and many of them are reset after their response has begun.
- Permits are per coordinator, so a flood that is spread over many nodes runs that many more stages.
- A leader still hands over when it takes itself for slower than equally busy voters.
- A slow reader keeps a blocked thread and its buffers, though no permit and no part of the cores.
