# JVM options of a node

## Problem

Latency under the working day had two causes outside our code. For the first half minute after a
start, p99 was ten times its steady value or more. After that, collection pauses of 10 to 60 ms set it.

## Collector

3 nodes with `--memory 4g` on 12 cores of an idle 32-vCPU AMD EPYC guest, 20 million triples, three
runs each. The mixed load is 2,000 queries/s, 1,000 commits/s, 2 analytic clients and a load.

| Collector | Queries/s, 32 clients | Mixed load: query p99, ms | Commit p99, ms |
|---|---|---|---|
| G1, 10 ms goal | 10,211, 8,865, 12,568 | 37, 43, 29 | 82, 105, 72 |
| Parallel | 9,013, 10,026, 10,727 | 31, 32, 26 | 71, 76, 72 |
| ZGC | 7,822, 9,072, 9,580 | 38, 34, 34 | 110, 93, 77 |
| Generational Shenandoah | 6,915, 6,006, 6,239 | 47, 45, 37 | 120, 112, 97 |

The guess that a concurrent collector would cut p99 was wrong at that point: threads were waiting for
cores, not for the collector (see [thread scheduling](thread-scheduling.md)). Parallel was as good as
G1, but its full collections stop a node for a time that grows with the heap, which could cost a
leader its term. G1 stayed for the time being. Heaps under 512 MiB use the serial collector, which has no threads and
almost no tables (G1's took 72 MB beside a 600 MB heap).

## Pauses

Once scheduling was fixed, pauses showed. 3 nodes and the driver on one 8-vCPU guest, 5 million
triples, 1,000 queries/s, 500 commits/s, 1 analytic client and a load; 31 s of warm-up, 12 s measured.

| Options | Query p99, ms | Commit p99, ms | Longest pause, ms |
|---|---|---|---|
| G1 | 30.1, 16.8, 14.5 | 44.0, 26.6, 20.1 | 59, 51, 29 |
| G1, young generation of 35% or more, early tenuring (one run) | 36.6 | 38.4 | 84 |
| G1, `AlwaysPreTouch` (chosen) | 7.4, 7.5, 19.8 | 12.2, 13.1, 41.7 | 22, 14, 21 |
| The same on a later commit | 18.6, 12.5, 8.3 | 37.4, 24.1, 13.7 | 23, 14, 14 |
| ZGC | 9.1, 8.7, 11.0 | 17.7, 14.1, 18.1 | not logged |

A larger young generation gave fewer but longer pauses, so their cost is per surviving byte. Much of it
was first-touch page faults in the regions that survivors are copied to, which are slow in a virtual
machine. G1 answered by shrinking the young generation, and so paused three times as often. (The first
`AlwaysPreTouch` run overlapped with a stray second driver, which invalidated its answer check.)

The shorter pauses repeated in all six runs. The gain in p99 is less certain: the first two runs
suggested a factor of two, and later ones overlapped with the default.

Touching 9 GB added up to 4 s to the start of three nodes. It also turns an overcommitted machine from
a risk into a certainty, so it is done only if all heaps fit in half of the machine. ZGC had the
steadiest p99 here and costs a tenth to a quarter of the peak rate; it was not the default at that point.

## ZGC for large heaps

After long queries moved to background threads and the thread classes got their own nice values, the pauses of G1
(7 to 15 ms, about one a second per node) were what remained of query p99. The full working day on 16 idle cores,
3 nodes with `--memory 12g`, 20 million triples, commit c8c5f26; worst 10 s of 20 s, three alternating runs.

| Collector | Query p99, ms | Commit p99, ms | Analytic geometric mean, ms |
|---|---|---|---|
| G1 | 11.3, 14.5, 13.6 | 17.9, 18.7, 22.0 | 83, 94, 104 |
| ZGC (chosen from a heap of 4 GiB) | 8.2, 8.6, 8.1 | 17.2, 22.3, 17.4 | 80, 84, 86 |

Its cost at peak, G1 / ZGC, on three 8-vCPU guests with `--memory 6g` and 15 million triples, one pair each:

| Guest | Load, s | Analytic mean, ms | Queries/s | Commits/s |
|---|---|---|---|---|
| 1 | 20.6 / 18.7 | 19.8 / 22.7 | 10,625 / 10,823 | 10,193 / 6,627 |
| 2 | 21.7 / 25.8 | 27.6 / 25.8 | 10,085 / 9,754 | 6,867 / 7,447 |
| 3 | 30.7 / 35.0 | 38.7 / 29.9 | 5,782 / 6,119 | 4,794 / 4,858 |

The guests vary more than the collectors, but a loss of some percent is likely, and was accepted for the p99. No
allocation stalled. Smaller heaps were not tried and keep G1.

Tuning G1 instead did not help (one run each on a noisy guest, against a query p99 of 14 to 15 ms): a young generation
of at most 400 MB with `MaxTenuringThreshold=1` gave 17 ms, and 1 MB regions with the same threshold 27 ms. Both paused more often.

## Warm-up

Three nodes on the 8-vCPU guest, 1,000 queries/s, 500 commits/s and 1 analytic client from the start,
in three windows of about 10 s; then the peak rate with 100 clients. Three runs each.

| Options | Query p50 in the second window, ms | CPU of C2, s | Peak queries/s |
|---|---|---|---|
| Default | 12.9, 23.7, 29.3 | 43, 46, 42 | 13,974, 10,092, 8,420 |
| `InlineSmallCode=1000 FreqInlineSize=150` (chosen) | 5.2, 3.6, 7.5 | 27, 28, 30 | 10,446, 11,439, 9,088 |
| `InlineSmallCode=500 FreqInlineSize=100 MaxInlineLevel=9` | 4.6, 3.1, 5.0 | 21, 21, 20 | 10,879, 10,646, 10,195 |
| C1 only (one run) | 3.3 | 0 | 7,500 |

The cost in peak rate is within the noise of these runs. Nodes with at most 4 cores inline less
still: 12 nodes on 8 cores served 429, 754 and about 1,100 queries/s in three successive 25 s runs by
default, and 498, 1,350 and 1,847 with those limits.

A profile of large queries had `Unsafe` and `VarHandle` methods as its leading leaves, which suggested that `MaxInlineLevel=4` left calls in
the decoding loops. With frames marked as inlined or not, such calls took 2.7% of the samples under Sparqloscope, and 0.4% at level 15; the rest were inlined.
A warm pass took 8.9 to 10.3 s of CPU time at level 4, and 7.9 to 10.5 s at level 15, on a busy machine. The limit stayed.

An AOT cache with method profiles, trained on the same workload, cut the start from 4.0 s to 2.9 s, but
the first window was no better (one run). It would add a training run to every build, and was dropped.
The first 10 s under full load are still overloaded with every option but C1.

`-XX:-DontCompileHugeMethods` is there because a profile of commits showed a fifth of all CPU time in
one method of Jena's tokenizer. Its gain was not measured by itself.

## Memory

Peak anonymous memory of a node under loads, commits, analytic queries and a full scan, sampled twice a
second, before `AlwaysPreTouch`: 264 MiB with `--memory 256m` (4 of them for the measurement), 401 MiB
with `512m`, 813 MiB with `1g`. With `4g` and `AlwaysPreTouch` it was 3.2 GiB. At `256m` a node could not
keep up with 300 queries/s and 200 commits/s; that size is for tests of many nodes.

## Cold start: compiler thresholds

Three restarted nodes on 6 cores, 10 million triples, 1,500 queries/s and 750 commits/s from the first
second, for 20 s; three alternating runs.

| Options | Query p50, ms | Query p99, ms | CPU of the nodes, s |
|---|---|---|---|
| Default | 40, 15, 24 | 2,490, 2,261, 2,343 | 112, 111, 113 |
| `Tier3DelayOn=1 Tier3DelayOff=0`, to keep code unprofiled while C2 is behind | 41, 36, 34 | 2,261, 2,310, 2,212 | 111, 112, 114 |
| Thresholds of C2 at a third | 65, 23, 41 | 2,605, 2,081, 2,179 | 116, 113, 115 |
| Still less inlining | 15, 12, 28 | 1,991, 2,507, 2,032 | 106, 108, 109 |
| C1 only | 3.0, 4.5, 3.2 | 737, 1,028, 881 | 93, 97, 94 |

Only giving up C2 helps, and that costs a quarter of the peak rate for good, so nothing changed. A node
that joins a cluster gets reads gradually instead; see [balancing](balancing.md).

For the command line, `query 'ASK {}'` took 0.49-0.54 s. An AOT cache gave 0.57-0.67 s and a dynamic CDS
archive 0.52-0.54 s, on a busy machine. By the times of class loading, about half is picocli. The CDS dump skips its old class
files; the AOT cache probably does too.

## The heap's pages

Linux gives shared memory no huge pages by default, and ZGC's heap is shared memory. The JVM allocated it on one thread before the node started: 3 to 9 s of a restart at full size.
One node with `--memory 8g` on 4 busy cores; the start twice each, and the rest once, with 15 million triples, 1,000 queries/s and 500 commits/s:

| Collector | Until ready, s | CPU time per triple; per request, µs | Safepoints, median; longest, ms |
|---|---|---|---|
| ZGC, heap touched by the JVM | 8.0, 8.2 | 4.3; 870, and in a second run 3.7; 1,060 | 2; 202 |
| G1 | 4.0, 3.8 | 3.6; 770 | 16; 66 |
| Generational Shenandoah | 4.1, 4.1 | 4.6; 1,000 | 4; 35 |
| ZGC with `HeapPages` (chosen) | **3.2** (once) | 4.3; 1,070 | |

`HeapPages` maps the heap's file a second time, read-only, and asks for `MADV_COLLAPSE` 2 MiB at a time. That took 2.3 s beside the start, and all 6,200 MiB became huge pages.
So the heap starts small, and its growth meets no first touch. We expected huge pages to save a tenth of the CPU time too, but two runs of one build differed by more than that.

At full size a restart took 4.0 to 9.3 s until `/health` answered, with a median of 6.2, against 7.9 to 17.5 before. The pages took 8 to 22 s there, and on fresh machines up to 47.
A heap above a quarter of the machine, which is the default, still starts with 4 GiB that the JVM allocates, because ZGC would otherwise return them.

An AOT cache saved another 1.1 s (three alternating starts), for 62 MB and 12 s in each build. It was not added. Initializing Jena beside the network's setup saves 0.05 to 0.25 s.

## Stalls beside large joins

The logs of three storage nodes at full size had safepoints of 0.6 ms at the median. But while large joins ran:

| Stall | Evidence | Change |
|---|---|---|
| Reaching a safepoint took 25 to 142 ms | 13 and 23 times in 6 minutes on two nodes, and never on the third | Probably copies of large arrays, and page faults in spill files. `ArrayPool` copies in steps |
| Allocations stalled for up to 680 ms | The heap was 99% full for 2 s: ZGC began its cycles at 95%, and a major one took 1.5 to 3 s on two threads | A soft limit of 85%, and up to half of the cores for the collector |

Such stalls may explain the one node of an earlier run that had a p99 of 465 ms for 30 s. The first `JFR.start` does the same to a node, because it discards the compiled code.

In the next run, whose joins also spilled less, two such nodes had no allocation stall, and no safepoint above 25 ms, during the large joins and the working day.
