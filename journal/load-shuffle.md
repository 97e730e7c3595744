# Merging a load once

## Problem

On 48 machines, the first 6 billion triples took 228 s to parse, 110 s to stage and 155 s to merge, with half of the cores idle.
Each session merged its own runs and sent them to three replicas, each of which merged the same rows again. A row was written seven times for three copies,
the staged files stayed beside the merged ones, and each phase ended with its slowest machine. 12 billion triples did not fit on disks of 24 GiB.

## Options

| Design | Writes per row | Merges per row | Verdict |
|---|---|---|---|
| Before | 7 | 1 + 3 | |
| Each replica merges a third, and copies the rest | 7 | 1 + 1 | Not built. It saves no space, and a slow replica keeps a fixed share |
| Stage on a majority, merge once, copy the files, and delete the inputs step by step | 6 | 1 + 1 | Not built. It needs a new protocol between replicas, and seals whose inputs are partly gone |
| The runs stay on their nodes. Tasks read a key interval from all of them, and stage final segments | 4 | 1 + 1 | Chosen |

The last design changes nothing that a publication relies on: a replica already kept a staged segment that overlaps no other. Staging and merging become one phase,
any node can take any task, and the temporary space is the runs, 13 bytes per triple without replicas.

Its price is that a lost node costs the whole phase. Keeping the finished tasks would mix the lost session's rows with those that are sent again, which is wrong for a replacement:
two sessions may match blank nodes differently. After three attempts, each session stages its own runs as before. That path stays anyway, for large updates and for an upgrade that is not finalized.

## Decisions

**A session shares an immutable set of runs.** A first draft let the shuffle read the sessions themselves. A report can be stale, so it could have read a session that the loader had given up beside one that was receiving the same parts.

**Shard 0 chooses the result.** Two nodes can host a group at once, and a load's segments must be fixed before any seal. So a result goes to shard 0 only, which repeats the first one that it gets in every report.
That also keeps it through a change of the leader. Receipts of consecutive segments are combined, since 12 billion triples have 70,000 segments.

**Pages, not whole intervals.** The subjects of one interval often come from a single node, so no share per node can be assumed. A task holds two pages of each node, whatever the skew.

**The reader pays for a page.** At first the source waited for its own share of background work. Beside traffic on 48 machines, 33 s of CPU time then took 35 s on 28 nodes, since every task needs a page of the most throttled one.

**An abandoned shuffle is deleted by its successor.** Its segments carry its ID, and each source remembers which shuffles it has completed.

**The wait for a minority is bounded by the time of a copy.** A replica that is left out copies all its ranges of the load, so leaving it out at once would be worse than waiting. It gets 2 s, plus 10 ms per segment, plus the time that the majority took.

## Replacements

One session read the whole old graph, through the network and at its share of the guaranteed rate: 99,000 statements/s on 8 local nodes beside light traffic.

| Design | Verdict |
|---|---|
| Each task reads the old rows of its interval from a replica | Not built. Only GSPO is sorted by graph, so the other orders would scan the whole store |
| Compare in GSPO, and sort only the difference into the other orders | Not built, though it would sort a quarter of the rows. Blank nodes are matched before the comparison, and the collision check reads the unchanged rows in SPO |
| The loader divides the graph among its sessions | Not built. More term IDs would pass through the client, and each session would need the snapshot |
| The session opens workers on the graph's replicas, whose runs join the shuffle | Chosen |

The loader sees one session as before, which is lost if one of its workers is. Tasks omit the unchanged statements in all orders but SPO, and only if the shuffle has the whole load:
otherwise another session's copy of such a statement would get a new version in some orders only. SPO keeps them for the collision check, so its replicas still merge a replacement.

`DROP`, `CLEAR`, `ADD`, `COPY` and `MOVE` use the same workers. The update only records the transfer and its read, and the workers run at its commit, so that its own node can still do the work if one is lost.
A graph counts as large if it lies in three ranges, which needs no read.

## Merging hundreds of runs

At 12 billion triples a node has about 400 runs per order. CPU ns per row of `SegmentReader` on 3 million random rows, the best of five passes on a busy machine:

| Rows in sequence from one run | 1, of 38 runs | 8, of 38 | 1, of 400 | 8, of 400 | 64, of 400 |
|---|---|---|---|---|---|
| The binary heap of queries | 136 | 52 | 285 | 78 | 39 |
| A tree of losers | 71 | 76 | 140 | 125 | 117 |
| The same, with a runner-up after repeated wins. Chosen | 71 | 31 | 136 | 45 | 37 |

