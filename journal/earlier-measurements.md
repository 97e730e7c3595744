# Measurements up to release 0.1.0

These series come from many commits, each of which is named. [performance.md](../docs/performance.md) has the current one.

[scale.md](../docs/scale.md) has the figures for many machines, and [benchmarking.md](../docs/benchmarking.md) describes
the workloads. `PEERS` stands for the directory of peer scripts.

Unless a section says otherwise, the hardware is an otherwise idle virtual machine with 32 AMD EPYC
cores and 125 GB. The server has 16 cores and the driver the other 16. Nunatak runs 3 nodes with 3
replicas and 12 GB each; Virtuoso 7.2.16 and Fuseki 5.6.0 do not replicate. Stores alternate, a cell
is the median (range) of three runs, and no checked answer was wrong. The machine's speed differs between
series, so compare figures within a table. Times are in milliseconds unless stated. Commits before
7452478 ran with G1; since then a node with a heap of 4 GiB or more uses ZGC.

## The working day

4,000 queries/s, 2,000 commits/s, 4 analytic clients and a load of 320,000 triples/s at once. p99 is that
of the worst 10 s. The driver itself sent 1% of the requests 1.4 to 1.8 ms late, which the figures include.

```sh
WARMUP_SECONDS=20 DURATION_SECONDS=20 benchmarks/compare.sh PEERS /tmp/w 20000000 nunatak-3 working-day
```

| 20 million triples, loads of 1 million | Limit | aa49ed5 | First working version (tag `baseline`) |
|---|---|---|---|
| Query p99 | 50 | 9.8 (9.2-10.5) | 39 (36-39) |
| Commit p99 | 25 | 18.9 (16.9-18.9) | 137 (88-1,286) |
| Load, 1,000 triples/s | At least 300 | 316 (315-316) | 95 (95-96) |
| Analytic geometric mean, over that of the 4 clients alone | 3 | 2.7 (2.1-3.01): one run is past the limit | 2.1 (2.0-2.2) |
| Analytic geometric mean | | 89 (82-101) | 144 (142-156) |

```sh
WARMUP_SECONDS=16 DURATION_SECONDS=46 DELTA_TRIPLES=10000000 benchmarks/compare.sh PEERS /tmp/w 100000000 nunatak-3 working-day
```

| 100 million triples, loads of 10 million | Limit | 03d1c96 |
|---|---|---|
| Query p99 | 50 | 11.5 (10.6-12.2) |
| Commit p99 | 25 | 20.4 (19.2-22.4) |
| Load, 1,000 triples/s | At least 300 | 315 in each run |
| Analytic geometric mean, over that of the 4 clients alone | 3 | 1.8 (1.7-1.8) |

Each run measures one publication and the 30 s after it. The slowest analytic queries suffer more: their
p99 is 3.2 to 4.1 times that alone.

After 30 minutes of 2,000 commits/s, the same workload without a load had a query p99 of 10.1, 7.7 and
6.5, a commit p99 of 22.4, 11.1 and 9.9, and 1.2 to 1.5 times the analytic time alone. These are three
consecutive measurements of 30 s on one store, at commit c67d941 with 8 GB per node and builds running
on the same machine. The scenarios were `'mixed long-commits mixed mixed mixed'`.

Half the cores are not enough. Commit aa49ed5 and the driver shared an 8-core machine for 31 minutes, with
2,000 commits/s, 2,000 queries/s and 2 analytic clients. The worst query p99 of each 5 minutes was 74 to 311,
without a trend, and 36 in the last minute. No request failed.

## Interactive queries

Closed loop, 6 s per cell (10 s at 100 million triples) after a warm-up of 4 to 28 s.

```sh
benchmarks/compare.sh PEERS /tmp/w TRIPLES 'virtuoso fuseki nunatak-3 nunatak-12' interactive
```

