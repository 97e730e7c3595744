# Repair speed

## Problem

A destroyed machine of 48 holds 18 GB, which should have three replicas again within 5 minutes, one of which is `repair-delay`. Copies were limited to 32 MiB/s, with terms counted uncompressed.
Statements already travelled as stored blocks. Every term was decoded, hashed, inserted and encoded again, on the thread that applies commits, and the lexicon is over 40% of the bytes.
Between two machines with more data than memory, an earlier build took 593 s for 17.7 GiB without a limit: statements at 48 MiB/s, then the lexicon at 21, with both machines 80% idle. That run was not repeated.

## Terms

| Option | Verdict |
|---|---|
| Compress batches on the wire | Not built. It saves no work on the receiver |
| Send whole files | Not built. A file holds all shards of its node, and each receiver needs a few |
| Send a virtual file with only the needed runs | Chosen. Offsets and checksums within a run are relative, so only the footer is new, and the format is unchanged |

The source keeps no state: a hash of the footer names the extract, and if a merge has replaced it, the copy starts on the new file. The receiver verifies every checksum before it uses the file,
and its next checkpoint makes it durable. The newest terms, files of version 2, damaged files, and shards that an interrupted copy has left inside a run still travel decoded.

`benchmarks/repair.sh 40000000`: one of three local nodes is emptied and copies 810 MiB in a new JVM, without a limit, on 11 cores of a busy machine. The builds ran in turn, three repairs each.

| Terms | MiB/s | CPU of the receiver, s | CPU of both sources, s |
|---|---|---|---|
| Decoded | 95, 93, 79 | 18.9 to 20.8 | 6.9 to 7.8 |
| Extracts | 206, 196, 208 | 9.8 to 10.3 | 2.6 to 3.8 |
| Extracts, lexicon first | 204, 211, 179 | 10.5 to 11.5 | 2.8 to 3.5 |
| The same at a load average of 105 instead of 50 | 126, 111, 136 | 13.3 to 13.6 | 3.4 to 4.8 |

The receiver's apply thread fell from 2.9 to 0.9 s, and its compiler takes about 4 s in both. With half the data the repair took as long, 3.9 s, so the assignment of ranges and the cold JVM now set the time.
We therefore did not add requests in flight: four copies each fetch one chunk while they store two. In 30 seeds of the simulation, nodes imported 1,947 extracts.

## Sources and receivers

A machine's ranges go to the smallest nodes of its zone. Disjoint replica groups leave only two sources, which are also both needed for every commit to those ranges.
More sources would need overlapping groups, at the price of more calls for every query. At the guaranteed 94 MB/s each, two send 18 GB in 96 s; one empty replacement receives it in 192 s. Both are estimates.

When a zone of 24 machines died, every survivor sent and received, at 45 MB/s, and commits fell behind. The guarantee is therefore divided by the number of suspected nodes, up to three,
which leaves about 16 MB/s each way. That was not measured again. The 150 plans of that repair were no oscillation: a node is assigned three ranges ahead, so each finished copy causes a plan.

The lexicon is repaired first, because only one of its copies runs at a time.

## Groups at other sizes

In the model, with three zones and a scattered load, all of these came to rest:

| Nodes | Dedicated voters | Voter sets | Bytes relative to the mean |
|---|---|---|---|
| 24; 48; 201 | 3 | 7; 15; 66, disjoint | 0.96 to 1.06 |
| 200 | 5 | 65, disjoint | 0.98 to 1.05 |
| 25; 47; 49; 50 | 3 | 19; 30; 33; 35 | 0.89 to 1.11 |
| 199; 202 | 5 | 131; 135 | 0.95 to 1.06 |
| 48; 201, after losing one | 3; 5 | 25; 97 | 0.94 to 1.11 |

Leaving one or two nodes empty would make every size disjoint. We did not build that: after a loss it would also empty the two survivors of the group, which triples the copies.
