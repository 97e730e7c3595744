# Scaling to 201 machines

All runs used 4-core, 16 GB virtual machines in three zones, joined by tunnels with a round trip of
2.2 to 3 ms when idle. The tunnels use the machines' own cores. Current figures are in
[docs/scale.md](../docs/scale.md); this file records what broke on the way. Each figure is one run.

## Loading: 1.2 million triples/s on 48 machines

The first load of 200 million triples took 173 s, and left 3.5 GiB in the log although terms were
meant to bypass it.

| Attempt | Result |
|---|---|
| Guess: messages are too small. Scale term batches with the node count, retry staging, and free refused batches | No gain: 53 million triples parsed after 45 s, 1.2 GiB of log |
| Cause: the balancer was splitting and moving lexicon ranges all the time, and any change of a range refused every staged batch. Accept a batch unless a voter lacks it, and place the lexicon by shard count | 65.5 s, 10 MiB of log while parsing. The two changes were measured together, with replica groups |

## Loading: no leader on 201 machines

The first load on 201 cold nodes ended without a leader: 12 terms in 15 s. Staging timed out after
2 s, every loader fell back to the log with many 512 KiB batches at once, those travelled on the
control connections, and each was sent again every second. The fallback now uses the bulk
connections, one batch at a time per node and one at a time at the leader; staging waits 10 s; and a
repeated request waits longer each time. The next run loaded 2 billion triples in 181 s, with one
needless election.

## Queries: fan-out

With about 25 scattered ranges per node, 4,000 queries/s on 48 machines took about 100 cores at a
median of 60 ms, beside commits. Each step of a query reached 20 or more nodes. Replica groups with
contiguous runs of ranges, whole stars in one message and a cheaper envelope raised the rate of 400
closed-loop clients from 8,300/s to 10,100/s (384 clients), and cut their median from 43 to 33 ms.
That is far from linear. What remains is the number of sequential round trips per query, and joins and
aggregates that run on the gateway.

## Pacing in place of relays

Pacing was tried before relays because it is 20 lines: each node sends one fetch per interval, and the
interval grows with the cluster. At 30 us per node, 100 nodes on one machine saturated the voters, so it
became 60 us. The guess that this would do for 200 nodes was wrong on this network; see [relays.md](relays.md).

| 201 machines | Pacing (e2d5fe1) | Relays (1a25a8e) |
|---|---|---|
| Load of 2 billion triples, million/s | 11.0 | 14.4 |
| 4,000 queries/s and 2,000 commits/s offered: query p50; worst 10 s p99, ms | 115; 307 | 39; 128 |
| Commits/s then | 1,470, with 600 clients | 1,698, with 150 clients |
| The leader's control thread | 62% | 52% |
| With analytic clients and a load: query p99; commits/s | 6.6 s; 860, load at 4.1 million/s | 766 ms; 642, load at 0.6 million/s |

The builds also differ in remote reads, staged queries, commits and loading, so no row is the gain of relays
alone. The load of 200 million triples on 48 machines went from 61 s to 43 and 46 s when each loader stopped
opening sessions on many nodes.

## The working day on 201 machines still misses

There was one run, so the causes below are correlations.

| Observation | Reading |
|---|---|
| Without analytics and a load, nodes used 0.5 cores and their tunnels 0.6. With them, 0.6 and 1.2, and query p50 doubled | The added work is bytes in the tunnels, where lanes give no priority. The load ran at the same rate during the faults, when p50 was 42 to 46 ms and the analytic clients spent most time in the query that stays on one node. So exchanges between stages are the likely cause |
| The balancer planned about 700 replica changes, 250 splits and 250 merges a minute for six minutes, and went from 801 to over 2,000 ranges | A node does 0.5% of the work, so one heavy query can make a range hot. The balancer now disregards bursts ([balancing.md](balancing.md)). Its cost was not measured, and the run was not repeated |
| One analytic shape took over 120 s on its coordinator, against 254 ms at 200 million triples on 48 machines | The coordinator's threads were busy and the other nodes idle, so it did not run in stages. The planner has changed since ([distributed-joins.md](distributed-joins.md)); the run was not repeated. Four such queries were still running during the measurement without a load |
| Query p99 was 0.9 s for four seconds after a zone came back, and 0.5 s after one node restarted | Unconfirmed: 67 nodes open TLS connections to 134 others at once, on threads that also carry reads |
| Two elections in the first 6 s of the load on cold nodes | As in the earlier run; nothing failed |