| | 32 clients, queries/s | p99 | 400 clients, queries/s | p99 |
|---|---|---|---|---|
| **20 million triples**, aa49ed5 | | | | |
| Nunatak, 3 nodes | 26,891 (26,178-28,340) | 3.4 (3.1-3.4) | 59,748 (58,423-61,226) | 19 (18-20) |
| Nunatak, 12 nodes | 7,787 (6,987-8,025) | 9.8 (9.7-10.8) | 17,082 (16,664-19,711) | 59 (54-63) |
| Virtuoso | 2,542 (2,520-2,627) | 38 (37-39) | 1,155 (1,121-1,174) | 1,044 (1,032-1,073) |
| Fuseki, from an earlier series | 1,604 (1,475-1,634) | 194 (188-215) | 1,909 (1,853-2,059) | 1,851 (1,712-1,884) |
| **100 million triples**, 88c9b2d | | | | |
| Nunatak, 3 nodes | 23,806 (20,454-24,175) | 3.9 (3.8-4.3) | 51,534 (49,840-54,052) | 18 (18-20) |
| Virtuoso | 663 (598-690) | 627 (553-676) | 653 (622-657) | 2,146 (1,901-2,523) |
| Fuseki | 1,058 (943-1,196) | 274 (232-317) | 1,217 (1,070-1,238) | 2,834 (2,736-2,916) |

Against the better peer, 3 nodes answer 11 to 42 times as many queries (target 5), and 12 nodes 3.1 and
8.9 times (target 2; not measured at 100 million). Nearly every query text is new, which costs Virtuoso a compilation.

## Analytic queries

One client; Virtuoso has 16 threads per query.

```sh
benchmarks/compare.sh PEERS /tmp/w TRIPLES 'virtuoso-parallel nunatak-3' analytic
```

| p50 | Nunatak | Virtuoso | Ratio | Target |
|---|---|---|---|---|
| 20 million triples, aa49ed5: geometric mean of 13 shapes | 25.2 (23.6-27.5) | 130 (125-133) | 5.2 | 4 |
| Its worst ratio, `busiest-journals` | 33 (26-33) | 33 (31-35) | 1.0 | 0.67 |
| 100 million triples, 88c9b2d: geometric mean | 93 (86-100) | 1,298 | 14 | 4 |
| Its worst ratio, `busiest-journals` | 100 (83-110) | 199 | 2.0 | 0.67 |

At 100 million triples Virtuoso completed all shapes within the 40 s in only one run, which the table
shows. In the other two it was slower on most of the shapes that it reached.

## Outside benchmarks

These ran at commit b24b50b, with occasional builds on the same machine.

### LUBM

The engine was never profiled or tuned on LUBM. The data is 50 universities from the UBA generator, 9.1
million triples with entailments. No answer differed between the three stores.

```sh
DURATION_SECONDS=8 benchmarks/lubm.sh PEERS /tmp/l LUBM 50 'nunatak-3 virtuoso fuseki' interactive
WARMUP_SECONDS=8 benchmarks/lubm.sh PEERS /tmp/l LUBM 50 'nunatak-3 virtuoso-parallel' analytic
```

| | Nunatak | Virtuoso | Fuseki | Ratio | Target |
|---|---|---|---|---|---|
| 32 clients, queries/s | 26,482 (24,873-26,749) | 2,150 (2,109-2,192) | 2,782 (2,743-2,821) | 9.5 | 5 |
| p99 | 3.3 (2.7-4.1) | 35 (35-46) | 53 (52-55) | 11 | 2 |
| 400 clients, queries/s | 53,420 (36,112-54,504) | 1,601 (1,494-1,695) | 2,758 (2,568-2,792) | 19 | 5 |
| p99 | 23 (21-33) | 613 (585-726) | 789 (696-850) | 27 | 2 |
| Analytic geometric mean | 33 (28-34) | 753 (554-882) | | 23 | 4 |
| Its worst ratio, query 2 | 18 (15-19) | 99 (80-100) | | 5.4 | 0.67 |

Two of the five analytic queries return a whole class, so they mostly measure how fast a store writes JSON.

### BSBM

10.1 million triples, with the benchmark's own generator and driver. The engine was profiled and tuned on it.
The driver does not check answers. Explore has different mix counts so that each store runs for under a minute.

```sh
DRIVER_COUNT=3 benchmarks/bsbm.sh PEERS /tmp/b TOOLS 28500 nunatak-3 explore -mt 11 -w 3000 -runs 3000
DRIVER_COUNT=3 benchmarks/bsbm.sh PEERS /tmp/b TOOLS 28500 virtuoso explore -mt 11 -w 130 -runs 130
benchmarks/bsbm.sh PEERS /tmp/b TOOLS 28500 'nunatak-3 virtuoso-parallel' businessIntelligence -w 3 -runs 3 -t 5000
```