## Searching a new term once

A search probes the filter of every run of a shard, and a new term was searched five times: in its lookup, when each of three replicas staged it, and in the lookup of its ID.
Search starts helped only for the shards of the parsing node itself, which are all of them on three nodes and 7% on 42. At 12 billion triples, the threads that search used 43 cores, and the parsers 17.

The first lookup now returns the term count that each shard had before it, and the other four searches begin there. The counts from which the leader predicts IDs would not do:
they are read after the search, and so rely on the leader's own check of the terms in between.
On 9 local nodes with 40 million triples, whose shards have few runs, the searching threads went from 1.44 to 1.21 times the CPU time of the parsers, in one run each.
Parsing took longer in both local pairs, though: 41.8 against 29.0 s, and 29.6 against 23.9 s. The machine was busy, the new build ran first each time, and no mechanism is known. Compare them on separate machines.

## Measurements

Nine nodes of three cores on one machine, 3 ms round trips, 32 million triples from four joined loaders after a first load of 8 million. One run each, while other work kept the machine's load at 70 to 180,
so only the bytes are reliable. Bytes are per triple, on all nodes, until the nodes are idle.

| Build | Seconds | Of which staging and merging | CPU µs per triple, until idle | Bytes written | Peak bytes | Bytes kept |
|---|---|---|---|---|---|---|
| 0.5.0 | 49.7 | 11 | 16.2 | 301 | 112 | 88 |
| The same, one node paused two thirds of the time | 69.7 | 29 | | | | |
| The shuffle and [the pacing](load-pacing.md) | 36.9 | 4.4 | 14.2 | 274 | 103 | 93 |
| The same, one node paused | 32.1 | 3.6 | | | | |
| Also [one text index](text-index-build.md#standbys-copy-large-segments) | 33.5 | 4.5 | 14.0 | 264 | 106 | 93 |

On 48 machines, 1 billion triples took 43 s with the shuffle alone, of which 7 s were the shuffle, at 6.5 µs each. 12 billion took 666 s in one load, at 8.8 µs: 543 s of parsing on 35 nodes, and 100 s of the shuffle.
That was before terms were searched once, and before the larger pipe and the compact runs.

Nodes' CPU µs per triple for other inputs, without the compilers, on three nodes with 3 million triples each, one run each on a busy machine: one plain file 12.0 (0.5.0: 15.3), opaque IRIs 17.7 (14.7), blank subjects 14.2 (11.8),
gzipped Turtle 15.9, and a replacement of 1% 6.3 (11.6). A second run of a slightly earlier build gave 13.8, 21.2 and 11.5 for the first three, so opaque IRIs may have become slower.

## Planted faults

| Fault | Found by |
|---|---|
| Tasks skip their first source | `tests/history` with late shuffle messages: 15 violations in 45 s |
| The sealer publishes after the first seal, and names all nodes | The simulation, in seeds 2, 4, 5 and 7 |
| The sealer waits as it should, but also names the nodes that have not sealed | Not found in 60 seeds. A named replica without a seal copies the load |
| The search starts of a lookup are 50 too high | The simulation, in 23 of 30 seeds |

`tests/history` has no graph that fills a range, so it ran the transfers in a build that took every graph for large: 89 shuffles, and no wrong state.
One `MOVE` got 409 after its client had abandoned three attempts with the same key, which the checker allows only for large updates.

## What remains

| Step | How |
|---|---|
| Encode a load's terms once | Each replica compresses and merges the same terms, about 2 µs per triple together. One could write the lexicon file of a shard range, and the others import it as a repair does |
| Staging during parsing | The phases are sequential. A first shuffle of the runs so far would overlap them, but its segments would overlap those of the second, and so need a merge |
| Less temporary space | The runs, 9 bytes per triple in compact blocks and 12 in plain ones, stay until the shuffle ends, since another attempt needs them, also after a change of the leader. If a shuffle outlasted its group, it could stage one order at a time, SPO last, and delete the runs of each finished order |
| Disks of different sizes | The scatter evens out bytes, not free space. `StatementBalance` would need a weight per node |
| A lexicon replica on a slow host | Staging waits for every replica that is not suspected and has no slow disk |
| `PUT`, the default graph, and graph operations after the first of a request | They still sort on one node |
