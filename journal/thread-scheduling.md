# Thread scheduling

## Problem

A commit alone took 2.6 ms, but 25 ms at the median beside analytic queries and a load. It passes
through about ten threads on three nodes, and each of them waited for a core behind a thread that
runs for milliseconds at a time. The JVM's thread priorities have no effect on Linux.

## Options

Since Linux 6.12, `sched_setattr` lets any thread choose its time slice, and a waking thread with a
shorter slice preempts the running one. That needs no privilege, unlike a negative nice value.

The first attempt switched policies from outside on three live nodes on 6 shared cores. It was
useless: the same configuration gave a commit p99 of 75 ms and then 171 ms. The comparison below
ran on an idle 32-vCPU AMD EPYC guest: 3 nodes on 12 cores, 10 million triples, 2,500 queries/s, 1,200
commits/s, 3 analytic clients and a load, 30 s of warm-up and 14 s measured, three runs each. In the
first run of the first two rows the host withheld a fifth of the CPU time.

| Configuration | Query p99, ms | Commit p99, ms | Analytic queries |
|---|---|---|---|
| Only load threads at nice 10; a session per node | 132, 16.3, 15.0 | 169, 42.8, 43.5 | 331, 429, 486 |
| Three classes; a session per node | 44.8, 18.1, 13.8 | 80.9, 43.0, 32.4 | 290, 339, 400 |
| Three classes; one session (chosen) | 17.9, 14.2, 13.8 | 34.1, 32.1, 30.5 | 381, 433, 449 |
| The same, with `SCHED_IDLE` for the background | 15.6, 11.4, 11.7 | 31.0, 25.5, 24.3 | 264, 294, 312 |

The classes were then a 0.1 ms slice for protocol threads, 0.7 ms for the carriers of requests, and
`SCHED_BATCH` at nice 10 for query helpers, loads, flushes and compactions.

`SCHED_IDLE` has the best latency, but costs a third of the analytic throughput and leaves flushes
and compactions no share at all of a saturated machine, so that commits would eventually stall behind
a full memtable. `-Dnunatak.idleBackground=true` selects it.

## Slices are not enough

Tracing showed the apply thread off its core for four fifths of the tasks that needed about a
millisecond. Our reading: the scheduler lets a thread run only while it has had no more than its share, and
with a carrier's weight a protocol thread soon has. The collector's threads had the default slice,
and did not preempt anybody during a pause. A nice value cannot go below the initial one without a
privilege, so everything else moved up instead.

Switching policies from outside works if it is done often: every 2 s, in random order, for 160 to 180 s,
with the servers' own histograms attributed to the setting in force. 3 nodes on 6 cores of an 8-vCPU guest, 5
million triples, 1,000 to 1,500 queries/s, about 700 commits/s, 2 analytic clients and a load. Each cell lists
the series; they differ in build, guest and host load, so compare within a position. The queries include the
analytic ones, about 1%.

| Protocol and collector; carriers and compiler; background | Commits over 15 ms, % | Queries over 15 ms, % |
|---|---|---|
| Nice 0; 0; 10, as before | 8.5, -, 1.4, 33 | 3.8, -, 1.4, 10.5 |
| The same with short slices for the collector | 8.4, -, -, - | 4.2, -, -, - |
| That with nice 0; 0; 19 | 8.4, -, -, - | 3.7, -, -, - |
| Nice 0; 5; 15 (chosen) | 3.2, 5.5, 0.8, 22 | 3.0, 3.7, 1.7, 8.9 |
| Nice 0; 5; 19 | -, -, 1.2, - | -, -, 2.0, - |
| Nice 0; 9; 19 | 2.4, -, -, - | 3.4, -, -, - |
| Nice 0; 5; 15 with slices of 1.5, 2 and 3 ms | -, 4.5, -, - | -, 3.3, -, - |
| Nice 0; 0; 10 with slices of 0.1, 0.2 and 0.3 ms | -, 8.3, -, - | -, 3.9, -, - |
| Nice 0; 5; `SCHED_IDLE` | -, 3.4, 0.7, 9.1 | -, 3.0, 1.3, 3.0 |

