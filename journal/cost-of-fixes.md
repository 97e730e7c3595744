# What the fixes cost

## In 0.3.0

Several fixes are on the path of every query or commit: the watch of idempotency keys, the voters' versions in log messages, reserved reads of terms,
the check of repeatable patterns and the tie-break of sorts. They were measured only together.

```sh
RUN_COUNT=1 WARMUP_SECONDS=12 DURATION_SECONDS=6 benchmarks/compare.sh PEERS /tmp/w 10000000 nunatak-3 'load interactive analytic commits'
```

Three alternating runs of 3937eeb6 (0.2.0) and fd880136 on an otherwise idle virtual machine with 32 cores. A cell is the median (range). No answer was wrong.

| | 0.2.0 | fd880136 |
|---|---|---|
| Load, s | 8.8 (8.4-9.8) | 9.2 (8.7-9.5) |
| Queries/s, 32 clients | 29,057 (19,326-29,827) | 28,532 (20,997-29,100) |
| Queries/s, 400 clients | 59,449 (52,998-60,548) | 58,730 (53,198-59,335) |
| p99 at 400 clients, ms | 25.6 (25.2-26.1) | 26.5 (26.5-27.1) |
| Analytic geometric mean, ms | 9.0 (8.7-9.8) | 9.8 (9.4-9.9) |
| Peak commits/s | 14,567 (14,257-15,988) | 14,813 (14,207-15,738) |
| p99 at 2,000 commits/s, ms | 6.4 (6.2-6.8) | 6.3 (5.8-7.0) |

The median of the analytic queries is 10% slower and the p99 at 400 clients 4%; both lie outside the range of 0.2.0, the first only just. The other medians lie inside it.
In one run of each version, the host withheld three times as much CPU time as in the others, which gave the low rates of queries.

### With the later fixes

These add bounds on parsed requests, reserved messages between nodes, a leadership ID in remote reads, timed writes and a second reference to each key's watch. The method is the same.

| | 0.2.0 | 2c3e18d8 |
|---|---|---|
| Load, s | 8.9 (8.7-9.3) | 8.7 (8.6-8.8) |
| Queries/s, 32 clients | 30,363 (28,042-33,446) | 28,972 (22,956-34,956) |
| Queries/s, 400 clients | 58,877 (56,966-63,550) | 63,416 (50,670-64,535) |
| p99 at 400 clients, ms | 25.3 (24.2-27.9) | 25.5 (24.8-27.7) |
| Analytic geometric mean, ms | 8.7 (8.3-9.4) | 8.8 (7.4-9.7) |
| Peak commits/s | 16,129 (15,986-17,902) | 14,258 (10,107-16,732) |
| p99 at 2,000 commits/s, ms | 6.0 (5.8-6.1) | 6.1 (5.7-28.7) |

The median peak rate of commits is 12% lower, and outside the range of 0.2.0. The other medians lie inside it. The three rates fall with the CPU time that the host withheld
(14, 59 and 126 s), but 0.2.0 reached 16,129 with 71 s withheld, so those runs did not rule out a real cost. A repetition on a quieter host, with the paged lexicon
tails and the order of probes as well, shows none:

| | 0.2.0 | 7e33589a |
|---|---|---|
| Load, s | 8.1 (7.9-8.9) | 8.1 (7.7-8.2) |
| Queries/s, 32 clients | 36,104 (33,652-37,150) | 36,299 (34,283-36,932) |
| Queries/s, 400 clients | 66,373 (60,099-68,738) | 70,289 (65,727-72,481) |
| p99 at 400 clients, ms | 24.5 (23.9-26.0) | 21.9 (21.1-23.9) |
| Analytic geometric mean, ms | 7.9 (7.7-9.1) | 7.5 (7.2-8.0) |
| Peak commits/s | 16,764 (16,659-18,397) | 17,933 (16,756-18,459) |
| p99 at 2,000 commits/s, ms | 5.3 (4.9-6.6) | 5.9 (5.1-6.1) |

### With remote reads, and the synced run file

The same method with `nunatak-6` and `SERVER_OPTIONS=--max-local-copy-size=0`. This build adds a [directory fsync per group commit](bugs/new-restore-in-place-without-times.md), the shared limit on operators,
the detection of slow disks, adaptive timeouts of appends, and a position in remote reads.