| | Nunatak | Virtuoso | Ratio | Target |
|---|---|---|---|---|
| Explore, 33 clients: 1,000 mixes/hour | 2,051 (1,965-2,097) | 146 (138-160) | 14 | 5 |
| Business intelligence: geometric mean | 19 (17-30) | 88 (65-91) | 4.7; by run 3.1, 4.7, 3.8 (**missed** in two) | 4 |

Query 4 always timed out on Virtuoso and counts as 5 s. Query 5 takes 3 to 4 times as long on Nunatak, but
Virtuoso returns no rows for it, unlike Nunatak and Fuseki. Of the others, only the mean row count of query 7 differed,
in one run (109.2 against 108.7); the cause is not established.

## Loads and space

From the start of `load` until the data is durable and queryable, with the loader on the server's cores.

```sh
benchmarks/compare.sh PEERS /tmp/w TRIPLES 'virtuoso nunatak-3' load
```

| Seconds | Nunatak | Virtuoso | Ratio | Target |
|---|---|---|---|---|
| 100 million triples, 3c4402d | 48 (46-50) | 120 (116-152) | **Missed:** 2.5 | 3 |
| 100 million, 03d1c96, without Virtuoso in the series | 40 (38-47) | | | |
| 20 million, `GENERATE_OPTIONS=--opaque-iris`, aa49ed5 | 10.8 (10.8-12.0) | 29 (27-30) | 2.7 | 2 |
| 20 million, aa49ed5 | 12.0 (11.4-12.1); `baseline` 11.8 (11.7-12.6) | | | |

At 100 million triples a replica takes 12.2 bytes per triple for the three orders (target 20) and 9.5
for the lexicon, 21.7 in all. Virtuoso's used pages take 44 (44-47). Opaque IRIs were not measured at that size.

## Commits

```sh
WARMUP_SECONDS=16 DURATION_SECONDS=6 benchmarks/compare.sh PEERS /tmp/w 20000000 nunatak-3 'interactive analytic commits'
```

| 26 triples per commit on average, aa49ed5 | Target | Measured |
|---|---|---|
| One client, p50 | 3 | 1.3 (1.3-1.5) |
| 2,000/s, p99 | 10 | 4.8 (4.8-5.2) |
| 150 closed-loop clients, commits/s | 20,000 | **Missed:** 17,520 (17,277-19,462) |

The last row had 4 s of warm-up. With G1 and 16 s of warm-up, commit 3ee04dc reached 20,429 (19,213-21,451).

The replicated log alone, with 3 voters in one process on 8 cores, commits 156,000 to 219,000 entries of
200 bytes per second for 4,096 clients, and takes 0.64 to 0.73 ms for one (three runs, before da8a6da). After `bin/test`:

```sh
java -Xmx4g -XX:+UseTransparentHugePages -cp "modules/log/target/test-classes:dist/lib/$(cat dist/lib/current)/*" \
    org.nunatak.log.RaftLogBenchmark /tmp 3
```

## Failures

These runs are from commit 38cbcce unless another is named. [verification.md](../docs/verification.md) describes the checks. All
processes of a run share one 8-core virtual machine, so the working day runs at a fraction of its rates.

```sh
nunatak verify --data-dir D --server-option=--memory=2g --triples 1000000 --intensity 0.1 --load-rate 5000 \
  --faults kill,pause,partition --stall-trials 5 --warmup 45     # once on each of two machines
```

| Worst stall of 10 trials on 5 nodes, ms | Kill | Pause | Partition | Target |
|---|---|---|---|---|
| Leader | 763 | 717 | 730 | 1,500 |
| Another node | **Missed:** 388 (the other nine at most 225) | 144 | 90 | 250 |
| Leader, one series of 10 at commit dbce9c9 | 1,008 | 815 | 755 | 1,500 |
| Another node, likewise | **Missed:** 632 | 110 | **Missed:** 266 | 250 |

The histories of these runs (73,142 and 87,932 commits) had no violation. With 10 nodes and relays on the 8 cores
(commit 6fbb950), 4 of 9 faults of another node missed the target, the worst with 531 ms.

| Random faults, 3 to 7 minutes each | Faults | Commits checked | Violations |
|---|---|---|---|
| 5 nodes, working day at a twentieth | 11 | 18,086 | 0 |
| 7 nodes, the same with relays, 2 MB ranges and `--repair-delay 2s` | 8 | 5,241 | 0 |
| 7 nodes, `--distributed-queries always`, 2 MB ranges | 28 | 2,010 | 0 |
| 11 nodes, `--relay-threshold 3`, 4 MB ranges | 23 | 13,321 | 0 |
| 11 nodes, relays and `--distributed-queries always` | 24 | 1,932 | 0 |
| 6 nodes in 3 zones: a zone killed or wiped, flipped bits, SIGTERM, a node added and removed | 8 | 909 | 0 |
| Five separate machines, power loss of all at once (commit 7e2999a) | 3 | 25,304 | 0 |

