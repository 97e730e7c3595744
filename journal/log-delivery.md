# The cost of filtering the log for many nodes

## Problem

A voter decoded each record again for every subscriber, and searched the subscriber's spans for each
of its keys. That ran on the control thread, which also serves Raft and snapshot probes. At 200 nodes
and 2,000 commits/s, it would have taken about half of that thread, and all of it at 500 nodes.

## Options

| Option | Verdict |
|---|---|
| Relays, one per 32 nodes, as in the design | Spreads the cost without lowering it, and adds a hop and a failure mode. Not built for this problem; [relays](relays.md) came later, to reduce messages |
| Route each record once by the range map at its position, into one payload per node | Cheapest, but is right only if the voter's map equals the subscriber's filter. Not built |
| Decode once, and look each key up once in a range map. A subscriber keeps a bit set of the ranges that overlap its spans, and tests exactly only the keys in those (chosen) | Right for any range map, so it needs no agreement between the two sides |

## Measurement

Microseconds per commit of 25 uniformly random triples on one voter that serves a quarter of the
nodes, with 4 ranges per node and order and 3 replicas. Decoding, filtering and encoding only, in a
scratch loop; three alternating passes on the shared development machine.

| Nodes | Before | After |
|---|---|---|
| 12 | 24.0, 23.4, 23.2 | 21.3, 20.9, 20.1 |
| 48 | 48.8, 52.6, 54.2 | 18.4, 19.0, 34.4 |
| 200 | 268, 231, 205 | 36.6, 36.2, 22.9 |
| 500 | 522, 610, 577 | 51.1, 69.6, 69.9 |

The 12-node row ran first and includes compilation. Three changes came with this one and were not
measured by themselves: batches above 64 KiB are filtered off the control thread, progress reports
that arrive together share one acknowledgement pass, and the log and the write-ahead log each sync on
a thread of their own instead of queueing behind a load's lexicon lookups.
