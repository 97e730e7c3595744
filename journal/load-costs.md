# Where a load's CPU time and bytes go

## Problem

12 billion triples took 528 s on 48 machines, with 8.05 µs of the nodes' CPU time per triple, over half of it unexplained. A second run filled two disks and failed.
The six nodes without ranges explain 12 of the 32% of idle cores, and seven nodes that parsed nothing most of the rest. So the load is bound by CPU time: 300 s allow about 8 µs per triple on the machines, which used 10.8.

## The account

From the threads' CPU time in that run, and profiles of three nodes in a second one. Bytes are those of messages.

| µs per triple | Thread | Mostly |
|---|---|---|
| 1.7 | The network's tunnel, outside the nodes | About 10 ns per byte |
| 1.65 | Searches in the lexicon | 3 µs for each of 0.43 lookups: a filter per run, and three dependent cache misses per hit. It tripled as the lexicon grew |
| 1.0 | Text index, for 60% of the terms | Over half went into segments that the standby did not copy |
| 0.9 | Parsing | Half of it prepared the lexicon's requests |
| 0.8 | Background | Writing and merging lexicon files on three replicas |
| 0.9 | Internal messages; HTTP | TLS and copies |
| 0.5; 0.5; 0.55 | Sorting; pages; merging | |
| 0.5 | Applying terms, and their write-ahead log | |
| 0.2 | Garbage collection | About 2 kB are allocated per triple |
| 0.4 | The generators and the loaders | |

| Bytes per triple between machines | Before | After |
|---|---|---|
| The text, of which about 60% went to other nodes than the loader's | 90 | 10 |
| Lookups of terms | 35 | 18, before the effect of more [templates](template-cutoff.md) |
| Staged terms | 28 | 15 |
| Pages, stored terms and segments | 60 | 60 |

The machines' counter showed 760 bytes, since it counts a tunnelled byte three times, and the loopback too. The text's share is inferred from that. The last column is scaled from six local nodes.

## Changes

| Change | Gain by itself | Rejected |
|---|---|---|
| Loaders compress their parts with Zstandard at level -1 | 9.3 times fewer bytes, for 1.7 + 0.7 ns per byte | Level 1: 11.2 times, for 2.0 + 0.75. Sending a loader's parts only to its own machine, which balances worse and helps no loader elsewhere. Its preference for the endpoint is deleted |
| IRIs in messages omit the prefix that they share with the previous one | Locally, staged terms 26.4 → 15.0 bytes per triple, and lookups 20.3 → 10.6, the latter on a night's data | A general compressor would halve them again, but costs more than a real network saves |
| A batch searches one run at a time, oldest first, and prefetches addresses and blocks | 26 million terms in four files, two alternating runs: a hit 1,590 → 1,010 ns, a miss 380 → 390 | |
| During parsing, the index builds one large shared segment per 15 s | In a local profile, all indexing time was then in shared segments, against 42% at full size | |
| The inverter stores 16-bit numbers, and loads its terms in groups | 4.4 → 3.7 and 3.5 → 3.1 µs per term, in two pairs | |
| Prefetching in the sorter's hash table | 218 and 267 → 249 and 247 ns per triple: noise, so not kept | |
| The leader could return the IDs of a staged batch, which would save the last lookup | Not built | Most batches have terms that another loader minted meanwhile, so the round would stay. And no replica would check those IDs |

## At full size

One run each, on different machines of the same kind.

| 12 billion triples | Before | After (2a98c031) | Target |
|---|---|---|---|
| Seconds, and the end of parsing | 528; 399 | 378; 270 | 300, missed |
| The nodes' CPU µs per triple | 8.05 | 5.99 | 5, missed |
| GB/s by the machines' counters | 17 | 3.5 | |
| The night, seconds | 125 | 77 | 120 |
| Worst query p99 during the night, and after it, ms | 141 to 200; 47 to 66 | 60; about 48 | 1.3 times |
| The same for commits | | 119; about 45 | 1.3 times, missed |

The night's latency also owes much to the transport's window for bulk messages. A commit's delivery to the replicas still doubles meanwhile, probably behind batches of terms.

In µs per triple, the threads now take: lexicon searches 0.97, parsing 0.76, the text index 0.70, background 0.67, merging 0.51, sorting 0.46, pages 0.44, bulk messages 0.39, applying 0.24.
Compilation takes the first 20 s. After that, 31% of the cores are idle during parsing, because every part needs every lexicon shard, and three or four slow machines answered in 54 to 65 ms against a median of 10.
Their searches waited for a core behind parsers of equal priority, and the nodes did not count as slow. With parsers at a nice value of 19 in place of 15, parsing ended at 257; 271; 271 s on the same machines, against 252; 268; 270. **That was no gain, and it is reverted.**

