# Warm-up

## Problem

A restarted node served a tenth of its throughput in its first 2 s, with a p99 four times its steady value, and other
nodes read from it meanwhile. Compiler options and an AOT cache with method profiles had not helped
([JVM options](jvm-options.md)): JDK 25 caches profiles but no code, and the 28 s of CPU time in C2 remain.

## Options

| Option | Outcome |
|---|---|
| Replay recorded queries | Not built. It stores users' query texts, and a new node has none |
| Generate queries from the node's own data | Not built. It cannot commit, and its reads would steer read copies, the balancer and the metrics |
| A temporary cluster in the same JVM, while the node starts | Not built. The node would serve replicas' reads cold, on saturated cores |
| The same before the node starts | Chosen. It covers HTTP, TLS, local and remote reads, commits, a load and a restart, and shares no state with the node |

## Result

3 nodes on 16 idle cores, 10 million triples, 32 closed-loop clients from the first second; `compare.sh ... cold-start`,
three alternating runs. The driver's own JVM is cold too. The second build also [speculates](speculative-queries.md), which
is why its steady rate is higher.

| 1,000 queries/s in seconds | 0-2 | 2-4 | 4-6 | 6-8 | 8-10 | Later | p99 of the first 14 s, ms |
|---|---|---|---|---|---|---|---|
| 9babeba | 2.0, 2.3, 2.3 | 6.3, 7.0, 8.5 | 14, 16, 20 | 21, 21, 24 | 23, 23, 26 | 23, 24, 26 | 12.9, 12.2, 11.1 |
| `--warm-up 20s` | 19, 18, 16 | 28, 28, 22 | 31, 31, 27 | 32, 33, 29 | 32, 32, 30 | 31, 32, 28 | 3.6, 3.6, 4.2 |

We expected the real workload to deoptimize much of the code, since the synthetic graph and its 200 random shapes have
nothing in common with it. About half of the rate is there at once. The warm-up ran only 22,000 to 29,000 queries; starting
and loading its cluster took 4 s, and stopping it 2.3 s.

## Cost

A node is away for 22 s longer, so a cluster that restarts as a whole is fast sooner without it. It is meant for single
restarts under load, and is on by default only for a node with at least 1 GiB of data. Stages, spills and large hash joins are
not part of the workload. Other durations, and machines with few cores, were not measured.

Making every tenth query a scan with a join and an aggregate did not help. The first pass of Sparqloscope on 20 million triples took 17.6 and 15.3 s
of CPU time outside the compilers, against 15.5 and 18.0 s without those queries, and about 9 s warm. It was not kept.
Eleven different large queries later saved about a sixth; see [weighted-rows.md](weighted-rows.md#first-pass).
