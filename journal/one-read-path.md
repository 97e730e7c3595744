# One read path

## Problem

Two designs served short queries where the graph does not fit a node. [Profiles](column-copies.md) copied the columns of frequent shapes, and routed each query to a node with its columns.
The [fetch tree](fetch-tree.md) reads the replicas. Profiles were built for a few repeated shapes on many small machines.

With 10 billion triples and 4,000 shapes they served 3% of the queries, for 3 to 6 cores and 24 to 63 GB. At the peak, they took 37% of the CPU time of restarted nodes.

## Measurement

The rule was set first: profiles stay only if trees are over a quarter slower with both repeated and varied shapes. 200 machines of 4 cores, 2 billion triples, commit 05ad1b1d, one run each.
Milliseconds, as ranges over windows of 10 s.

| Shapes | Trees alone: p50; p99 | With profiles: p50; p99 |
|---|---|---|
| Varied | 14.5 to 16; 61 to 66 | 20 to 26; 85 to 130 |
| Repeated | 15; 56 to 69 | 17; 60 to 78 |

The profiles ran after a restart and were still filling, from 90 to 173 GB, and got 8% and 26% of the queries in the two runs. So this does not show what settled profiles achieve with repeated shapes; it shows that they do not settle in minutes.

## Decision

Profiles, their planner, the routing to them and the copies of single columns and terms are deleted: about 5,500 lines. Commit 802d6513 has both designs, and `--max-local-copy-size 0` selects trees alone there.

- [Whole copies](../docs/read-copies.md) remain where the graph fits. Each node now estimates the graph's size by itself, and fills nothing unless all of it fits.
- `QueryForwarder` remains for nodes without ranges. It retries, but no longer hedges. Its methods have new names, since their messages changed.
- Two nodes of 0.5.0 and two of this version filled no copies until all were upgraded. They gave no wrong answer; one run at a load average of 330 had 43 failed requests of unknown cause, and two later ones none.
- The tests of the deleted classes went with them. `WholeCopyTest` keeps the cases of `ColumnCopyTest` that apply to whole copies.
