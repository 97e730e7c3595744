# Thirty nights, and a nearly full disk

## What grows

`benchmarks/nights.py 3000000` gives one node 30 nights. Each has a load of 5%, a replacement of a graph with 7,500 blank nodes, 1,000 commits and 2,000 queries, with a retention of 2 s.
The graph grows to 7.5 million triples. Each build ran once, on a saturated machine, and every answer was right.

| Nights | Before: 1 to 5 | 21 to 25 | After: 1 to 5 | 21 to 25 |
|---|---|---|---|---|
| Rewritten rows per added row, mean | 31 | 47 | 16 | 18 |
| Runs per partition | 1.0 to 1.5 | 1.1 to 1.9 | 1.7 to 2.3 | 1.9 to 2.6 |
| Bytes per triple at the end: statements; lexicon | 11.6; 10.1 | 12.0; 11.0 | 11.7; 10.0 | 12.2; 11.0 |
| Live heap at the end, MB | 85 | 108 | 72 | 109 |
| CPU per query, µs | 360 to 851, compiling | 439 to 546 | 480 to 934 | 470 to 569 |

The heap is level from the tenth night. The lexicon steps up once, on the sixth night; we suspect that a merge replaces symbol tables that each fitted one kind of term.

Only compaction grew. A quiet partition was rewritten for an overhead of 1/256, or for one retraction, so each night rewrote most of the store, and the commits did so again.
The threshold is now 1/32, and single retractions wait, unless the whole store is idle. We did not try 1/8: the runs of loads have no filters, so each costs every lookup a seek.
Queries took 7% more CPU on those late nights, which is within this machine's noise, but may be real.

A replacement still mints a label for every blank node, also if it then keeps the stored one. Terms are never deleted, so that is a leak of one term per blank node and night.
A fix was built and not merged, because only its `load` path had been tested. The parser gave blank nodes local IDs from a table of labels, each batch that a session returned to the loader
carried its labels, and the matching session minted only the unmatched ones. An unchanged replacement with 3,000 blank nodes then added no term. Its time was not measured. It needs three precautions:
a part whose table is full must disable the matching, a blank graph name must be minted before the write check, which ignores local IDs, and the matched quads must survive a failure of the minting.

## Bytes per triple

With 250 million triples on 24 machines, a replica took 22.6 bytes per triple: SPO 5.6, POS 3.5, OSP 3.7 and the lexicon 9.8. About a quarter of the lexicon is hash tables, filters and checksums.
As a rough bound, `xz -1` shrinks samples of both kinds of files by a third, and gives up the random access that every lookup needs. We found no cheap large gain, and changed no format.

## Who gets the free space

Replicas take four fifths of a production disk of 23 GiB. By the code, three things could then fill it, which halts the node:

| Problem | Now |
|---|---|
| Copies and row terms each claimed half of the free space. The text index, as large as the replicas, took all but 5% and never shrank | `DerivedSpace` gives all three half of the space that is free without them |
| A lexicon merge wrote up to 2 GiB | At most a quarter of the free space. More files cost each new term more filter probes |
| A load was merged without a check, on all replicas of a range at once | A node refuses segments unless twice their total is free |

A fixed reserve was rejected, because it is either too large for small disks or too small for a load. With a fraction, derived data is never larger than the free space, so a writer always has time to displace it.
Strict priorities would let copies take everything from the text index. The shares of 2:1:1 are a guess.

The first load of the benchmark peaked at about 90 MB for 63 MB of replicas, sampled five times a second, with the logs and sorted runs.