A second measurement without a load, at 2.6 billion triples, gave p50 34 ms and a worst p99 of 86 ms on two drivers, each
with 632 of 667 commits/s. The third driver was itself up to 32 ms late in sending, and saw p99 750 ms.

## Also found

- One query waited five minutes for a read on a cold cluster. No stack was captured. A routed read
  could wait for one unanswered request until its deadline; it now starts over after 10 s.
- Reads failed with 503 while replicas lagged, because the retry period counted from the start of the
  read. It now counts from the first failure.
- The guaranteed load rate applied per node, so 201 nodes never throttled a load below millions of
  triples/s.
- Keeping 36 pages of a remote scan in flight did not speed up analytic queries on 12 machines
  (1,381 ms before, 1,541 ms after).
- A first set of "wrong answers" on 48 machines was a mistake of the experiment: a second driver
  committed while the first assumed that nothing changed.

## The figures of 0.1.0

Single runs on the machines of [scale.md](../docs/scale.md), before read copies.

### 3, 12 and 48 machines

200 million triples; commit c67d941, and 9b01144 for 3 machines. Queries are closed loops of 10 s after a
minute of warm-up. The target is three times better from 12 to 48 machines; **every row misses it**.

| Machines | 3 | 12 | 48 | 12 to 48 |
|---|---|---|---|---|
| Load into a cold cluster, one loader per machine, million triples/s | 1.26 | 2.7 | 4.3 | 1.6x |
| One analytic client: geometric mean of 13 shapes, ms | 330 | 187 | 167 | 1.1x |
| Queries/s with p99 at most 50 ms | 22,311 | None | 2,603 | |
| 48 clients: queries/s; p50; p99 in ms | 8,687; 5; 12 | 3,451; 13; 60 | 2,603; 18; 48 | |
| 192 clients | 18,985; 9; 25 | 7,588; 23; 110 | 8,085; 23; 54 | |
| 768 clients | 25,020; 29; 67 | 16,523; 43; 161 | 20,305; 38; 85 | 1.2x |
| 1,536 clients | | | 27,711; 54; 123 | |

With 3 machines every read is local. With more, a query waits for several round trips in sequence, each
to the slowest of several nodes. The 48 machines were 53% busy at their highest rate. On 12 machines, one
of the two drivers saw p99 below 40 ms up to 96 clients.

### 2 billion triples on 201 machines

Commit 1a25a8e. The leader chose 15 relays.

| Step | Result |
|---|---|
| Unthrottled load of 2 billion triples into a cold cluster, 201 loaders | 139 s, **14.4 million triples/s** (target 10) |
| 1,200 closed-loop clients and 4 analytic clients, 30 s | 20,474 queries/s, p50 56 ms, p99 188 ms |
| 4 analytic clients alone, 25 s | 12 shapes took 0.2 to 9 s. **One, which groups by compound in a subquery, ran on one node and timed out after 120 s every time** |
| 4,000 queries/s and 2,000 commits/s offered, 20 s | **Missed:** query p50 39 ms, worst 10 s p99 128 ms; 1,698 commits/s |
| `check` of 2.6 billion statements, after the working day and the faults | Passed in 43 s |
| Size then | 23.4 bytes per triple and replica, lexicon included; the fullest node had 1.05 times the mean |

The working day ran for 90 s after 12 s of warm-up, beside a load of 600 million triples from 20 loaders at
the default guaranteed rate. It covers only the first tenth of that load: the clients stopped after the faults,
and the load then ran unthrottled and was published 354 s after its start.

| Working day | Limit | Result |
|---|---|---|
| 4,000 queries/s: p99 of the worst 10 s | 50 ms | **Missed:** 766 ms; p50 78 ms; none failed |
| 2,000 commits/s: p99 of the worst 10 s | 25 ms | **Missed:** 150 clients completed 642 commits/s, so each took about 230 ms and the backlog grew throughout |
| 4 analytic clients, faults included: geometric mean | 3 times that alone | 2.9 s, against 3.0 s alone. Both count the timed-out shape as 120 s |
| Aborts | None | None |
| Load | 300,000/s | 607,000 triples/s |
| Peak memory of a node over the whole run, mapped files aside | 8 GiB | 4.1 to 6.5 GiB, median 6.2; with mapped files at most 13 GiB |
| Busiest node | | 2.1 cores, 1.7% of all nodes' CPU time and 3.4 times the mean. It coordinated analytic queries |
| The leader | | 1.2 cores, of which the control thread 0.36; that thread took 0.52 at 1,698 commits/s |

The balancer did not come to rest at this size: it planned about 700 replica changes, 250 splits and 250
merges a minute. This version disregards bursts of read work, and lets the planner run groupings of that size in
stages; neither change has been measured on 201 machines.

