# Checking histories from outside

## Problem

The simulation runs the protocol code but not HTTP, the query engine, the loader, real threads or
real files. The guarantees need a second check that shares no assumption with the implementation, so
`verify` was written from the promises and the public interface alone.

## Options

| Question | Options | Choice |
|---|---|---|
| How to judge a history | Search for a serial order; replay by the reported timestamps | Replay. Every response names a timestamp, so the check is linear and exact. A wrong timestamp fails the replay or the real-time check |
| Unknown outcomes | Enumerate both outcomes; resolve them | Keyed writes retry until they have an outcome. Unkeyed ones add only their own statements, so the first snapshot that shows one bounds its timestamp |
| State size | One growing set; many short-lived groups | Groups of 54 statements, so a read is five 64-bit masks, and every group brings new terms to race on |
| Partitions | A TCP proxy; a namespace per node; address rules in one namespace | Address rules. They drop packets silently, so TCP retransmission and backoff are real, and nodes stay on loopback addresses and need no credentials. The transport had to bind outgoing connections to its own address |

Only the chosen options were built.

## What went wrong

- The first stall figures showed 5 s and 19 s for pauses. An operation was charged in full to every
  fault that it overlapped, including one that had waited for its own node to restart after the
  previous fault. Stalls now count from the start of the fault.
- The first ten-trial runs began two seconds after the load, on cold JVMs that shared 8 cores. The
  worst non-leader stalls were 213 ms (kill), 816 ms (pause) and 532 ms (partition), and for pauses the
  first four trials fell steadily (816, 444, 289, 190 ms). `--warmup` was added to separate
  compilation from failure handling. Both results are reported.
- On five machines without zones, cutting off two stalled the other three for the whole partition.
  That is as documented: with three replicas, two nodes hold a majority of some range.
- With loads several times the size of the base graph, no key kept one query shape under its size
  limit, and the driver stopped. The limit now rises after repeated rejections.

## What it found

Both faults appeared within a minute with 2 MB ranges and `--repair-delay 2s`, while a 30-minute run
with default range sizes passed. Small ranges matter more than long runs.

- A node stopped answering HTTP for good while it kept leading the log: a deadlock among Jena's class
  initializers. It ended three runs. `verify` now dumps the threads of a cluster that does not recover.
- `check` reported replicas that differed in 2 of 11 short runs: a restarted node showed retracted
  statements after copying a range. No client read caught it, so the final `check` is essential.

## The independent check

`benchmarks/promises/record.py --memory=512m --cores=3 --repair-delay=8s --relay-threshold=6` at 0a5d766e, with 8 nodes and
their clients on 12 cores. The second run has the kinds of fault that the first had not drawn.

| Run | Faults | Commits | Checked answers | Violations |
|---|---|---|---|---|
| 300 s: kills and pauses up to all nodes or a majority, damaged, wiped and restored disks, damaged read copies, a flood | 15 | 73,523 | 259,626 | 0 |
| 200 s with `--max-local-copy-size=6m`: throttled nodes, a killed, paused or flooded leader, wiped disks, damaged read copies | 22 | 65,529 | 176,026 | 0 |
| The first run again at fc427b8, on a busy machine | 21 | 63,531 | 204,403 | 0 |

`nunatak check` passed after each. These runs have no partition, power loss or clock fault, and do not check that a 410 comes only
after the retention period. With 42 loads they would also hardly meet a
[second seal with fewer segments](load-failures.md#a-second-seal-with-fewer-segments), which a review found.
