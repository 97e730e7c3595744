# Commit throughput and tail latency

## Problem

Three nodes on 16 cores reached 10,000 to 13,000 commits/s with 150 closed-loop clients, although the
log alone orders 150,000 entries/s. Commit p99 in the working day was 29 ms.

A profile showed no single hot spot. A commit cost 0.8 ms of CPU in all (1.0 to 1.2 ms on slower
guests), and the leader's control thread, which every commit passes, was 80 to 86% busy. A third of
the carriers' time was parking and waking: 4.3 context switches per commit.

## Where a commit's CPU time goes now

Microseconds per commit of 26 triples, summed over 3 nodes, from a profile at 10,000 commits/s on an
8-vCPU EPYC guest that the driver shared. The rooflines are estimates from single-core prototypes with warm
caches: 100,000 trivial HTTP requests, 12M sorted rows, 18M written rows and 1.3M term lookups per second.

| Stage | Measured | Roofline | What the difference is |
|---|---|---|---|
| HTTP event loops | 61 | 10 | One read, write and wakeup per request |
| Waking a carrier | 25 | 0 | The event loop cannot take a page fault in the lexicon |
| Parsing | 16 | 4 | Cold caches |
| Term encoding and lookup | 40 | 6 | A filter and a slot per run, each a cache miss |
| Snapshot and condition, for a quarter of the commits | 32 | 2 | Cardinality estimates take a third |
| Leader: admission | 14 | 2 | Hash windows, range searches |
| Leader: log, delivery, acknowledgement, sockets | 32 | 7 | The log alone, per entry |
| Followers' control threads | 40 | 2 | Sockets, decoding |
| Log writes and fsyncs | 45 | 20 | 1,000 rounds/s at 70 us per voter |
| Apply | 85 | 23 | Memtable merges and filters |
| Flush and compaction | 135 | 39 | Probes for shadowed versions |

The serial stages are the leader's control thread and each apply thread. On the 16 cores they took 37
and 30 us per commit at 18,700 commits/s, which bounds the rate at about 27,000.

## Changes

The first five were pushed together, so their own gains are from profiles of their code, not from
separate runs. Together with the staged search they took 12,100-13,000 commits/s to 15,400-18,700 and
one client's p50 from 2.45 to 1.2-1.3 ms (two runs each). In one more
run of each the host withheld 340 to 440 CPU-seconds, and both gave about 4,000.

| Change | Its own effect |
|---|---|
| [One trip through the log](one-trip-commits.md), and no snapshot for blind writes | One request to the leader and one round instead of two |
| The response is written when the commit completes, without waking the request's thread | With the above, 4.3 to 1.3 context switches of carriers per commit |
| Responses that a network thread produces together share one write | Socket writes for the leader's answers: from 4% of its node's CPU to 1.2% |
| A delivered batch is sorted once and merged into the memtable once | Apply thread: from 60 to 37 us per commit, which includes the waiters that one trip removed |
| Concurrent writers start at most one round per millisecond | At 2,000 commits/s, 3.6 and 3.9 cores without, 3.2 and 3.4 with; p50 3.5 and 4.4 ms against 2.7 and 3.1 |
| Predicted terms are not searched in segments | Lexicon work on the apply thread: from 20% of it to 12% |
| A cache of the most frequent terms | Term lookups: from 24% of the carriers' time to 18-21% |
| Durable positions are computed once per range and pass, and range maps are compared by epoch | Acknowledgement: from 22% of the control thread to 11%, partly through the shared writes |

With all of them, the scheduling changes and the storage work of the same period, three alternating
runs on the 16 cores gave 20,429, 19,213 and 21,451 commits/s, against 11,003, 14,290 and 14,083.
In the earlier runs neither serial stage nor the cores were saturated: 150 clients move through the stages in a few
large batches, so the 7 ms of latency set the rate. Starting a round early once it is large is the
next thing to try.

## Packed quads

Nodes with read copies receive the whole log: 18 MB/s left the leader of 24 machines at 2,000 commits/s. A quad
took 32 bytes, although most repeat the subject and the graph. It is now four varints, with one byte for a repeated ID.
Compressing whole batches was not built: the log's hash and its files are per entry, so each hop would compress again.

## Against release 0.1.0

Three alternating runs on 16 cores of an EPYC guest, with 3 million triples: 0.1.0 (c011a3e), then 16414ea.

| | 0.1.0 | 16414ea |
|---|---|---|
| 3 nodes, 150 closed-loop clients, commits/s | 17,100; 20,900; 21,700 | 19,200; 19,000; 19,800 |
| 600 clients | 20,800; 26,500; 27,900 | 25,500; 25,400; 26,500 |
| 12 cold nodes, `HotSubjects` at 2,000/s beside 4,000 queries/s: p99 of seconds 20 to 40 | 20.1; 14.9; 18.9 s | 9.3; 7.9; 7.9 s |

The peak has not risen. The last row measures the backlog from compiling 12 nodes on those cores: the new build was draining it at about
3,000 commits/s, with under 10 lookups per second. Its queries had 29, 6 and 9 errors with a timeout of 5 s, whose cause was not
recorded; 0.1.0 had none. Warm nodes were not measured.

