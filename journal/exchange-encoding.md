# The encoding of exchanged rows

**The changes below are a prototype that is not in the repository.** It was finished too late for a new message format in 0.4.0. Its extra header word per column
also failed `BlockCodecTest.sortedKeysTakeFewBits`, with 17.31 bits against 17.3, and it had no differential or fault test.

## Problem

The traffic of large queries [sets the tail of short ones](stand-in-runs.md#201-machines-second-run). A busy node uses pages of 128 KiB, so with many rows per node its calls also follow its bytes.

We ran 16 nodes in one process, with 40 million triples and no copies. The stage planner assumed 48 nodes, with its fixed costs divided by 300, to get the plans of 12 billion triples.
The queries are those of `large-joins.txt` without `many-paths`. The machine was overloaded, and nothing here has run on separate machines.

Routing, sorting, encoding and decoding took about a third of the query threads' samples. A dump of all blocks showed:

| Finding | Change in the prototype |
|---|---|
| Over a third of the columns were unbound in every row. A stage's live slots include those that later stages bind | An absent column takes one word per block, and is neither buffered nor decoded |
| 20 countries took 18 bits each, because their IDs are far apart | A dictionary per block |
| 5% of the proteins have templated IDs, with about 100 templates per block. They widened the minted IDs from 22 to 39 bits, and took the bits by which blocks are sorted | IDs outside the most frequent prefix are packed separately, with their row indexes |
| Receivers sorted their rows for lookups even if the stage only probed hash tables | They sort only in a stage with a lookup |
| Each row's search for its interval began with an unpredictable branch | A batch takes each step of the search together |

## Results

| Output of all stages in MB, one run each | Before | After |
|---|---|---|
| All 19 queries | 96 | 75 |
| `papers-by-country` (dictionary) | 8.1 | 6.1 |
| `triangle-count` (outliers) | 14.3 | 9.9 |
| `promiscuity-histogram` (outliers) | 11.7 | 9.2 |
| `several-distinct-counts` (both) | 20.0 | 12.5 |
| `journal-self-citations` (neither) | 6.5 | 6.6 |

The loopback device carried 117 MB before and 101 after; it omits rows that stay on their node, and includes remote reads. The calls stayed at about 2,500, since a pair of nodes has one page at this size.

**No gain in CPU time was measured.** Sorting, encoding and decoding 3.4 million of the dumped rows took 35, 29 and 27 ns each before, and 31, 29 and 28 after, in alternating runs, for 27.6 and 21.2 bits.
So the new encodings cost what the absent columns save. Omitting the receivers' sort took them from 4.6% of the samples to about 1%, and hash probes from 4.8 to 5.7%.
The query threads took 8.2 and 9.2 s for all queries before, and 9.8 s after, at different loads of the machine and the last with a profiler. The search was not measured by itself.

## Not built

| Option | Reason |
|---|---|
| Bloom filters from build sides | Only two of the large exchanges precede a selective join, and every sender needs the whole filter. `journal-self-citations` would send 940,000 keys at a byte each to 12 nodes, 11 MB, to save 6.5; `triangle-count` 10 MB to save under 8. Both sides grow with the graph, and the filters also with the nodes |
| A frame for each prefix | A hundred templates per block would need a search per value, and a base each |
| Longer sorted runs | Each doubling saves one bit per row |
| Dividing scans among more replicas | All three already share their keys. The rows of all 16 nodes are only 5 times those of each stage's busiest one, because a kind of subject lies on one or two replica groups. That needs [stripes](exchange-traffic.md#stripes-of-subjects) |

## Answers under faults

A model that had not written the stages tested c262dad3 for three minutes on six to eight processes, with 2 million triples, no copies and `--distributed-queries always`. Nodes were killed, paused, added and
decommissioned, and four large updates changed the answers. All 1,823 answers to 23 queries equalled those of a single node without stages; 905 had named one of five snapshots.
Two requests got 503 for lack of a majority, and the slowest took 11 s.

## Remaining

- `union-of-joins` reports 1.7 MB, but sends 31. Its branches follow another pattern, so they look up their rows remotely, which no report shows.
- `?drug a :Drug` by subject reads the type statements of all of SPO: 6.7 million for 64,000 matches.
- A grouping could send its rows to the SPO owners of its key. With that option, the prototype's `grouped-subquery` output 1.3 MB with 40 calls, against 3.4 MB and 215 at c262dad3 (unscaled costs, one run each).
- With unscaled costs, the coordinator had 3 to 12% of the prototype's query and HTTP samples in the 12 staged shapes of `bench`. Only `busiest-journals` exceeded 10%. Large results and sorts were not measured.
