# Where the time goes

**Question.** Before any work on speed: how far is the main job from the hardware's limit, and is the gap busy machines, a long tail or waiting?

**This is not the full size.** No cluster was available, so one machine ran a sixtieth of the graph: 200 million triples and a nightly load of 10 million, at the full rates of 4,000 queries/s and 2,000 commits/s.
A "machine" is one of 12 nodes, with two cores of its own and `--memory 6g`. The nodes share one disk, have 3 ms added to each round trip, use no TLS, and may copy an eighth of the graph.
Eight more cores run the drivers, the generator and one loader. So the nodes have a sixteenth of the cores of [48 machines](stand-in-runs.md#second-attempt) for the same requests, their data fits the page cache, and there are no relays or dedicated voters.

```sh
benchmarks/phases.sh /tmp/phases 200000000
```

Commit 9108846f ran three times on 32 AMD EPYC cores, alternating with 0.4.0. The host withheld 1,165, 18 and 355 s of CPU time. The table shows the second run, and in brackets the first and the third. No answer was wrong, and all were checked.

## The table

Times of loads are seconds since their first part. "Cores" are those of all nodes, from the start of a phase until 90% of the nodes had finished it.

| | Took | Limit | Half; 90%; last node | Long tail | Cores, %: computing; sending; disk; waiting | What they did or waited for | Why the last was last |
|---|---|---|---|---|---|---|---|
| **First load** | **127** (294, 149) | **13** | | | | | |
| Parse and sort | 103.8 | | 103.6; 103.7; 103.8 | 0.1 (0.0, 0.2) | 84; 3; 5; 8 | **The text index had 32% of the cores** (31, 34), and the parsers 7% | All end with the input |
| Stage | 8.7 | | 112.6; 113.1; 113.2 | 0.1 (0.3, 0.2) | 48; 3; 29; 20 | 0.8 threads per node waited for replicas to store a segment | More work: 7.7 s of CPU time against a median of 6.7 |
| Merge | 13.2 | | 125.3; 126.4; 126.5 | 0.1 (0.2, 0.4) | 71; 0; 19; 10 | Merging, in the background threads: 66% | More work: 18.7 s against 17.9 |
| Publish | 0.1 | | 126.6 on all | 0 | | | |
| **Nightly load**, in the working day | **25.8** (33.8, 39.1) | **0.7** | | | | | |
| Parse and sort | 13.4 | | 12.7; 13.3; 13.4 | 0.1 (0.7, 1.6) | 86; 9; 3; 3 | Queries and commits. The load ran at exactly its guaranteed 750,000 triples/s | More work: 1.3 s against 0.9 |
| Stage | 3.2 | | 16.3; 16.9; 16.9 | 0.0 (0.0, 0.0) | 79; 10; 4; 8 | The same; 0.9 threads per node waited for replicas | Waiting for others: 0.2 s against 0.3 |
| Merge | 6.7 | | 20.5; 23.0; 24.1 | **1.1** (2.8, 0.9) | 82; 9; 2; 7 | The same. A merge of 1 s of CPU time took 3 s beside them | More work, 1.5 s against 1.0, on cores that were 94% busy |
| Publish | 1.7 (3.9, 4.4) | | 25.8 on all | 0 | | Not measured; by the code, the head start of the read copies | |
| **Single requests** in the working day, ms | **Typical** | | **Slowest 1%** | | | | |
| Short query | **23** (28, 26) | **3** | **134** (224, 159) | | As in the nightly load; 22 of 24 cores busy over the whole step | 2.3 read rounds, or 7 ms of round trips | Not measured per request |
| Commit | **41** (80, 62) | **9.6** | **130** (3,916, 1,622) | | The same | Means: 6 for terms, 15 for the log's replication, 11 for delivery | Not measured per request |
| Analytic query, geometric mean | 2,685 (2,258, 2,244) | Not counted | Maximum 8,651 (two timeouts at 15,000 in each) | | The same | | |

## How it was counted

| Figure | Method |
|---|---|
| The limit of a load | The larger of two. Disk: the 21 GiB that the first load left, and a twentieth of that for the nightly one, written once at the 1.7 GB/s that `dd` reached. CPU, **estimated**: 0.8 µs per triple on 24 idle cores, or 6.7 and 0.3 s. That is 148 bytes scanned at 1 GB/s, three cache misses for terms, four sorts of 50 ns and twelve merged rows of 10 ns |
| The input | The one generator alone makes 10 million triples in 3.3 s with its start, so this setup cannot show a first load much under 60 s |
| The limit of a query | One round trip, with the snapshot confirmed meanwhile |
| The limit of a commit | Two round trips and two fsyncs of the measured 1.8 ms: the log's majority, then that of the ranges. It assumes a client at the leader, and known terms |
| The end of a phase | Flight Recorder's trace of the last call of that phase on each node |
| Sending; disk | CPU samples in socket calls; those in file calls, plus the cores' I/O wait |
| Waiting; computing | Idle time of the node's cores; the rest, without stolen time. Only waits of 20 ms or more have a recorded cause |

The recording is on during all steps but the peaks. Its cost was not measured.

## At the limits

| Case | Result | What stood in the way |
|---|---|---|
| 2,400 closed-loop query clients | 22,300/s (19,200, 24,900); 90 and 354 ms | All 24 cores were busy: 1.1 ms of CPU time per query |
| 2,400 closed-loop commit clients | 8,800/s (8,000, 10,100); 249 and 582 ms | Only 14 cores were busy. Commits waited 54 ms for the log and 102 for delivery. The leader's two cores are the suspect |
| Queries and commits alone, a minute after the first load | Commits took 40 ms (59, **9,437**) | In the third run, and in one of 0.4.0, the 150 clients built a backlog. The host withheld CPU time in both |
| A slow disk: 309 MB/s in the first run | Staging took 19 s, with 45% of the cores on the disk | The last node had three times the median's work |

## Conclusions

1. **The machines are busy, and the tail is short.** Apart from the nightly merge, it is under a tenth of a phase. So each node needs less to do; spreading or repeating work would gain little here.
   Nodes on one host share their disk and clock speed, so this says nothing about the tail of 48 machines.
2. **The first load is ten times its limit, and four fifths of it are the first phase.** The text index is its largest cost. It yields to a load only once that is in the log, which is after parsing.
   Delaying it would move that work to the first minutes of service, so both sides need measuring.
3. **The nightly load is paced, not slow.** Requests take nearly all cores, so it gets its guarantee and no more. Its phases do not overlap, which halves that rate: 388,000 triples/s, and under the target of 300,000 in the other two runs.
4. **Requests take 4 to 8 times their limit.** A query's read rounds explain 7 of its 23 ms. Waiting for a core probably explains most of the rest.

No speed change was made. The next table should come from 48 machines, where the working day has never run.

## Against 0.4.0

Median (range) of the same runs. One run of 0.4.0 lost 733 s of CPU time to the host, and the others under 40.

| | 0.4.0 | 9108846f |
|---|---|---|
| First load with its commands, s | 144 (131-157) | 151 (128-297) |
| Working day: query p50, ms | 23.9 (23.4-35.3) | 26.1 (23.4-28.2) |
| Commit p50, ms | 44 (44-121) | 62 (41-80) |
| Analytic geometric mean, ms | 2,482 (2,234-3,437) | 2,258 (2,244-2,685) |
| Analytic queries that exceeded 15 s | 0 in each run | **2, 0 and 2** |

The timeouts that were printed are of `potency-by-organism`, in the two runs that lost CPU time. That suggested a regression, but a further series did not confirm it.
It ran `benchmarks/stand_in/run.py` with the same nodes, 100 million triples, and `day --warmup 30 --duration 90` directly after the load, which overloads them at first. Three alternating runs, of which the first of each build lost over 500 s of CPU time:

| | 0.4.0 | 107dfec2 |
|---|---|---|
| Failed requests, with the warm-up. All that were printed are timeouts of analytic queries | 13, 6, 5 | 14, 6, 4 |
| Analytic timeouts after the warm-up | 5, 0, 0 | 6, 0, 0 |
| `potency-by-organism`, p50 in ms | 9,044, 1,737, 2,949 | 6,324, 1,835, 1,532 |
| Analytic geometric mean, ms | 5,979, 1,209, 1,647 | 3,769, 1,277, 1,360 |

So both builds time out when overloaded, on that query among others.

## Mistakes

The first series measured only the first load, because `du` failed on a file that a merge had deleted, which ended the script.
In the second, virtual threads had no name, and the waits of the parse phase were attributed to generated classes. Both are corrected in the script, but were not run again.