## What did not work

- Log files that are filled with zeros in advance, in place of 256 KiB at a time. Beside two bulk writers on ext4 without a
  journal, fsyncs of 6 KB had a p99 of 4.7 ms against 4.9 ms, in a scratch program. A file system with a journal may differ.
- A merge sort without branches for the delivered rows took 28% of the apply thread, against 24% with
  branches. Each step waits for ten loads, while a predicted branch mostly needs two.
- Two milliseconds between rounds saved no further CPU (3.15 and 3.2 cores) and raised p50 to 5.0 and
  5.4 ms. The peak rate was the same with no pacing, 1 ms and 2 ms, within that guest's noise.
- Acknowledging before a replica has applied the commit would shorten the loop, but queries at the new
  snapshot would wait instead, and nothing would hold commits back when applying falls behind. Not built.

## Where slow commits waited

Event loop tasks, fsyncs and safepoints above 4 ms were logged and matched against the commits above
15 ms, in a scaled-down working day on 8-vCPU guests. The rates and guests differ between the columns,
so compare the shares.

| Overlapping event | After the one-trip change | Now |
|---|---|---|
| A long task on an apply thread | 351 | 3 |
| A collection pause | 152 | 4 |
| None: waiting for a core | 130 | 0 |
| A log fsync | 33 | 23 |
| The control thread, or another queue | 51 | 5 |
| Commits above 15 ms, of all | 717 of 17,000 | 35 of 18,900 |

The long tasks were a load's term batches: 4,096 terms at 1.15 us each, not the millisecond that the
code assumed. Minting was a seventh of that, and the rest was the search for terms that are not there. A replica now
searches when it receives the batch, on another thread, and remembers per shard from which index it
has to search again. Applying a batch then takes about 1 ms of CPU.

That did not end the long tasks. They used 109 ms of CPU in 620 ms: the thread was preempted and stayed
off its core. [Thread scheduling](thread-scheduling.md) has the cause and the cure.

Pauses of 40 to 140 ms were first blamed on a large young generation. They were system time: that
set-up was just too large for the heap to be touched at start. With it, pauses take 4 to 27 ms.

Commit p99 beside a full-speed load had been reported as 190 to 315 ms. With a warm, pre-touched
cluster the same old build gave 41, 42 and 56 ms, and the new one 32, 38 and 33 ms, with the loader
and the driver on the same 8 cores.

What remains is the log's fsync behind the writes of loads and flushes, on a disk that all three
voters share here. Publishing a load takes 1 to 4 ms of CPU on the apply thread.

## The working day's tail in 0.2.0

On 3 nodes, p99 and the initial load were 20 to 30% worse than in 0.1.0. All figures here are from scaled-down
runs on 6 or 14 cores of a machine whose other cores were busy, so they show shares and not latencies.

| New CPU use | Cores | Change |
|---|---|---|
| The text index, during the merge of the initial load | 1.1 of 6 | While a load is open, a quarter of a core per node |
| The text index, beside a load of 190,000 triples/s | 0.46 of 14 | It built a small segment for each 1,024 new terms, and then again a full one. During a load it builds only full ones |
| The row term loader, at the priority of requests | 0.15 of 6 | A read from a lagging node started it, and it did not recognize a lexicon that is local in replicas. Fixed |
| C2 in seconds 30 to 50 | 1.45 of 6, against 0.69 | None. Its queue emptied after about a minute of traffic |

Three alternating runs before and after these changes, on 6 cores at 150 commits/s, established no gain. The initial load took 16.8, 17.1 and 17.2 s
before and 17.2, 15.0 and 21.5 s after; commit p99 was 17, 15 and 13 ms against 15, 13 and 25. We expected the text index's
CPU time to halve, and it stayed at 0.2 cores. It may still have been indexing the initial load, whose work the first change postpones.

Of 36,000 commits on 14 cores, 759 took over 12 ms from submission to answer. Each is counted in the first row that overlaps it by 2.5 ms:

| Event | Commits |
|---|---|
| A safepoint, which mostly waits for preempted threads | 47 |
| Log fsyncs on two voters | 155 |
| Apply tasks on two nodes | 132 |
| A task on a control thread | 203 |
| None | 222 |

Two remedies were built and removed. They were switched every 0.75 s in one cluster, beside a load of 127,000 triples/s.
A run in which the switches did nothing gave p99 values from 10.9 to 14.8 ms, so no difference here is established.

| While the node serves clients | Commit p97; p99, ms |
|---|---|
| As before | 19.0; 28.8 |
| A load mints 1,024 terms per record in place of 4,096 | 17.2; 26.1 |
| One fsync of a segment at a time per node. In a scratch program this took the p99 of small fsyncs from 5.7 to 3.3 ms | 18.5; 28.4 |
| Both | 18.1; 26.5 |

[Thread scheduling](thread-scheduling.md#background-threads-keep-their-cores) had the only large effect.

At the peak rate the leader's control thread was 72% busy and each apply thread 40%. The largest item on the former, the hash windows of
conflicts and terms, is 13%, so no single change reaches 30,000 commits/s. None was made.
