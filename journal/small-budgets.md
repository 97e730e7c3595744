# Reads when a node holds an eighth of the graph

## Problem

[Read copies](read-copies.md) remove all rounds if the graph fits a node. At 12 billion triples it does not. The goal
for a node that holds an eighth of the graph, in replicas, copies and caches together, was 4 calls per query, and
2 rounds at the median and 4 at p99, with the client's and the snapshot's. **It was missed**: queries make about 6
calls, and 3 read rounds at the median and up to 6 at p99. Before, they made 10.6 calls and 4 read rounds at the median.

## Method

16 nodes with one replica, which have the fan-out of 48 with three, on one busy machine. 20 million triples take
403 MiB, of which a node stores 25; it got 29 MiB for `cache-size` and `max-local-copy-size` together, so it holds
13%. The figures are from `bench --streams interactive --query-rate 0 --traffic`, one run each. They are counts per
query; the machine was too busy for times. They leave out the lookup of constants, which is 0.4 to 0.5 calls and 0.3
rounds everywhere, and background calls, which are 10 to 15 per second and node. The totals above include the constants.

## Each design alone

The layout is fixed, with 65 runs of adjacent SPO ranges.

| | Cache; copies, MiB | Rows: calls; rounds | Terms: calls; rounds |
|---|---|---|---|
| Before, without copies | 29; 0 | 6.9; 3.2 | 1.65; 0.38 |
| Before | 16; 13 | 5.9; 2.3 | 4.25; 0.83 |
| Compressed terms with rows (ca2bd8f) | 29; 0 | 6.9; 3.2 | 0.42; 0.19, and a minute later 0.20; 0.10 |
| The same, with copies | 16; 13 | 5.1; 2.0 | 1.52; 0.46 |
| Compressed terms, and a row cache (c7ac8b2) of 2 MiB | 28; 0 | 6.4; 3.1 | 0.15; 0.08 |
| The same with 25 MiB, which exceeds the budget | 54; 0 | 4.8; 2.3 | 0.24; 0.12 |
| Compressed terms, and SPO chunks count 7 times their bytes | 16; 13 | 5.7; 2.2 | 0.56; 0.22 |
| The same | 24; 5 | 5.9; 2.4 | 0.34; 0.14 |
| 25 times their bytes | 16; 13 | 5.8; 2.2 | 0.53; 0.20 |
| Compressed terms, and each cell member copies a contiguous eighth of SPO | 16; 13 | 4.7; 2.6 | 1.65; 0.45 |

The first three rows had 40 s of warm-up. The others ran one after another in the same processes, so their copies
were chosen from more samples; with 90 s the fourth row had 5.6 and 2.3 calls.

**Terms.** Small copies made queries worse: a replica attaches terms to its rows and a copy has none, so each saved call
cost over two to the lexicon. The cache of row terms spent about 104 bytes on a term of 78. It now compresses with the
lexicon's symbol tables, and a set-associative layout stores 20 bits of the key, which makes about 40 bytes. It reads
ahead only the predicates that queries read.

**Row cache.** Hits depend on the number of cached keys, so scaling the cache down with the graph understates it. With
500 million triples it has about 70 MiB, and a Zipf distribution over 25 times the keys gives the same ranks about 60%
of the weight. Expect a gain between the two rows. Admitting one reply in 16 was better than one in 2 (6.6 and 0.26
calls). A commit removes the entries that it changes, and a table of recent changes by hash refuses a reply that a commit
has overtaken. The simulation finds a missing removal in 4 of 16 seeds, and an ignored load in 2.

**Planner.** Each pattern of a star counted as a lookup, although the star is one round, and an SPO chunk was not charged
for its terms. b85d73a corrects both. Together they are an estimated factor of 6.5 on this graph.

**Cells do not bound the fan-out here.** An eighth of SPO, POS and the lexicon is 42 MiB, so no share fits. Sharing only
SPO narrows the steps, but displaces the chunks that save whole rounds, and doubles the terms that a node must cache.
It was measured with a weight of 100 on a node's own eighth; bb187b7 has it as a strict priority. It was removed.

## Together

With 22 MiB of cache and 7 MiB of copies, a new load and the balancer on, after three minutes:

| | Rows: calls; rounds | Terms: calls; rounds | Queries with up to 0, 2, 4, 6 read rounds |
|---|---|---|---|
| Before (fixed layout, 16; 13) | 5.9; 2.3 | 4.25; 0.83 | 2%, 24%, 71%, 99.4% |
| b85d73a | 4.7; 2.1 | 1.01; 0.34 | 13%, 40%, 86%, 99.8% |
| Beside 100 commits/s and a load every 10 s | 5.3; 2.2 | 1.88; 0.48 | 9%, 35%, 82%, 99.7% |

That is more calls for terms than the designs had alone, and the cause is not known. The guess was that the cache fills
with the terms of ranges that then move away. A mark and sweep of those (59f7b2d) gave 1.15, 1.14, 0.93 and 1.86 calls in
successive runs, against 1.17 and 1.01 without, and was removed.

On 48 machines with complete copies, reading ahead then took 10 to 37% of a core on each node, because any miss, such as
a commit's new term, allowed a second of it. It is now limited to 64 terms per miss, and stops while copies fill or if the
lexicon is local. The figures above precede that change.

## Where the remaining calls come from

Repeated at 2940379 with the 16 nodes in one process, a fixed layout of 38 SPO runs, and 1,000 to 2,200 queries/s; one run each.

| Cache; copies, MiB | Seconds of traffic | Rows | Terms | Constants |
|---|---|---|---|---|
| 22; 7 | 30, 70, 100 | 4.9, 4.9, 4.8 | 2.39, 0.93, 0.77 | 0.50, 0.42, 0.40 |
| The same, with ten times the weight on the terms of SPO chunks | 70 | 4.7 | 0.74 | 0.45 |
| 29; 0 | 70 | 6.0 | 0.36 | 0.44 |
| 200; 0 | 70 | 6.0 | 0.32 | 0.46 |

The guess was that full caches stop reading ahead. Only 3 to 7 of the 16 were full, and seven times the cache changed nothing. So most
calls for terms are warm-up: reading ahead is proportional to the misses, and slows as they fall. The rest are terms of copied rows. Without any
of them a query would still make five calls. Rows take 7 to 12 in the shapes that look up papers or activities, whose subjects span a third
of the nodes each. We changed nothing.

## What is left

| Idea | Evidence |
|---|---|
| Keep ranges adjacent | Right after a load SPO has 19 runs, and rows take 4.9 calls without copies. Balancing read work made that 65 runs and 6.9 calls |
| Replicas follow chains | Not built. A replica has the next step's keys for a sixteenth of the cold data, and the coordinator has the same hot chunks |
| One-way prefetch | Not built. It shortens rounds but adds calls, which limit the throughput |
| Send each query shape to nodes that copy only its predicates and their terms | Not built. It is the only idea here that could reach one round on cold keys. It needs copies by predicate |

## Twelve nodes on one machine

Default settings, 10 million triples, 192 closed-loop clients, the nodes on 16 cores of a 32-core EPYC virtual machine and the
driver on the others. Each figure is from 5 s, after 24 s of warm-up for 3 nodes and 46 s for 12.

| Queries/s | 3 nodes | 12 nodes | Ratio |
|---|---|---|---|
| c011a3e, one run | 52,000 | 12,700 | 24% |
| b85d73a | 54,900; 57,800; 61,500 | 36,800; 39,000; 39,900 | 67%; 68%; 65% |

The graph fits each node here, so this gain is that of the read copies.
