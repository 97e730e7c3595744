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

The classes are a 0.1 ms slice for protocol threads, 0.7 ms for the carriers of requests, and
`SCHED_BATCH` at nice 10 for query helpers, loads, flushes and compactions.

`SCHED_IDLE` has the best latency, but costs a third of the analytic throughput and leaves flushes
and compactions no share at all of a saturated machine, so that commits would eventually stall behind
a full memtable. To try it, set the policy of `ThreadClass.BACKGROUND` to 5.

## What went wrong

- `cluster start` used to put each node into its own session, so that Ctrl-C in a script would spare
  it. With autogrouping, Linux then divides the CPU between sessions first, and one node's background
  thread competes on equal terms with another node's protocol thread.
- A nice value is inherited and cannot be lowered again. A background thread that wakes a virtual
  thread can make the JDK start a carrier, which would then serve requests at nice 10 for good. So
  carriers, network threads and I/O threads are started in advance, and carriers are kept alive.
- Lowering the priority of the JIT compiler made the first half minute worse (query p50 25.6 ms
  against 15.4 ms in the third 10 s window, one run): slow code uses more CPU than its compilation.