`SCHED_IDLE` wins again, by most where the cores are fullest, and took 12 and 22% of the background's
CPU time in the second and third series. Using it only while queries are slow is not possible: a thread
cannot leave that policy without a privilege. A fifth series, during which the host withheld much CPU time, showed
little difference between the nice values, and half as many slow requests with `SCHED_IDLE`.

## Background threads keep their cores

In a scheduler trace of the working day, requests and protocol threads mostly waited behind each other, and rarely behind
background threads. Carriers waited 2.8 times as long as they ran, and analytic threads a third. Our reading: a waking thread
moves only to an idle core, so the foreground crowds onto the cores that the background leaves.

Policies were switched every 0.56 s on 3 warm nodes with 6 cores, beside other busy cores, with 1,400 to 1,800 probes per cell.
The first series had 800 queries/s and 400 commits/s, the second three quarters of that and a quieter machine.

| | Background cores | Commit p90; p99, ms | Query p90; p99, ms |
|---|---|---|---|
| Default | 2.03 | 17.8; 35 | 6.8; 23 |
| Background confined to half of the cores | 1.72 | 15.7; 30 | 5.9; 14 |
| That, with the JVM's helpers there and protocol threads on the other half | 2.03 | 18.0; 41 | 5.6; 14 |
| Nice 0; 9; 19 | 2.10 | 16.2; 32 | 8.6; 30 |
| Slices of 0.5 and 1.5 ms | 2.13 | 19.5; 41 | 8.1; 27 |
| `SCHED_IDLE` | 1.43 | 9.0; 16 | 4.1; 9 |
| Second series: default | 3.14 | 5.5; 12.2 | 2.4; 5.7 |
| Long queries may use the whole machine, not half | 3.65 | 5.1; 10.3 | 2.3; 5.9 |
| `SCHED_IDLE` | 2.64 | 4.0; 10.4 | 1.6; 4.3 |
| Both | 3.19 | 4.1; 10.3 | 1.5; 4.2 |

Carriers in `SCHED_BATCH`, and protocol threads confined to the background's cores, made commits slower in a third series.

The last row lowers latency at no cost in background time. With `LimitNICE`, a node could leave `SCHED_IDLE` whenever its background work
starves. We did not build that: the thread that decides would itself stop at a safepoint that waits for a starved thread.

## A lock inside the selector

The JDK's selector holds a lock while it writes the descriptor that wakes it, and takes the same lock
after waking. A woken event loop preempts its waker, and then waits until that thread of lower priority
runs again. In 34 s the HTTP loops of two nodes waited there 1,002 times for over 1 ms, 2.6 s in all and up
to 22 ms, each time with all their connections. The server had asked Vert.x for the native transport,
but its library was not on the class path. With it these waits are gone; query p99 was 34 ms before and 22
ms after, in one run each and with other changes in between.

The node-to-node transport needs NIO ([transport](transport.md)). Its control thread still waits 0.1 s in
the same time.

async-profiler's lock mode also showed minutes of waiting by virtual threads. Flight Recorder showed none,
so those were probably artefacts of threads that resume on another carrier.

## What went wrong

- `cluster start` used to put each node into its own session, so that Ctrl-C in a script would spare
  it. With autogrouping, Linux then divides the CPU between sessions first, and one node's background
  thread competes on equal terms with another node's protocol thread.
- A nice value is inherited and cannot be lowered again. A background thread that wakes a virtual
  thread can make the JDK start a carrier, which would then serve requests at nice 10 for good. So
  carriers, network threads and I/O threads are started in advance, and carriers are kept alive.
- Lowering the priority of the JIT compiler made the first half minute worse (query p50 25.6 ms
  against 15.4 ms in the third 10 s window, one run): slow code uses more CPU than its compilation.