#### Faults

The faults followed within 85 s under the same offered workload; about 1,100 commits/s completed. The table is
from the clients of nodes that did not fail, none of whose requests failed. `verify` checked 13,539 reads and
4,491 commits from 20 nodes meanwhile, the failed ones among them, and found no violation.

| Fault | Query p99 of the worst second, ms | Longest operation of `verify`, ms | Stall limit, ms |
|---|---|---|---|
| None | Mostly 80 to 190 | | |
| A storage node killed | 148 | Under 950 | 250 |
| That node restarted | **520** | Under 950 | 250 |
| A storage node paused for 8 s | 158 | Under 950 | 250 |
| The leader killed | 705 | 1,226 | 1,500 |
| A zone of 67 nodes cut off for 12 s | 375 | 1,249 | |
| That zone reconnected | 926 | 1,219 | |

The longest time without a successful commit was 0.6 s. The load survived, but made no net progress during the
faults, because it parsed the parts of the failed nodes again. On 48 machines (commit ed0c31f), killing a relay left the
worst second's query p99 at 240 ms, and the leader replaced it within 0.5 s.

### Many nodes on one machine

| Run | Result |
|---|---|
| `nunatak simulate --nodes 500 --seeds 1` | Passes |
| 48 processes with `--memory 384m`, 2 million triples, 200 queries/s and 100 commits/s | Query p99 105 ms, commit p99 153 ms |
| 100 processes, likewise | Overloaded: 115 queries/s and 74 commits/s, and 34 requests failed; `check` passed |

The processes shared 32 cores with other work, and ran with `-XX:TieredStopAtLevel=1`. With both compilers, 48 new
JVMs were still overloaded after 45 s.

## A load that seemed to have become slower

Unthrottled loads of 500 million triples on 48 machines took 107, 172 and 124 s, and then 266, 185, 224 and 341 s; 0.1.0 took 218 s among the latter.
The first guess was term batches that fell back into the log, which did happen and was fixed. But in the last run most terms were minted within 70 s,
and a trickle followed. Only the later runs had a script that polled one node with a query until the data appeared, and slow queries make a node
throttle its loader. That is the likely cause; it was not confirmed by a run without the polling.

## The figures of 0.2.0

These runs are of development builds of 0.2.0, which copied the whole graph to each node. They had no column copies, row terms on disk or dedicated voters.

Nodes are virtual machines with 4 cores and 16 GB, in three zones, with `--memory 8g`, three replicas and mutual TLS.
They are joined by tunnels that have a round trip of 2 to 3 ms and use the node's own cores. The hosts withheld up to a
third of the CPU time from a changing quarter of the machines, so runs differ by up to a factor of two.
Unless stated, a figure is **one run**, and a percentile is that of the worst driver. No answer was wrong.

```sh
nunatak generate --triples 500000000 --shard I/48 | nunatak load --no-spool --format nt --join base --shard I/48 -
nunatak bench --query-url URLS --update-url URLS --shard I/2 --query-rate 2000 --query-clients 200 \
  --commit-rate 1000 --commit-clients 75 --analytic-clients 2 --external-loads --delta-triples 48000000 \
  --duration 300 --timeline --traffic
```

A third driver runs `--streams load --load-rate 320000` with `nunatak load` as its `--load-command`. Queries run for at least
two minutes beforehand, and one minute on 0.1.0. "Tight" is `--cache-size 550m --max-local-copy-size 180m`: a node then holds an eighth of the graph.

### The working day on 48 machines

500 million triples at the start; times in ms. The first three columns share their machines, apart from two replaced ones.

| | Target | 0.1.0 | 16414ea | 6c9f8dd\* | 6c9f8dd\*, tight |
|---|---|---|---|---|---|
| Seconds measured | 300 | 60 | 300 | 300 | 140 |
| Query p50 | 10 | 46 | 9.2 | 10.1 | 31 |
| Query p99 | | 160 | 60 | 40 | 116 |
| Query p99 of the worst 10 s | 40; 70 tight | 191 | 137 | **121** | **146** |
| The same for an empty request | | 24 | 26 | 37 | 30 |
| Commits/s from 150 clients | 2,000 | 1,500 | 2,000 | 2,000 | 2,000 |
| Commit p50 | 20 | A backlog | 53 | **23** | **50** |
| Commit p99 | | | 2,540 | 51 | 240 |
| Commit p99 of the worst 10 s | 60 | | 2,834 | **186** | **299** |
| Updates with `WHERE`: p50; p99 | | | 57; 2,540 | 27; 58 | 68; 262 |
| Queries without a remote read | | | 97% | Over 99.9% | 18% |
| Analytic geometric mean | | 1,650 | 2,960 | 2,970 | 2,310 |

