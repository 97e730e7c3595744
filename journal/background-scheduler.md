# One scheduler for background work

## Problem

Loads, range copies, read copies, exchanges and the leader's large entries each had a throttle, and compaction and the text index a pause factor. Nothing bounded their sum:
on 200 machines, background threads took 198 cores beside 23 for queries. The fixed rates were also too low for an idle node, which repaired at 32 MiB/s.

## Options

| Design | Verdict |
|---|---|
| One queue of tasks, run by priority | Not built. Most of the work is not a local task, but a transfer whose cost lands on two nodes and the network |
| Follow idle CPU time | Not built. On 24 machines, fills raised query p50 from 17 to 25-42 ms while the cores were 55% busy. The network had the queue |
| Strict priorities | Not built. Read copies would stop at the very peak that they relieve, and compaction until writes stall |
| Separate budgets for bytes and CPU | Not built. Both have one signal, so they would move together. A byte counts as 8 ns, from the 0.3 cores that exchanges took at 40 MB/s |
| A token bucket per class, whose rate is a guarantee plus a weighted part of one budget that follows latency | Chosen |

Workers charge a step and wait; the scheduler has no thread and no lock, so the simulation runs it unchanged. A source never holds a request. It tells the receiver how long to wait.

## What we got wrong at first

- **Pressure per 200 ms.** It needs two slow requests in one interval, and a node of 200 has about six requests in one. With every tenth slow it never fired. The budget now follows an average over 128 requests.
- **One burst of 50 ms for all.** A stage sends 5 to 25 MB once, and a load that stalls never made up for it. They now save up 250 ms and 1 s.
- **The guaranteed load rate paid for the merge too,** so 500,000 permitted 417,000 statements/s; a load of 25 million on 24 machines achieved 356,000. The merge is now added.
  The default of 750,000 leaves a fifth of the time of a load at 600,000/s for sealing and publishing.

## Limits

On separate machines commits take over 20 ms even without background work, so the budget stays at its minimum and the guarantees are the rates. They were derived from the earlier throttles
and the targets, and only that of row terms was halved, after a fill took 5 cores of 24 machines. No run has compared latencies with and without the scheduler.

A node sees only the latency of its own clients. One without clients sets no limit, even while it answers the reads of others. The sources of read copies and of row terms are not charged,
nor are flushes or lexicon merges. A source of copies has one background thread, and its limit already delays the [fill](filling-columns.md#201-machines). A lexicon merge is one task of up to 2 GiB, so pacing it needs a writer that can resume.
