# Measurements during the work on 0.2.0

These series come from several commits. [performance.md](../docs/performance.md) has the current one.

[scale.md](../docs/scale.md) has the figures for many machines, and [benchmarking.md](../docs/benchmarking.md) describes
the workloads. `PEERS` stands for the directory of peer scripts.

The hardware is an otherwise idle virtual machine with 32 AMD EPYC
cores and 125 GB. The server has 16 cores and the driver the other 16. Nunatak runs 3 nodes with 3
replicas and 12 GB each; Virtuoso 7.2.16 does not replicate. Stores alternate, a cell
is the median (range) of three runs, and no checked answer was wrong. The working day, speculation,
restarts and analysts' queries were measured on builds of 0.2.0; the other tables on commit aa49ed5, a build of 0.1.0.
Times are in milliseconds unless stated.

## The working day

4,000 queries/s, 2,000 commits/s, 4 analytic clients and a load of 320,000 triples/s at once. p99 is that
of the worst 10 s. The driver itself sent 1% of the requests 1.4 to 1.8 ms late, which the figures include.

```sh
WARMUP_SECONDS=16 DURATION_SECONDS=20 benchmarks/compare.sh PEERS /tmp/w 20000000 nunatak-3 'load working-day'
```

| 20 million triples, loads of 1 million | Limit | 0.2.0 (d6eb1cc) | 0.1.0 (c011a3e) |
|---|---|---|---|
| Query p99 | 50 | 10.7 (9.9-11.9) | 8.4 (7.9-12.5) |
| Commit p99 | 25 | 18.2 (17.5-18.6) | 14.5 (14.3-27.1) |
| Load, 1,000 triples/s | At least 300 | 317 | 317 |
| Analytic geometric mean, over that of the 4 clients alone | 3 | **Missed:** 3.01 (2.87-3.51) | 2.46 (2.46-2.90) |
| Analytic geometric mean | | 109 (101-118) | 84 (81-119) |
| Initial load of the graph, s | | 12.8 (11.8-13.6) | 10.7 (10.4-12.9) |

On three nodes, the medians of 0.2.0 are 20 to 30% worse than those of 0.1.0, although the ranges overlap; the cause
is not established. Three runs of 0.2.0 on another such machine had a query p99 of 10.4 to 12.7, a commit p99 of 16.2 to
22.1, and 3.15 to 3.90 times the analytic time alone.

## Interactive queries

Closed loop, 6 s per cell after a warm-up of 4 to 28 s.

```sh
benchmarks/compare.sh PEERS /tmp/w 20000000 'virtuoso nunatak-3 nunatak-12' interactive
```

| | 32 clients, queries/s | p99 | 400 clients, queries/s | p99 |
|---|---|---|---|---|
| Nunatak, 3 nodes | 26,891 (26,178-28,340) | 3.4 (3.1-3.4) | 59,748 (58,423-61,226) | 19 (18-20) |
| Nunatak, 12 nodes | 7,787 (6,987-8,025) | 9.8 (9.7-10.8) | 17,082 (16,664-19,711) | 59 (54-63) |
| Virtuoso | 2,542 (2,520-2,627) | 38 (37-39) | 1,155 (1,121-1,174) | 1,044 (1,032-1,073) |

Nearly every query text is new, which costs Virtuoso a compilation.