\* The changes of that commit, applied before the modules were regrouped, and with added timers.

Bold figures miss their target. The load kept its 320,000 triples/s in every run. At 16414ea, a load was published before the copies
had it. At 6c9f8dd the other driver's worst 10 s were 44 ms for queries and 45 for commits. Its query p99 rose from 23 to 44 ms
during the run, as the loads took the copies from 8.5 to over 10.6 GB and out of the page cache. The worst window also had two seconds in which empty requests took 100 ms.

#### Faults on 48 machines

These followed within two minutes, without a load. Clients used the 28 nodes that did not fail.

| Fault | Query p99 of the worst second, ms | Commits likewise |
|---|---|---|
| None | 52 | 47 |
| A storage node or a relay killed; a node paused for 5 s | 61 | 49 |
| The leader killed | 54 | 717; under 60 again after 4 s |
| Those three nodes restarted | 46 | 89 |
| A zone cut off for 8 s, and reconnected | 46 | 84 |

The table is from one of two drivers. Over both, the slowest query took 257 ms and the slowest commit 823 ms, and none failed.
Eight of 106 analytic queries exceeded a timeout of 15 s.

### 12 and 48 machines

500 million triples, with nothing else running. On 48 machines, four drivers share the clients.

```sh
nunatak bench --query-url URLS --streams interactive --query-rate 0 --query-clients CLIENTS
nunatak bench --query-url URLS --streams analytic --analytic-clients 1
```

| | 12, three runs | 48, two runs | 48, tight | 48, 0.1.0 |
|---|---|---|---|---|
| Closed-loop clients | 400 | 1,600 | 600 | 800 |
| Queries/s | 21,600 to 23,700 | 80,500; 87,600 | 20,400 | 15,900 |
| p99, ms | 32 to 37 | 72; 51 | 74 | 169 |
| One analytic client: geometric mean, ms | 345 to 387 | 395; 716 | | |

The targets of 100,000 queries/s (45,000 tight), and of analytic queries 2.5 times faster on 48, are missed. In these builds one task of
most analytic queries scanned all subjects. [Its correction](../journal/stage-placement.md#the-first-and-the-last-slice) is measured on one machine only,
where 24 nodes are still just 1.2 times as fast as 6, at 60 million triples.

### What read copies cost

| On each of 48 nodes, with 500 million triples | |
|---|---|
| Disk and page cache | 8.5 GB, beside 0.7 GB of replicas |
| Time to fill, when all nodes start at once under 4,000 queries/s | 90 to 193 s. Query p50 falls from 60 to 10 ms meanwhile, and 2,000 commits/s can build a backlog |
| Following 2,000 commits/s | 6 to 9% of a core, before compaction |
| Bytes received in the working day | Typically 5 to 20 MB/s |

### 2 billion triples on 200 machines

**The working day is missed at this size.** One incomplete run of 7c1f575, with 8 GiB disks, which left 3.5 GB for copies, and
`--guaranteed-load-rate 4000000`:

| Step | Result |
|---|---|
| Unthrottled load, 200 loaders | 286 s, with about 20 elections; [0.1.0](../journal/scale.md) took 139 s on other machines |
| The working day for 260 s from cold copies, beside 20 loaders of 600 million triples | The drivers were stopped before they reported, so answers are unchecked. The load had not been published |
| Queries, by the nodes' own histograms | 43% within 50 ms, 97% within 250 ms, 99.5% within 500 ms; 29 of 1.1 million refused |
| Commits, likewise | About 960/s; 52% within 100 ms |

### Extrapolation to 12 billion triples on 48 machines

One of these machines handled about 20,000 packets a second.

| | 32 GB per machine | 256 GB and `--max-local-copy-size 230g` |
|---|---|---|
| A node holds | An eighth of the graph, as in the tight setting | All that queries read, with room for two further nights. After that, nodes copy columns and forward queries, which adds a round |
| Working day on the measured network: query p50; p99 | 30; 120 ms | 10; 30 to 40 ms |
| Commit p50; p99 | 50; 240 ms | 23; 50 ms |
| Peak queries/s with 4 cores per machine | 20,000 | 85,000 |
| A restarted node has its copies again after | Minutes | An hour, at 55 MB/s |
| Analytic queries over whole predicates, alone | About 10 s | About 10 s |
