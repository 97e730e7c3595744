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

## Open

- The goal was a p99 within twice that of an idle cluster; it is 3 to 40 times. Beside heavy queries, each node still spent about 5% of its time in or before safepoints, which took up to 90 ms.
  Without class unloading in G1's remark pause, p99 was 114, 388, 42 and 68 ms: no gain. ZGC, which larger nodes use, was not measured.
  In a later run on a busy machine, query p99 was 10 ms alone, 157 beside heavy queries and 632 beside slow readers. Safepoints took 0.1%, 6.4% and 3.6% of the time, and at most 36, 133 and 89 ms.
  So they can explain the delay beside heavy queries, but not that beside slow readers. Under a third of their time was spent reaching them.
- Permits are per coordinator, so a flood that is spread over many nodes runs that many more stages.
- A leader still hands over when it takes itself for slower than equally busy voters.
- A slow reader keeps a blocked thread and its buffers, though no permit and no part of the cores.
