# The CPU time of a short query

## Problem

After [speculation](speculative-queries.md), 3 nodes answered 1.17 times the queries of c011a3e with 32 clients and 0.96 times with 400,
against a target of 1.5, and p99 with 400 clients had risen from 17 to 22 ms.

Figures are from 3 nodes on 7 cores of a busy 32-vCPU EPYC guest, with 10 million triples. A small closed-loop client replayed 68,000
recorded queries of the interactive workload; 175 and 14 clients stand for 400 and 32 on 16 cores. Other jobs changed the CPU time of one build
between 230 and 500 us per query, so only alternating runs of warm clusters can be compared. The baseline is b56dbe42.

## Account

One profile with 175 clients, after the changes, scaled to 250 us:

| Part | us | Bound |
|---|---|---|
| Seeks in statement segments | 70 | Steps produce 81 rows per query, most of which cost a seek. [A seek](storage-seeks.md) takes 0.55 us on an idle machine, mostly for its 22 cache lines |
| Decoding and finding terms | 25 | Two dependent cache misses per term, already overlapped in batches |
| Operators; expressions; JSON | 24; 12; 6 | |
| Shape cache; plan cache | 8; 5 | |
| HTTP in Vert.x, admission and metrics | 33 | |
| Socket reads and writes; waking threads | 17; 16 | Two system calls per request |
| Snapshot probes, pins and other messages | 23 | |
| Collector, compiler and unattributed | 11 | The collector's own threads take 1 |

The same queries on an empty store took 66 to 76 us. No part is large and avoidable, so a third less CPU time was out of reach without
smaller segment blocks, which is a change of format.

## Changes

| Change | Effect by itself |
|---|---|
| A query shares any probe that started after it arrived. The HTTP loop takes a ticket, which is a count and not a time | Probes per query fell from 0.17 to 0.07 with 175 clients. It also applies while commits arrive, which was not measured |
| The backlog of requests stays out of the JDK's scheduler | With all 175 clients on one node, p99 of 58, 36 and 40 ms became 29, 26 and 23; the baseline had 22 to 28 |
| HTTP loops get a time slice of 1.4 ms in place of 0.1 ms, so they no longer preempt a query for every event | Switched on live nodes ten times: 23,100 to 24,900 queries/s with 175 clients, and 10,800 to 11,500 with 14. Nice 5 with 0.7 ms gave 24,800 and 10,500 |
| Under ORDER BY with LIMIT, the leading rows of the first batch are joined first and set the cutoff | The costliest shape produces 292 rows instead of 532 |
| A negated text filter is expected to keep 90% of its rows, not 40% | One shape produces 137 rows instead of 171 |
| A short query gets no helper threads on busy cores | Not measured alone. Helpers were 1.6% of a profile |

All but the time slice, in three alternating runs:

| | Baseline | After |
|---|---|---|
| 175 clients: queries/s | 15,338, 16,954, 17,125 | 17,040, 19,330, 18,603 |
| CPU per query, us | 347, 311, 327 | 297, 269, 281 |
| p99, ms | 35, 27, 28 | 30, 26, 27 |
| 14 clients: queries/s | 6,550, 7,050, 6,825 | 7,090, 7,394, 6,904 |

The time slice was also switched every 1.5 s for 90 s under 1,200 queries/s, 600 commits/s and two analytic clients on 6 cores. Queries over 5 ms were 5.3%
with the short slice and 5.1% with the long one, and an empty query's p99 was 6.1 ms with both. Commits over 5 ms were 11.4 and 12.5%, and over 15 ms 0.4 and 0.9%.
That is one series, and a single stall can cause much of the last difference, but a small cost for commits is possible.

## The tail at saturation

Speculation had been switched off on saturated nodes because it raised p99, for a reason that was not known. Removing that switch brought
the tail back. We first blamed helper threads, which run at background priority while a short query waits for them; the tail stayed without them.

Our reading now: a carrier stays with one queue of the scheduler until it is empty. Once queries no longer park, the queues of the HTTP loops never
empty, and a thread that has waited for a contended monitor resumes through another queue. Starting at most two threads
ahead removed the tail on 7 cores, which supports it. With a single carrier the queue may still never empty.

## On 16 idle cores

The gains at saturation did not carry over. In [the series](version-comparisons.md#three-versions-in-one-series) with the real driver, 32 clients got 1.27 times
the rate of c011a3e, but 400 clients 1.00 times, with a p99 of 26 ms against 18. That tail is worse than the 22 ms before these changes, which came from another series.
So the scheduler's queues were at most one of its causes. Three versions all stop near 62,000 queries/s, which suggests a limit outside the query path; the driver's CPU use was not kept.
The next experiments are to restore the HTTP loops' short time slice, and to switch speculation off at saturation again.

## What gained nothing

One node each, three alternating or simultaneous runs, CPU per query in us:

| Option | Default | With it |
|---|---|---|
| The JVM's own inlining limits | 328, 271, 294 | 347, 310, 328 |
| On 4 cores, the inlining limits of larger nodes | 150, 165, 204 | 138, 172, 195 |
| G1 in place of ZGC. It may gain 7%, but [its pauses](jvm-options.md) set p99 | 328, 271, 294 | 293, 259, 274 |

Pinning each of three nodes to its own cores saved 5 to 12%. That applies only to nodes that share a machine and have equal load, and was not built.
A node of a 6-node cluster that read from its copies had nearly the profile of a replica.

## Against 0.3.0, and without copies

Two clusters of 3 nodes with 2 million triples ran at the same time on the same busy cores, each at 2,500 queries/s and without TLS. CPU per query in us, without the compiler, in four consecutive intervals of 15 s:

| 54b82345 | a3c30630 |
|---|---|
| 567, 579, 501, 516 | 591, 600, 514, 535 |

So a query still costs 3 to 4% more. Request threads have 8 us of the 19, HTTP loops 3, and other threads the rest. Profiles showed no single cause.

On 24 nodes in one process without copies, at 1,200 queries/s, a profile had 0.67 ms per query. Socket writes took 17%, reads 3%, polling 7% and waking threads 7%; the replicas' seeks took 4% and their row terms 3%.
Parsing, memory accounts, admission and metrics were each below 1%. Only fewer messages would lower that much.