Faults overlap with repairs here and the machines are saturated, so stalls reached seconds: up to 21 s with
forced stages (commit dbce9c9). The last two rows use `verify --endpoint` with faults from outside.

In four of the runs at 38cbcce, further clients that are not part of this repository found no violation either. They
compared 1,711 large query results and exports, the change feed and a restored backup with a replay of 15,092 transfers
between accounts. They also raced loads against commits on the same new terms 90 times, and replaced a graph 97 times.

All 10,000 seeds of `nunatak simulate --seeds 10000` pass. At commit b24b50b, one of about 7,000 seeds failed
`BoundedStall`: its retention of 1.4 s ended before a commit could be resubmitted after a power loss of the leader.

`nunatak export` then waited forever if its endpoint lost power during the response.

An older build on five separate 4-core machines lost one machine for good (37 million triples, 500 commits/s). No request
to the others failed, and all data was fully replicated again after 76 s with `--repair-delay 15s`.

## Limits and single features

Three nodes and the client share one virtual machine with 8 AMD EPYC cores, and hold generated triples. Each
run is listed. Requests are sent with `curl`, and memory is the coordinating node's anonymous memory.

| Check | Setup | Result |
|---|---|---|
| Latency at 10 times the data (limit 1.5x) | `bench --streams interactive --query-rate 0 --query-clients 1`, alternating, dc173d8 | Geometric mean 0.91, 1.20, 1.13 at 10 million triples; 1.14, 1.30, 0.96 at 100 million |
| A runaway cross product beside 2,000 queries/s | `COUNT` over three unrelated patterns, `timeout=10`, dc173d8 | 504 after 10.0 s. Query p99 6.8, 5.0, 7.9, against 7.4, 5.6, 4.2 without it |
| A runaway query that spills | `COUNT(DISTINCT *)` over a cross product, `timeout=12`, `--memory 1g` | 504 after 12.7, 12.8, 12.6 s |
| 50 million rows as JSON, 16 GB | 20 million triples, `--memory 1g`, 1b8e929 | 19.6, 19.9, 19.2 s; at most 754 MiB |
| `ORDER BY STR(?o)` over all triples | The same | 13.0, 11.9, 11.7 s; at most 754 MiB |
| `COPY` of 10 million triples; `DELETE WHERE` of them | `--memory 2g`, dc173d8 | 3.8, 3.6, 4.2 s; 4.4, 3.4, 4.0 s; 1,602 MiB afterwards |
| Ten loads into one store (target: the tenth at 80% of the first one's rate) | `generate --triples 10000000 --seed N --files 8`, `--memory 4g`, dc173d8 | First 12.2, 12.6, 14.3 s with a cold JVM; second 7.3, 7.4, 9.6 s; tenth 7.6, 8.8, 7.8 s |
| `load` of one Turtle file | 10 million triples, `--memory 6g`, 774ae64 | 13.2, 13.1, 13.4 s |
| Commits beside a load at full speed | `bench --streams commits --commit-rate 300`, 10 million triples loaded, 1c2428f | p50 2.9, 3.4, 3.0; p99 32, 38, 33 |
| `backup` beside 2,000 commits/s and 1,000 queries/s | 20 million triples, one run before da8a6da | 11.0 s and 253 MiB; 2.9 s and 26 MiB about 20 s later. `restore` into five nodes took 34 s and was identical |
| Cost of TLS | A quarter of the working day, alternating, before da8a6da | Query p99 18.4, 25.2, 7.6 with `--credentials`; 18.6, 12.5, 8.3 without |

## Statement store

`StoreBenchmark 20000000 300000` (command in [storage](../docs/storage.md#benchmark)) reports one thread's CPU time on its own
synthetic graph, with every block verified on every read. Hardware: an 8-core AMD EPYC guest on a shared host. Ranges
are three runs at commit 79f555f or shortly after. Commits have Zipf keys; lookups are uniform, so caches rarely hit.

| ns | Loaded | After commits |
|---|---|---|
| Open a cursor and look up (subject, predicate) | 1,438-1,536 | 1,825-2,205 |
| Lookup in a sorted batch of 1,024 | 762-790 | 1,627-1,699 |
| The same, for adjacent subjects | 171-184 | 503-619 |
| Scan of three columns per row, SPO | 4.5-7.1 | 11-14 |
| The same, POS | 2.4-3.8 | 10-21 |
| Insert one row of a commit | | 324-349 |
| Flush and compact it | | 608-675 |

Miss: directly after commits at the highest possible rate, scans are 2 to 5 times slower and lookups 1.3 to 3 times,
until compaction merges the runs.

The lexicon grows by 32 bytes per new term, which is 128 per commit of the working day, and never shrinks.

## Balancing and garbage collection

The scenarios are described in [scenarios.md](../docs/scenarios.md); their retention is 30 s. No answer was wrong.

### Growing from 6 to 12 nodes and back

Twelve machines with 4 AMD EPYC cores (`--memory 6g`, 2-3 ms round trip) and a driver, commit 22f9517.
Six such machines cannot carry the working day, so this has half of its queries and commits, a quarter of
its load and one analytic client. Each column is one run.

```sh
nunatak scenario growth --endpoint URL --triples N --query-rate 2000 --commit-rate 1000 --load-rate 75000 --analytic-clients 1
```

| | Target | 10 million triples | 20 million triples |
|---|---|---|---|
| Query p99 of the worst 10 s, ms: steady; growing; shrinking | 2x steady | 66; 101; 125 | 87; 97; 89 |
| Commit p99, likewise | 2x steady | 100; 150; 190 | 117; 141; 147 |
| Largest over smallest node after 60 s: at 12 nodes; back at 6 | 1.2 | 1.13; 1.03 | **Missed:** 1.51, still copying; 1.03 |
| Failed requests | 0 | 0 | 6, in the final check, during which we stopped the nodes |

The full working day **misses** the p99 target. All nodes and the driver shared the 32-core machine, on which the six new
JVMs also compile; one run at commit 44b67dd. No request failed, and the load reached only 220,000 triples/s.

```sh
nunatak scenario growth --triples 10000000 --memory 6000 --query-rate 4000 --commit-rate 2000 --load-rate 300000 --analytic-clients 4
```

| p99 of the worst 10 s, ms | Steady | Growing | Shrinking |
|---|---|---|---|
| Queries | 24 | 109 | 191 |
| Commits | 38 | 126 | 966 |

With all 12 nodes and the driver on one 8-core machine, an earlier build (ac6223c) had 7 to 24 times the steady p99.

A second node copies 1,205 MiB in 14.1, 14.7 and 14.1 s (85 MiB/s) with `--max-copy-rate 0`, both on one
8-core machine; 37.2, 37.3 and 35.9 s at commit da8a6da, alternating.

### Hot keys, churn and reloading

All nodes and the driver share one 8-core AMD EPYC machine (`churn`: a busy 32-core one), commit 22f9517 (`reload`: cdf98fe).

| `nunatak scenario ...` | Figure | Target | Result |
|---|---|---|---|
| `hot-class --memory 1500 --query-rate 2000` | Busiest of 12 nodes over the mean read work after 60 s | 1.5 | 1.12, 1.16, 1.22; 5.0 with `--balancing false` (one run of 20 s) |
| `hot-subject`, same options | The same | 1.5 | 1.11, 1.15, 1.13; 4.1 with `--balancing false` (one window of 10 s) |
| `churn`, three runs | Disk before; after 1,000 cycles; after the retention, MB | No growth | 137-138; 2,010-2,198; 136 |
| | Reading the 10,000 triples, likewise, ms | No slowdown | 1.3-2.2; 4.2-5.3; 0.4-1.2. A collected snapshot got 410 |
| `reload --duration 2100 --triples 6000000` (5 nodes, 2 GiB each, 2,000 commits/s), one run | Peak process memory in each of 10 loads | Flat, within 2,048 MiB | 1,585-1,590 MiB. The long query was right; no request failed |
| | Disk after the retention; after a fresh load, MB | 1.5x | **Missed:** 2,233; 591 (3.8x) |
| | Of that, statements | | 379; 380 |
| | Of that, lexicon | | 1,852; 209 |

The lexicon keeps every term that the 4.2 million commits of `reload` introduced. Commit p50 was 6 ms and
p99 4.8 s: the new processes had a backlog for their first 37 s. After the first minute, p99 was 8 to 135 ms
in windows of 10 s.
