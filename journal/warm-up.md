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

## Beside the node, from 0.6.0

At full size a restarted node took 28 to 37 s to listen, of which 22 were the warm-up, and its ranges had no slack meanwhile. So the option that was rejected above is now the design.
Its objection, that the node would serve cold, has gone with [node speeds](node-speed.md): a node reports how much of its warm-up remains, and the leader lists it as slow while most others are further.
Reads, stages, relays, log sources and the load balancer then all avoid it by one measure, which replaced the readers' own ramp by uptime. Commits need only the two warm replicas.

- The workload has a quarter of the cores as clients, since the compilers limit it. Its cluster has about 80 MB of live heap, for which the node reserves 128 MiB.
- Its log events are dropped by an inheritable thread-local flag. Before, all logging was suspended.
- On a starved machine the workload had not begun when its 20 s were over, so the period also lasts until each query shape has run once.
- An empty node on a network address now warms up too. On 48 machines that took 5.7 cores per node for the 30 s of the start.

**A new cluster's first queries** then had a p99 of 938 ms in the first 10 s, against 4,000 in 0.5.0 with another driver and 12 times the data; one run each. The nodes' own histograms show 1.1% of the
executions above 128 ms, and none above 512. So most of that time precedes the handler. We suspect the cold driver, whose 550 clients also open TLS connections to random nodes.
The workload now reconnects after an eighth of its requests, and has a relay. The gain of neither was measured.

**The start itself** has 2.2 s of CPU time on its critical path, of which 1.2 load and link classes. We expected the data to explain the rest, but a node in the middle of a full-size load opened its replica
in 1.3 s and its log in 0.1, and still took 16.8 s to listen. An empty node took as long. The cause is the heap: ZGC allocates its initial heap as shared memory, without huge pages and largely on one thread.

| A node with `--memory 8g`, three alternating starts on a busy machine | Kernel CPU time, s | Until it listens, s |
|---|---|---|
| The whole heap, touched | 4.5, 4.5, 5.3 | 19.5, 20.2, 26.9 |
| 512 MiB, which grows and never shrinks | 0.5, 0.5, 0.6 | 11.5, 9.4, 12.0 |

The growing heap (7a69db21) was **reverted**. On 48 machines, the first 10 s of large joins and a load then stalled three nodes with quiet hosts for 0.5 to 1.4 s, and the query p99 was 373 ms,
against 139 and 154 in two runs with a touched heap. Growth is the likely cause, since first touches take about 2 s per GiB there. So a restart misses its target of 6 s: it took 6 to 18. [Allocating the heap in the background](jvm-options.md#the-heaps-pages) now gives both. A log voter also scans its retained log at the start, which was short in these runs.

**A restart of all zones in turn**, of 6 nodes behind HAProxy with `stop-zone` as the only check, failed none of 13,600 requests (one run). A stopping node first reports a weight of 0 for a second,
and hands the leadership to another zone. The machine's load average of 220 made the latencies meaningless.

**The first second.** With seconds counted apart, a new cluster's p99 of 375 ms was all in the first one or two, and mostly outside the handlers. Each node accepts dozens of connections then, and the JDK's TLS
handshake runs on the event loop. HTTPS now uses BoringSSL, except with RSASSA-PSS and Ed25519 keys. CPU time of the event loop per connection, two alternating runs without a warm-up:

| ms | The first 40 | The next 400 | After 2,400 | A request on an open connection |
|---|---|---|---|---|
| JDK | 32, 30 | 12, 12 | 8.5, 7.6 | 0.043, 0.044 |
| BoringSSL | 9.7, 9.1 | 2.7, 2.5 | 1.1, 1.0 | 0.037, 0.039 |

That did not remove the first second's delay at full size: the p99 of the first 10 s was still 328 ms. Our guess was wrong, and the cause is the cold driver. Three drivers began up to 0.4 s apart,
and each got no answer for its own first 230 to 310 ms, also while another was being served. To measure the cluster alone, `bench` would have to draw, send and check queries against a stub first.

When the leader's zone was killed and restarted in that run, all failed requests had been sent in the second of the kill. From 2 s later, the worst second's p99 was 57 ms for queries and 85 for commits, against 24 and 27 before.
