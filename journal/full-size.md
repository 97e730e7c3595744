# The main job at full size

Where the time goes with 12 billion triples on 48 machines, for each version that ran at that size. [The harness](full-size-harness.md) repeats the run.

## Toward 0.6.0

**One run** of 2a98c031. [The manual](../docs/scale.md#12-billion-triples-on-48-machines) has its setup and results, and [another page](working-day-runs.md) the runs before and after it.

**It is not comparable with the run of 0.5.0.** The graph differs, requests went through a load balancer, and the median host withheld about 3% of the demand in the working day, against 28%.
[A comparison on the same machines](working-day-runs.md#both-versions-on-the-same-machines) shows a much smaller gain.

| | Took | Limit | Where the time goes |
|---|---|---|---|
| Short query, p50; p99 of the worst 10 s | 12.9; 60 ms | 8; 30 | 2.4 read rounds and 7.1 calls, of which one is for the terms of results. The p99 is 46 to 59 during the night, and 45 to 49 afterwards |
| Commit | 23.9; 119 ms | 10 | Means: lookup 2.8, submission 18.5, of which delivery 9.0. Delivery takes up to 14 while the night is parsed, and 6.6 after it. 3.1 calls for terms |
| Large joins alone, geometric mean | 3.0 s | 1.0, as their CPU time on all cores | 63% idle. The busiest node has 1.5 to 2.4 times the mean |
| Large joins in the working day | 5.7 s | | The triangles take 21 s, on the nine nodes that hold their predicate |
| 12 billion triples | 378 s | 80 | 6.0 µs of CPU time per triple. Half; 90%; all nodes finished parsing at 252; 268; 270 s, and merging at 355; 362; 370. Parsing took 9,114 CPU seconds, the text index 8,375, sorting, paging and merging 5,200 to 6,100 each, and the nodes 71,911 in all |
| The night | 77 s | 10 | Parsing 55; 57; 57 s, merging 73; 75; 76 |

| Cores of all 384, % | Computing | Kernel | Disk | Withheld | Idle |
|---|---|---|---|---|---|
| The 12 billion | 51 | 15 | 1 | 1 | 33 |
| The working day | 39 | 16 | 1 | 2 | 42 |

- A load's phases do not overlap, and its parsers wait for lookups in the lexicon on three or four slow machines.
- A query costs 2.9 ms of the nodes' CPU time at the peak, at which over a third of the cores are still idle.

## 0.5.0

**One run** of 0.5.0 (bb89b36a): 12 billion triples and two nightly loads of 600 million on 48 virtual machines. Each has 8 cores, 32 GB and 24 GiB of disk.
Three zones, mutual TLS, `--memory 8g`, `--copy-dir` on a tmpfs, otherwise defaults. The graph and its queries are independent of `generate` and `bench`, and not part of this repository;
it takes 18 bytes per triple and replica, and 2.4 GB of text index per node. The driver sends each request to a random node.

**The main job misses its target while half of the cores are idle.** Each request and each phase waits for the slowest of many machines.

| The hardware, median machine | Idle | In the working day |
|---|---|---|
| One bare round trip, p50; p99 in ms | 3.2; 14 | 6.5; 65 |
| Two bare round trips | 6.8; 27 | 12; 74 |
| Share of its CPU demand that the host withholds | | 28%; over 50% on 7 of 48 machines |
| Disk | 348 MB/s; fsync 0.4 ms; random read 0.06 ms | fsync 2 ms |

The bare round trips of the working day are one short probe, with 150 samples per machine, taken before the measured period.
Withheld time rises with our own activity: 16 cores during a check, 60 under short requests. Packets and thread wake-ups are the likely cause. The tunnels also use the nodes' cores.

### Requests

The working day was measured for 475 s, from the last sixth of a nightly load's parsing until 45 s after its commit. Times are in ms.
An earlier 138 s of that load had a driver whose own host withheld up to half of its cores: queries took 84; 4,429, and commits fell 29 s behind. It is left out, so a whole night may be worse than this table.

| | Typical | Slowest 1%; of the worst 10 s | Limit | Where the time goes |
|---|---|---|---|---|
| Short query, 4,000/s | **27** | 224; **361** | 8; p99 30 | 2.6 read rounds, besides the snapshot's and the client's. **12.5 calls**: 3.4 probes, 3.0 reads, 2.0 forwarded lookups and their 2.0 replies, 1.6 for terms, 0.5 for constants |
| Commit, 1,988 of 2,000/s | **97**; about 50 without a backlog | 5,040; **5,245** | 10 | Means at the node: terms 8 (**8 calls**), to the leader and back 9, log 9 to 11, delivery 24 to 30. 150 clients fall behind above a mean of 75, which happened four times |
| Large join, 4 clients, geometric mean of 8 shapes | **10,500** | 12 of 101 exceeded 60 s | 400 | See below |

| Cores of all 384, in the working day | Computing | Kernel, mostly network | Disk | Withheld | **Idle** |
|---|---|---|---|---|---|
| Share | 21% | 14% | 1% | 16% | **48%** |

Limits are counted, not measured: a query as 2.5 idle round trips with the client's; a commit as three round trips and one fsync; a large join as the CPU time of its stages on all 336 storage cores (six of the shapes).

**Why the slowest were slowest.** Mostly slower machines. By the node that received it, a query's p50; p99 ranged from 19; 67 to 136; 570, with a median of 25; 116.
So a slow gateway makes its own clients slow, and slow replicas make everyone slow. The six nodes without ranges forward all their queries, an eighth of the total, which adds a round trip. The worst backlog of commits came 15 to 45 s after the load's commit.
Disks were no cause: all nodes together read 11 to 20 MB/s.

| Other traffic | Queries: p50; p99 | Commits: p50; p99 |
|---|---|---|
| Each alone at its rate, 15 s | 12.5; 100 | 25; 85 |
| Both, without large joins or a load, typical 10 s, from the contended driver | 22; 260 | 50; 250 |
| The first 10 s of that, which were the cluster's first queries. The driver was cold too | 2,200; 4,000 | 4,000; 4,300 |
| Both, with 4,000 different query shapes: first 10 s; later | 298; 1,133, then 20; 130 | A backlog of 5 s, then 45; 130 |
| Both, with 1% of the constants drawn by their degree | 23; 387 | 43; 299 |
| 2,400 closed-loop clients | **33,000/s**; 48; 430 | **7,400/s** by the nodes' counters; 82 updates exceeded 15 s |

- **A query costs 4.8 ms of CPU time at the peak, against 0.16 ms on one node.** In three profiles of short requests, sockets, TLS, wake-ups and RPC took about 45% of a node's process, and storage and operators about 20%.
- **Read copies served no forwarded query at any time.** Five minutes after the first load they held 33 GB in all, with a quarter of the nodes still filling. Throughout the working day they held nothing; the cause is unknown. At the peak they began again, and took 13 cores.

### Large joins

Alone on the cluster, first runs. On average 56 of 384 cores were busy.

| Shape | Seconds | CPU time ÷ 336 cores | Slowest node ÷ mean, in stages over 0.5 s |
|---|---|---|---|
| A star of 1.1 billion subjects, one join, grouped | 4.8 | 0.8 | 3.7; 1.7 |
| A chain of six joins with `COUNT(DISTINCT)` | 13.7 | 1.2 | 1.4 to 5.6 |
| Two grouped subqueries, joined | 6.4 | 0.5 | 1.4 to 6.5. One exchange hashes a key with four values |
| Text filters on 181 million strings | 4.0 | 0.8 | 3.9; 3.0 |
| Two joins and a top 100; a negation | 1.6; 1.5 | 0.1; 0.1 | 2.9 |
| Triangles among about 300 million skewed edges | **Over 40** | | No profile, since a timeout returns none |
| 2.2 million result rows, 512 MB | 8.4 | | One coordinator decodes and sends them |

Stages run one after another, each on 3 to 42 nodes. A scan of SPO for one predicate of a star processed three times the rows that it returned.

### Loads

Seconds since the start, from samples 5 s apart. Shares are of all cores, from the end of the previous phase until 90% of the nodes had finished.

| | Took | Limit | Half; 90%; last node | Computing; kernel; disk; withheld; idle, % | Why the last was last |
|---|---|---|---|---|---|
| **12 billion**, in four loads | **1,535** | 80 | | 65% idle overall | |
| The first 6 billion | 492 | 40 | | | |
| Parse | | | 163; 193; 228 | 34; 12; 1; 10; 43 | More work: 1.4 times the median CPU time |
| Stage | | | 313; 328; 338 | 15; 10; 1; 10; 64 | A slower machine: 68% withheld |
| Merge | | | 408; 418; **493** | 38; 5; 1; 6; 50 | A slower machine: 56% withheld |
| The next 3 billion | **530** | 20 | Parse 100; 110; **215**. Stage 320; 340; 430. Merge 465; 480; 530 | 42, 79 and 57% idle | The same slow machine in parsing and merging |
| **Nightly 600 million**, beside traffic, which was light for 90 s | **661** | 10 | | | |
| Parse | | | 228; 358; **408** | 19; 12; 1; 16; 52 | 50% withheld. The last two loaders got 150,000 triples/s together, while 18 had finished |
| Stage | | | 513; 543; 558 | 20; 14; 1; 16; 50 | More work: 2.1 times the median bytes |
| Merge | | | 588; 633; 663 | 23; 14; 1; 17; 46 | 3.7 times the median time; 29% withheld |
| The same with little or no traffic | 212 | 10 | Parse 142; 147; 152 | 57% idle | |

The limit is the best measured cost on one node, 2.5 µs per triple, on all cores; the disks need 45 s for 12 billion. For a night it is reading 20 files of 3.3 GB.
The 12 billion took 10.5 µs of CPU time per triple. The text index had 21% of it, and parsing and sorting 10%. Nodes wrote 2.9 TB to keep 0.8.
The phases do not overlap, each node's share is fixed, and a replica's merge uses about one core. The graph was loaded in parts because a load needs over twice its size in free space.

### Failures, under 4,000 queries/s and 2,000 commits/s

| Case | Result |
|---|---|
| The leader's host withheld half of its cores, and one storage node was down | 1,560 commits/s, and a backlog of 13 s within a minute. It kept leading |
| Then its zone was killed for 40 s | 1,780 commits/s while that was down, **1,500 for the 40 s in which it restarted**, and then 2,650. With the earlier backlog, 27,184 of 480,000 commits could not be sent within 15 s. No query failed; their worst p99 was 449 ms |
| A restart | 28 to 37 s until the node listens, of which 22 are the warm-up. Its ranges have no slack meanwhile |
| A second try: a zone without the leader was killed while another node restarted | Commits stopped for about 11 s, probably until that node was back. They then ran at over 2,000/s |
| `nunatak check` on the idle cluster | Unfinished after 200 s, with 54 cores busy and no output |
| Backup, restore, rolling upgrade | Not run |

**No checked answer was wrong.** 1,000 joins equalled the generator's own output, and 81,192 answers equalled earlier ones or their invariants. Joins over the terms that 20 loaders shared had all 98 million rows.
A record of 25,151 requests kept the promises while a node and a zone were killed; it had no partition. Large joins were compared only with their own repetitions.