At 10 million triples, 3 nodes that [speculate](../docs/queries.md#snapshots) answer 33,642 (28,034-35,034) queries/s with 32 clients, against
28,866 (27,977-29,362) at commit c011a3e. With 400 clients they answer 64,038 (59,924-66,943) against 66,578 (66,346-67,884), and
their p99 is 22 (21-22) against 17. The target of 1.5 times is **missed** in both cases.

### After a restart

```sh
SERVER_OPTIONS=--warm-up=20s WARMUP_SECONDS=14 benchmarks/compare.sh PEERS /tmp/w 10000000 nunatak-3 cold-start
```

| Share of the steady rate of 32 clients, % | Seconds 0-2 | 2-4 | 4-6 | 6-8 |
|---|---|---|---|---|
| With the [warm-up](../docs/operations.md#warm-up), which delays the start by 22 s | 57 (55-60) | 86 (78-88) | 97 (94-98) | 102 (102-103) |
| Without it, commit 9babeba | 9 (9-10) | 29 (27-33) | 67 (59-79) | 89 (87-94) |

## Analytic queries

One client; Virtuoso has 16 threads per query.

```sh
benchmarks/compare.sh PEERS /tmp/w 20000000 'virtuoso-parallel nunatak-3' analytic
```

| p50 | Nunatak | Virtuoso | Ratio | Target |
|---|---|---|---|---|
| 20 million triples: geometric mean of 13 shapes | 25.2 (23.6-27.5) | 130 (125-133) | 5.2 | 4 |
| Its worst ratio, `busiest-journals` | 33 (26-33) | 33 (31-35) | 1.0 | 0.67 |

### Analysts' queries

```sh
benchmarks/compare.sh PEERS /tmp/w 20000000 'virtuoso-parallel nunatak-3' 'analytic analyst-queries'
benchmarks/time_queries.py compare /tmp/w/reports/{nunatak-3,virtuoso-parallel}-analyst-queries.txt
```

| | Nunatak | Virtuoso | Ratio |
|---|---|---|---|
| The 13 analytic shapes, geometric mean | 27.6 (26.9-28.3) | 154 (139-288) | 5.6; **misses** the later target of 8 |
| `analyst-queries.txt`, geometric mean of 89, one run | | | 7.8 |
| Its worst ratio, `completeness` | 39 | 17 | 0.44 |
| One value of one subject, two runs of 0.6 s | 0.49, 0.56 | 0.62, 0.68 | 1.2 |
| The same in a run of 0.06 s, before Nunatak's code is compiled | 0.70 | 0.57 | 0.8 |

The engine was tuned on these queries. Of the other 13, Virtuoso exceeded 5 s on five, and eight were left out because it had
done so at 10 million triples. Ten of the 89 were slower on Nunatak: three joins, and seven point queries in that short run.

## Loads

From the start of `load` until the data is durable and queryable, with the loader on the server's cores.

```sh
benchmarks/compare.sh PEERS /tmp/w 20000000 'virtuoso nunatak-3' load
```

| Seconds | Nunatak | Virtuoso | Ratio | Target |
|---|---|---|---|---|
| 20 million, `GENERATE_OPTIONS=--opaque-iris` | 10.8 (10.8-12.0) | 29 (27-30) | 2.7 | 2 |
| 20 million | 12.0 (11.4-12.1); `baseline` 11.8 (11.7-12.6) | | | |

## Commits

```sh
WARMUP_SECONDS=16 DURATION_SECONDS=6 benchmarks/compare.sh PEERS /tmp/w 20000000 nunatak-3 'interactive analytic commits'
```

| 26 triples per commit on average | Target | Measured |
|---|---|---|
| One client, p50 | 3 | 1.3 (1.3-1.5) |
| 2,000/s, p99 | 10 | 4.8 (4.8-5.2) |
| 150 closed-loop clients, commits/s | 20,000 | **Missed:** 17,520 (17,277-19,462) |

The last row had 4 s of warm-up.

## Three versions in one series

The method is that of [performance.md](../docs/performance.md), with `SERVER_PROGRAM` for the older versions, so that all faced the newest driver.
Each of three rounds ran the versions in this order, and then Virtuoso. Cells list the three runs.

| | First working version (fc5e35b) | 0.1.0 (c011a3e) | 0.2.0 (0a5d766) |
|---|---|---|---|
| Load, s | 14.2, 11.6, 11.9 | 11.2, 10.4, 10.1 | 12.9, 12.2, 11.9 |
| 32 clients, queries/s | 28,205, 28,622, 28,987 | 26,371, 26,806, 27,171 | 33,400, 34,031, 34,001 |
| Their p99 | 3.2, 3.1, 3.0 | 3.4, 3.3, 3.2 | 3.1, 3.2, 3.1 |
| 400 clients, queries/s | 62,700, 60,350, 63,964 | 58,773, 61,812, 63,242 | 61,795, 64,904, 58,937 |
| Their p50 | 5.7, 6.1, 5.8 | 6.0, 5.6, 5.5 | 5.0, 4.7, 5.3 |
| Their p99 | 16.8, 14.9, 14.0 | 19.7, 17.8, 18.3 | 25.6, 25.9, 26.9 |
| Analytic geometric mean, first pass | 57.9, 35.3, 38.8 | 23.9, 23.1, 23.9 | 12.1, 12.6, 13.0 |
| Second pass | 33.4, 31.2, 35.3 | 22.1, 23.9, 20.1 | 11.2, 11.0, 11.6 |
| Four clients | 81.4, 80.5, 70.2 | 36.9, 33.3, 35.4 | 28.7, 27.7, 30.7 |
| Peak commits/s | 4,763, 5,248, 4,805 | 18,949, 17,233, 18,095 | 18,563, 18,575, 16,322 |
| 2,000 commits/s, p99 | 13.6, 15.7, 14.8 | 5.7, 5.1, 4.8 | 5.3, 7.2, 5.5 |
| One committing client, p50 | 2.5, 2.7, 3.0 | 1.7, 1.4, 1.4 | 1.3, 1.3, 1.5 |
| Working day: query p99 of the worst 10 s | 34.8, 39.2, 33.0 | 10.0, 9.9, 9.3 | 9.5, 9.2, 9.3 |
| Commit p99, likewise | 84.5, 100.9, 90.6 | 17.4, 17.4, 17.0 | 13.9, 15.6, 17.0 |
| Load, 1,000 triples/s | 116, 116, 117 | 317, 316, 312 | 317, 316, 317 |
| Analytic geometric mean | 156, 151, 137 | 86, 80, 90 | 82, 84, 86 |
| That over the mean of the four clients alone | 1.91, 1.88, 1.95 | 2.32, 2.42, 2.54 | 2.84, 3.03, 2.79 |

## Development builds of 0.4.0 against 0.3.0

Each comparison alternated 54b82345 and the named commit three times on an otherwise idle machine with 32 cores. Cells list the runs in order. No answer was wrong.

### Three nodes

981e06b1 has the memory accounts, fair shares, serializable updates and the new rules for keys and times, but not yet column copies.
The nodes had 16 cores and the driver the others, with 10 million triples. The question was what those changes cost.

| | 54b82345 | 981e06b1 |
|---|---|---|
| Queries/s, 32 clients | 33,552, 37,549, 36,303 | 35,021, 36,223, 35,400 |
| Analytic geometric mean, ms | 7.9, 7.6, 7.5 | 7.8, 7.5, 8.3 |
| Commits/s, 150 clients | 16,807, 17,823, 16,837 | 17,359, 16,352, 16,113 |
| Load, s | 9.8, 8.0, 9.2 | 9.9, 9.6, 9.8 |

The medians are 2.5 to 6.5% worse. Only that of commits lies outside the earlier range.

### 24 nodes that each hold an eighth of the graph

`benchmarks/stand_in/run.py` with 24 processes, 20 million triples and
`--memory 2g --cores 2 --text-index=false --max-range-size 4m --added-round-trip 3ms`. Caches and copies had 50 MiB, divided to suit each design:
37 and 13 for 54b82345, 8 and 42 for 6a61c092. The row terms on disk of 6a61c092 come on top of that, so the comparison favours it.
Queries ran at 2,000/s for 12 s after 55 s, and then commits at 2,000/s for 8 s after 15 s.

| | 54b82345 | 6a61c092 |
|---|---|---|
| Query p50, ms | 16.1, 15.7, 15.7 | 11.8, 11.3, 11.2 |
| Query p99, ms | 32.8, 33.0, 33.3 | 19.5, 20.6, 23.3 |
| Read calls per query, without the snapshot | 4.57, 4.17, 4.49 | 1.72, 1.78, 2.06 |
| All messages between nodes per query | 8.3, 7.8, 8.2 | 5.3, 5.5, 6.0 |
| CPU of all nodes per query, ms | 5.5, 5.5, 5.1 | 4.4, 4.6, 4.0 |
| Commit p50, ms | 44.3, 46.1, 46.6 | 42.2, 37.1, 36.4 |
| Commit p99, ms | 98, 106, 120 | 89, 63, 60 |
| Cores during the commits | 18.8, 19.4, 19.4 | 18.1, 15.3, 14.3 |

Read rounds fell from 2.5 to 2.8 to between 1.25 and 1.4. That build itself reported 0.8 to 0.9, because it counted a forwarded query as half a round;
the missing half is added here, and the counter has been corrected.

### 24 nodes without copies

The same cluster with `--cache-size 8m --max-local-copy-size 0`. Queries ran for 8 s after 27 s, and then one analytic client and the commits for 8 s after 10 s.
The host withheld much CPU time during the first pair.

| | 54b82345 | bc0d8f3b |
|---|---|---|
| Query p50, ms | 23.9, 21.8, 21.6 | 21.9, 14.9, 14.3 |
| Query p99, ms | 50, 42, 42 | 68, 32, 27 |
| Read calls per query | 7.4, 7.2, 7.3 | 5.4, 4.3, 3.8 |
| Read rounds per query | 4.1, 4.0, 4.0 | 2.9, 2.5, 2.4 |
| CPU of all nodes per query, ms | 7.5, 6.2, 5.6 | 10.2, 6.1, 5.7 |
| Commit p50, ms | 40.7, 35.3, 35.3 | 39.2, 35.8, 36.1 |
| Commit p99, ms | 76, 61, 62 | 68, 59, 61 |
| Analytic geometric mean, ms | 84, 72, 68 | 143, 124, 131 |

Commits gained nothing here, so their gain with copies probably comes from the filtered log, and not from the commit path.

The analytic loss showed as 14 calls for statistics per query. The client's node was a dedicated voter, which forwarded each query to a random
node, so nearly every query was planned anew. efe481f2 sends each shape to the same nodes. In a further comparison, with the analytic client alone
after 15 s, it took 87, 108 and 91 ms against 88, 91 and 99. Large queries are therefore no faster than in 0.3.0 at this size.

## Three nodes, with permissions, SHACL and the background scheduler

20 million triples, `--memory 12g --cores 8`, on 32 cores; three alternating runs of 10 s per step, after 18 s of warm-up. The host withheld 60 to 740 CPU seconds per run, so little follows from them.

| | 54b82345 | 394a3613 |
|---|---|---|
| Working day: query p50, ms | 1.3; 7.7; 1.3 | 1.8; 2.0; 2.4 |
| Commit p50, ms | 4.7; 28.5; 4.3 | 6.7; 8.1; 9.9 |
| Analytic geometric mean, ms | 95; 129; 84 | 92; 103; 103 |
| Peak queries/s | 44,300; 32,800; 53,000 | 35,500; 62,600; 50,400 |
| Peak commits/s | 16,400; 10,700; 20,000 | 10,000; 19,700; 9,900 |

The working day's medians are 1.5 and 1.7 times those of 0.3.0. That may be a real regression: loads and stages now get more of a node.

Three further pairs, with 10 million triples and half the rates on a shared machine, did not decide it. Query p50 was 4.0, 2.5 and 2.7 ms for 0.3.0, against 2.0, 4.0 and 3.6 for a later build, and rose
with the machine's other work. The nodes took 2.7 to 3.2 against 3.0 to 3.4 ms of CPU per query. In one more pair, loads and large queries took the same cores and bytes in both versions.

The same setting for 1d099cd3, with 15 s of the working day after 8 s of its own warm-up. The host withheld about 500 CPU seconds in each third run, and 30 to 140 in the others.

| | 54b82345 | 1d099cd3 |
|---|---|---|
| Working day: query p50, ms | 1.35; 1.30; 6.5 | 1.14; 1.03; 2.2 |
| Query p99, ms | 6.6; 5.4; 44 | 4.8; 4.3; 13 |
| Commit p50, ms | 4.8; 4.2; 24 | 3.9; 3.7; 9.7 |
| Analytic geometric mean, ms | 82; 87; 130 | 70; 72; 82 |
| Peak queries/s, 15 s after the load | 49,000; 67,400; 54,000 | 53,500; 48,900; 47,200 |
| Peak commits/s | 19,900; 22,800; 14,700 | 20,800; 20,000; 16,000 |

The working day is no slower. The median peak of queries is 9% lower, which is within the spread of the runs.

## Three nodes against Virtuoso, before 0.4.0

`compare.sh` with 20 million triples and 16 cores for each store; three alternating runs, with 10 s per measurement. Virtuoso ran the analytic queries with intra-query parallelism. No answer was wrong.

| | 90e81f0d | Virtuoso 7.2 |
|---|---|---|
| Load, s | 15.0; 13.3; 13.0 | 39.3; 30.3; 27.0 |
| Queries/s of 32 clients | 27,500; 27,700; 27,900 | 2,010; 2,690; 2,470 |
| Queries/s of 400 clients | 56,900; 57,600; 59,600 | 880; 1,240; 1,100 |
| Analytic geometric mean, ms | 12.0; 12.8; 12.6 | 120; 118; 135 |

The rate of 32 clients is below the 34,000 once measured for 0.2.0, on another day. The text index may still have been building; that was not examined.