## Replacements at full size

**The target is not measured.** Two attempts with 600 million triples followed the outage step, with 3.3 GB free on the fullest node.

| Attempt | Result | Cause |
|---|---|---|
| Into an empty graph | Merged after 105 s, but the loaders ended at 194 s | Each of 40 loaders requested the net changes of the commit, which reads all its rows: 90 cores meanwhile, on the threads that also read the lexicon. Now only the first loader that replaces a graph does |
| The next release, 1% different | Refused after 110 s, and nothing was loaded | A node had no disk space for the sorted runs of both releases |

Six local nodes on four cores replaced 15 million triples in 53 s.

## With 200 nodes

2 billion triples took 131 s and 13.7 µs each. Two costs grew with the number of nodes, and their fixes were not measured there again.

| Cost | Change |
|---|---|
| The text index took 3.4 µs, since merging small segments cost as much as building them. In a microbenchmark, a term took 9.7 µs with small segments and 5.9 with large ones | 15 s between segments in place of 5 |
| Relays sent 178 MB/s, since every node received the record that skips a discarded batch of terms | The log's filter drops it for the other shards |

## Revert and undo

The replicas now read and sort the changes of a large `revert` or `undo`, as they do for a replacement. Each planted fault was removed again.

| Planted fault | Found by |
|---|---|
| A wrong prefix length in front-coded terms | None of 8 simulation seeds, whose large batches had no IRIs. With them, 6 of 6 |
| A revert omits its adds | `tests/history`: 3 violations, against none |
| An undo on the replicas reads the wrong commit | `tests/history` with the threshold lowered: 76 violations, against none |
| That undo ignores later writes | Not `tests/history`, whose commits are so small that the first read finds the conflict. Now `LargeRevertTest` |

## The full disks

Nodes that counted as slow during their warm-up got no sessions, and so no tasks. Since nodes preferred the spans that they store, the spans of a group without workers were left for the end, when all 280 threads took them at once.
Its disks then limited them, every task became overdue and ran twice, and both results stayed until the seal: 19 GB in place of 11. The first guess, that the samples had misjudged a range, was wrong: those nodes received nothing for the first 40 s.

Now all groups advance at the same pace, one task in 16 may be repeated, and slow nodes parse. Without clients, so do the log's followers and relays.

## The tail of parsing

At 10 billion triples, the last loaders finished 45 s after most. A part mostly waits for the lexicon, so a loader's rate follows its parts in flight, and those followed the number of sessions that happened to share its nodes.
Each loader now keeps to an equal share of all workers, which grows as others finish.

## One billion triples were slower than with 0.5.0

93 against 63 s. The samples of that run show two causes. For the first 16 s no run was sorted, while the compilers used 75 to 100 cores for the warm-up beside the load.
Then 12% of the staged batches were discarded, against 2.5%, and 60% of the cores were idle. With five workers per core, the terms in flight could exceed the 27 million that the leader remembers, and an expired lookup repeats everything.
That fits the 16% more bytes of lookups, but no counter told it from a lagging replica's refusals. The terms in flight are now bounded by half of that window, and nodes log the cause of repetitions. **The comparison was not repeated.**

## Other inputs

CPU µs per triple on one node with four cores, 6 million triples each into the same process, until the text index is complete; one run on a busy machine. The loader adds 0.8, or 1.5 for Turtle.

| Input | 0.5.0 | Now |
|---|---|---|
| One file of N-Triples | 6.1 | 5.1 |
| Opaque IRIs | 6.4 | 5.4 |
| Blank nodes for annotations and activities | 5.1 | 4.2 |
| Turtle in gzip, including the compilation of its parser | 7.2 | 6.8 |

## What remains

| Step | How |
|---|---|
| Slow machines bound the parsing | Give fewer parts to a node whose lexicon searches queue |
| The leader's control loop takes 0.6 to 0.9 cores during parsing, which bounds a larger cluster | Move the work per term off that loop |
| The comparison with Virtuoso | Not repeated |
| Each of three replicas applies, logs, compresses and merges the same terms: 1.3 µs | One writes a shard range's file, and the others import it as a repair does. They need the terms on the heap meanwhile, so that saves at most half |
| 16 bytes per triple; `generate` takes 18.7 | Not attempted. The [known steps](compact-blocks.md#next) add up to about 1.2 bytes, and the lexicon's tables take 2.7 |
| A replacement stages all unchanged SPO rows twice, with their terms | Only the collision check needs them. It could test the changed keys against the replaced graphs instead |
| `PUT`, a restricted user's `revert`, and an `undo` from the archive sort on one node | The second could first resolve its grants to graph IDs, as `undo` does |