| | 0.2.0 | 24adc03d |
|---|---|---|
| Load, s | 10.2 (9.0-10.2) | 10.3 (9.1-11.0) |
| Queries/s, 32 clients | 8,779 (6,806-10,802) | 7,610 (5,665-8,249) |
| Queries/s, 400 clients | 21,576 (19,745-24,294) | 22,684 (16,375-26,316) |
| p99 at 400 clients, ms | 51.2 (44.0-56.1) | 49.9 (41.7-72.2) |
| Analytic geometric mean, ms | 25.0 (24.6-26.8) | 21.9 (18.9-26.9) |
| Peak commits/s | 8,294 (8,288-9,332) | 8,662 (7,772-9,777) |
| p99 at 2,000 commits/s, ms | 8.9 (8.7-9.4) | 9.3 (8.4-10.5) |
| Commits/s of one client | 446 (375-481) | 370 (339-373) |

One client commits 17% less often, which is 0.4 ms per commit and fits the fsync. Queries of 32 clients are 13% slower: that is inside the range of 0.2.0, but each of the three pairs was slower,
so it may be real. Its cause was not sought. The other medians are inside the range or better.

### The final build

The first method again, on three nodes.

| | 0.2.0 | f54cb976 |
|---|---|---|
| Load, s | 8.2 (8.1-9.8) | 8.5 (8.2-8.6) |
| Queries/s, 32 clients | 36,617 (28,852-36,964) | 33,596 (31,428-36,177) |
| Queries/s, 400 clients | 68,624 (61,316-70,064) | 66,074 (59,861-69,274) |
| p99 at 400 clients, ms | 22.9 (22.7-25.0) | 24.1 (22.4-26.5) |
| Analytic geometric mean, ms | 7.9 (7.5-8.9) | 8.2 (7.3-8.5) |
| Peak commits/s | 17,375 (15,144-17,974) | 15,610 (15,545-16,610) |
| p99 at 2,000 commits/s, ms | 5.8 (5.5-6.0) | 6.1 (6.0-6.3) |
| Commits/s of one client | 703 (637-760) | 511 (477-560) |

One client commits 27% less often, which is 0.5 ms per commit, and the p99 at 2,000 commits/s is 0.3 ms longer. Both lie outside the range of 0.2.0.
The other medians are 3 to 10% worse, but inside it.

Not measured: read copies near their limit, and the second lookup of a keyed Graph Store write.

## In 0.5.0

On the path of every request are the confirmations of a request's rights, the leader's filter of duplicated calls and its check for full disks. A load has one more log record and one more round of reports.
They were measured only together, without credentials, with the command above: three alternating runs of 270f7caa (0.4.0) and d4fb8639 on 32 cores. No answer was wrong.

| | 0.4.0 | d4fb8639 |
|---|---|---|
| Load, s | 9.3 (8.2-9.9) | 8.6 (7.9-9.6) |
| Queries/s, 32 clients | 29,771 (23,793-30,685) | 27,456 (27,183-27,649) |
| Queries/s, 400 clients | 62,974 (53,976-65,731) | 61,583 (57,429-62,793) |
| p99 at 400 clients, ms | 25.2 (23.3-26.6) | 25.3 (24.8-26.4) |
| Analytic geometric mean, ms | 8.0 (7.9-9.4) | 8.2 (7.6-8.5) |
| Peak commits/s | 13,662 (12,333-13,834) | 13,263 (12,056-13,708) |
| p50 at 2,000 commits/s, ms | 3.4 (3.2-3.9) | 3.8 (3.4-4.4) |
| p99 at 2,000 commits/s, ms | 10.1 (8.8-12.7) | 12.3 (10.3-15.5) |

Every median lies inside the range of 0.4.0. But that range is wide because of one run in which the host withheld 67 s of CPU time. All three new runs with 32 clients are 7 to 11% below the other two, so a real cost there is not ruled out.

Later fixes added to those paths a registration and a lock for each HTTP request, a size estimate and a check of the roles' revision for each commit, a clock reading for each log message, and two hashes for each new term.
The same command then compared 0.4.0 with 84509843:

