# The fixed cost of a query

Speculation by predicate has since been replaced by [validation by key](validation-by-key.md).

## Problem

Point queries took 1.4 to 2.6 times as long as on Virtuoso, and 32 clients got less than half of the throughput of 400.

All timed figures are from 3 nodes on 16 cores of an idle 32-vCPU EPYC guest, with 10 million triples and three
alternating runs of `benchmarks/compare.sh`. HTTP admission, Saxon and read copies had cost nothing measurable:

| Queries/s | c011a3e | 9babeba |
|---|---|---|
| 32 clients | 25,159, 27,735, 29,892 | 25,271, 27,922, 29,930 |
| 400 clients | 58,142, 65,562, 72,625 | 64,116, 64,239, 69,017 |

## Where the time went

A query woke seven threads in a row: the HTTP loop, a carrier, the leader's control thread, its own node's control
thread, a carrier again, the HTTP loop, and the client. At 70 us each ([hand-offs](thread-hand-offs.md)) that is all of a
point query's 0.5 ms. Virtuoso needs two. No design that asks a quorum for each query can have fewer than four, 0.28 ms.

One CPU profile of a node with 32 clients, on a busy machine, without the compiler's 9%:

| Part | % |
|---|---|
| Operators, storage, terms and serialization | 26 |
| Plan cache, constants, shape cache | 7 |
| Snapshot: sending probes; the control thread | 5; 8 |
| Reading and parsing HTTP, headers, admission, metrics | 12 |
| Writing the response | 7 |
| Waking and parking carriers | 13 |
| Waking and parking the HTTP loop | 9 |
| Collector, other threads, unattributed | 13 |

## Options

| Option | Outcome |
|---|---|
| Run the query at the newest known snapshot during the probe, and let the HTTP loop send the result once that is confirmed | Chosen. It hides the execution and saves one wake-up |
| Start the query's thread only when the snapshot has arrived | Not built. It saves the same wake-up also under commits, but constants could no longer be looked up during the probe |
| Send the probe from the HTTP loop | Not built. One wake-up less in the latency, but the loop must tell a query from an update, and makes the system call |
| Write the response from the confirming thread | Not built. One wake-up less and at most 9% of the CPU time, but it needs a duplicate of each descriptor and a way around Vert.x's response state, and does nothing under TLS |
| Run short queries on the HTTP loop | Not built. One page fault would stall all of the loop's connections |
| Leases | Safety must not depend on a clock |

[Hand-offs](thread-hand-offs.md) had rejected speculation because a wrong guess runs a query twice. A saturating counter
now limits it to times at which eight of nine guesses are right. So it does nothing for the working day, whose 2,000 commits/s
change the snapshot between most queries.

## Result

9babeba against speculation, a table of frequent content types, no WebSocket handler and the [warm-up](warm-up.md),
measured together. The two small changes were about 1% of the profile each at most.

| | Before | After |
|---|---|---|
| 32 clients, queries/s | 23,402, 24,261, 25,545 | 31,279, 32,254, 28,485 |
| 400 clients, queries/s | 59,530, 55,686, 58,267 | 61,090, 60,574, 55,804 |
| 400 clients, p99 in ms | 19.5, 19.6, 19.6 | 31.5, 32.6, 35.8 |
| One client, one value, ms | 0.52, 0.56, 0.49 | 0.46, 0.37, 0.58 |

The worse p99 was not expected. Our reading: the JDK's scheduler has a queue per submitting thread, and a busy carrier stays
with one queue while it has tasks. Waiting for the snapshot used to move every query to the control thread's queue; now one
of the two HTTP loops starved. Each new thread therefore takes the oldest waiting request from one queue. That was at most
a part of the cause: p99 was then 28.4, 29.6 and 28.7 ms, at 65,000 to 67,000 queries/s and without a baseline in the series.
So a request that has waited 0.5 ms for its thread does not speculate any more. With that, and without the warm-up:

| | c011a3e | After |
|---|---|---|
| 32 clients, queries/s | 29,362, 28,866, 27,977 | 33,642, 28,034, 35,034 |
| 400 clients, queries/s | 67,884, 66,346, 66,578 | 64,038, 59,924, 66,943 |
| 400 clients, p99 in ms | 16.9, 16.8, 16.8 | 21.9, 22.0, 20.6 |

The host withheld 30 s of CPU time from the second run of "after". The rest of the loss in p99 at saturation is not explained;
9babeba already had about 1 ms of it, and the build contains other changes too.

With 400 clients, wake-ups are already rare (0.3 per query, against 4.9 with 32), and the profile is flat. Cache misses in
segments and the lexicon lead it, followed by socket writes.

## Under commits

With 12 billion triples on 48 machines few columns fit the disks, so most queries read from the replicas. Beside commits they first waited for the snapshot, and then for their own node
and the slowest replica to apply it. Yet a query's result depends only on its predicates.

| Option | Verdict |
|---|---|
| Each reply reports the interval in which its rows are unchanged | Not built. The first read arrives about one hop before the log of its snapshot |
| The voters' answers list the changed predicates | Not built. A follower offers positions that it may not have applied |
| Every node gets hashes of all changed keys | Not built. It would cover changing predicates too, but for about 1 kB per node and round |
| Each batch of the filtered log lists the predicates of its unfiltered entries | Chosen. It takes no message, and about 60 bytes |

The predicates come from the triple patterns that also cover the reads of [serializable updates](serializable-updates.md). A variable predicate, `DESCRIBE`, inference or a test for a graph depends on all, and a load changes all.
A node predicts a hit if none has changed in the last 60 to 120 ms, which replaced the counter. It reads at the position that it had by then, so no replica makes it wait.

18 nodes in one process, with 3 million triples, no row terms, 20 ms of added round trip, 150 queries/s and 150 commits/s. Query p50 in ms of three alternating runs, with every answer checked:

| | Without the prediction | With it |
|---|---|---|
| No copies | 94, 92, 91 | 79, 79, 78 |
| Copies of columns | 24, 25, 25 | 25, 24, 25 |

That saves 0.65 rounds. Six of the 25 shapes read changing predicates, and constants now take 0.14 rounds of their own. Holders did not lag here, so the gain for [those that do](forwarded-queries.md) is not measured.

Nine processes, paused at random for up to 0.4 s, answered 29,788 queries of predicates that changed three times a second, beside continuous commits of another. Each answer was that of its timestamp, and none was stale.
