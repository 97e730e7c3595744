# Building the text index

## Problem

After a load, [the word index](word-index.md) competed with the working day for minutes. Of its build time for 10 million generated triples (66 million postings),
42% was in Lucene's inverter, 20% in flushes, 19% in tokenizing and 12% in one merge. The inverter hashes every token, compares its bytes and follows a chain of slices.

## Steps

CPU seconds of the indexing thread for those 2.2 million terms, one run each, on a machine with a load of 100 to 240.

| Step | Seconds | MB |
|---|---|---|
| c262dad3, with G1 | 50.0 | 104.2 |
| A counting sort inverts each batch, and `addIndexes` writes it. Trigrams of strings get a field without frequencies or norms | 33.5 | 100.8 |
| Batches of up to 64 MiB in place of 16, whose segments are not merged; frequent words are hashed once; dense norms. With the server's JVM options | 20.3 | 98.8 |

The parts of a step were not measured apart. Merging was 31% of the second row.

Both versions with the server's JVM options:

| Data | c262dad3 | d8e90466 |
|---|---|---|
| Those terms, alternately | 53.8, 52.9, 43.3 s | 20.7, 18.9, 20.7 s |
| 20 million literals of `generate_literals.py`, one run | 428 s; 724 MB in 14 segments | 128 s; 713 MB in 15 |

The price is memory and segments. A batch is charged 3% of the heap in place of at most 2.3%. An index of 2.7 GB will have about 70 segments in place of 30, and a search visits each; that size was not measured.

## Not built

| Option | Reason |
|---|---|
| Plain integers in place of variable-length ones in the sort | By the profile about 20% faster, but up to 8 bytes of heap per byte of text |
| Sampled trigrams of long words, such as protein sequences | A short fragment may have no sampled trigram, and every sequence is then its candidate |
| A form with only words, for full disks | Returning to the full form needs a rebuild, and so a rule against rebuilding whenever free space changes. A full disk already drops the standbys, which are half of the index |

## Phrases of frequent words

CPU ms of all tasks for the best 40 of those 20 million literals, run on one thread, without HTTP or statements. Geometric means in three alternating runs; all ranks were equal.

| Step | Ten phrases, such as `"of the"` | Seven other searches |
|---|---|---|
| c262dad3 | 28.3, 21.5, 21.7 | 18.7, 15.8, 16.3 |
| The new segments | 21.3, 21.8, 21.8 | 14.2, 14.8, 14.8 |
| A phrase's words are clauses that score 0, not filters, so Lucene tests the score first | 15.7, 16.5, 17.9 | 14.4, 14.9, 15.5 |
| The tasks share their rank floor | 11.1, 12.2, 10.7 | 11.6, 12.3, 11.5 |
| Rejected as noise: an ASCII path in `extractWords`, and reading whole longs from checked blocks | 10.3, 11.2, 11.2 | 11.1, 11.9, 11.6 |

Tasks that run in parallel gain less from the shared floor. `"the of"` still takes 45 ms of CPU time, in place of 90: its words are frequent and its matches rare, so no block is skipped.

## Standbys copy large segments

The index was 15% of a load's CPU time on 48 machines, and the standbys built it again in the minutes after, beside the first queries.

| Design | Verdict |
|---|---|
| The standby copies the primary's whole index | Not built. One index covers all shards of a node, whose standbys are different nodes |
| Build the index only after the load | Not built. Parsing leaves cores idle, and the work would then compete with the queries |
| The primary builds each large segment from the shards of one standby, which adds the files to its own index | Chosen |

A segment names the digests of its shards before and after it, so a standby takes it only if it continues the same terms. The standby indexes any gap before it itself.
Only the last three segments are offered, from memory. A standby that misses one, or whose primary is down, builds its own, as it does for the small segments of commits.
A segment omits the trigrams of its builder's frequent words, so the standby adds those words to its own.