| | 0.4.0 | 84509843 |
|---|---|---|
| Load, s | 8.7 (8.7-9.2) | 8.8 (8.2-9.0) |
| Queries/s, 32 clients | 29,485 (27,242-29,848) | 27,934 (27,419-30,897) |
| Queries/s, 400 clients | 62,920 (57,736-64,392) | 60,296 (57,608-62,756) |
| Analytic geometric mean, ms | 7.5 (7.0-8.5) | 7.5 (7.3-7.8) |
| Peak commits/s | 13,775 (12,989-14,047) | 13,449 (13,041-14,263) |
| p50 at 2,000 commits/s, ms | 3.6 (3.1-3.8) | 3.5 (3.2-3.6) |
| p50 of one committing client, ms | 2.04 (1.93-2.19) | **2.37 (2.10-2.38)** |
| Disk just after the load, MB | 670 (670-670) | **809 (767-822)** |

One client's commits take about 0.3 ms longer; which fix causes that was not isolated. The three ballast files explain 101 MB of the disk space, and the statements and the lexicon none of it.
The other medians lie inside the range of 0.4.0, although those of the query rates are 4 to 5% lower. [A larger run](where-time-goes.md#against-040) compares the working day.

Full disks, clock steps and suspended nodes then added a wrapper to each file write and each message, a size sum to each log batch, and clock readings and a lock to each commit. Against 4bd0f38a:

| | 0.4.0 | 4bd0f38a |
|---|---|---|
| Load, s | 9.0 (8.5-9.7) | 8.7 (8.5-9.1) |
| Queries/s, 32 clients | 30,753 (28,407-31,970) | **27,409 (25,382-29,617)** |
| Queries/s, 400 clients | 64,974 (62,940-71,914) | **59,504 (59,182-65,625)** |
| Analytic geometric mean, ms | 7.3 (7.1-9.0) | 8.2 (7.7-8.6) |
| Peak commits/s | 14,324 (12,108-14,706) | 13,368 (12,349-13,405) |
| p50 at 2,000 commits/s, ms | 3.2 (2.9-4.0) | 3.5 (3.3-4.1) |
| p99 at 2,000 commits/s, ms | 8.8 (8.0-10.9) | **11.3 (10.6-13.0)** |
| p50 of one committing client, ms | 2.04 (1.89-2.61) | 2.21 (1.87-2.59) |

The bold medians lie outside the range of 0.4.0. The host withheld over 9 s of CPU time in two of the new runs and one of the old; the last pair, without that, still has 7 and 9% fewer queries.

The release, measured at 58cc3c01, after which only backup verification, a file name and the check of skipped files changed:

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Load, s | 8.3 (8.0-9.3) | 8.6 (8.3-8.7) |
| Queries/s, 32 clients | 30,438 (30,080-30,733) | **29,972 (28,317-31,265)** |
| Queries/s, 400 clients | 68,572 (63,859-69,958) | 66,392 (65,511-66,802) |
| Analytic geometric mean, ms | 7.4 (7.1-7.6) | **7.9 (7.4-8.0)** |
| Peak commits/s | 14,409 (14,142-14,948) | **13,758 (13,647-14,404)** |
| p50 at 2,000 commits/s, ms | 3.18 (3.12-3.20) | **3.26 (3.12-3.28)** |
| p99 at 2,000 commits/s, ms | 8.5 (7.7-8.9) | **9.9 (8.8-10.3)** |
| p50 of one committing client, ms | 1.94 (1.87-2.01) | **1.83 (1.71-1.94)** |
| Disk just after the load, MB | 670 (664-708) | **781 (778-782)** |

The host withheld at most 4 s in these runs. Queries lose 2 to 3%, analytic ones take 7% longer, and peak commits lose 5%. Nothing was tuned since the previous series, so its larger gap
was probably in part noise. All four series have lower query rates, so a small cost is likely real. Its cause was not isolated.

The SHACL evaluator is new. These are three alternating runs of `benchmarks/shacl.sh DIRECTORY 2000 3 2000000`, each with three measurements:

| | 0.4.0 | 7b7dec4e |
|---|---|---|
| Commit p50 with shapes bound, ms | 12.4 (12.3-12.9) | 12.4 (12.2-16.3) |
| Its p99, ms | 25.1 (23.0-81.9) | 26.0 (22.3-36.1) |
| First `bind`, s | 3.5 (3.1-3.5) | 2.7 (2.6-2.7) |

Not measured: requests with credentials, which hash their token up to three more times; backups with the new S3 client; and replacements with many blank nodes. Each bug's file has its cost in availability.
