# The text index

[The word index](word-index.md) has replaced the trigram segments, which 404b015c still has. It keeps the design of prefixes, candidates and digests.

## Problem

One in ten real life-science queries filters on text, and each such filter tested every literal of its pattern:
170 ms and all cores for `?s ?p ?o FILTER(CONTAINS(?o, ..))` at 20 million triples, growing with the store.

## Design

Terms are immutable and a shard is an append-only sequence, so an index of a prefix of each shard is never wrong, only
incomplete. It needs no log record, no snapshot and no hook in the path that applies commits. A search reads the terms
after the prefix; if there are more than 32,768, their IDs are one interval per kind, which the scan then covers. The
index only yields candidates, as key ranges of the ordinary scan, and the ordinary filter still decides.

The query is planned without the index first, and searches only if that plan is expensive. The first idea was to look
at the smallest pattern, as for range filters, but a small OPTIONAL would then have disabled the index.

## Lucene or our own

1.11 million distinct strings with 99 MB of text, from 10 million generated triples. CPU time of one thread on a busy
machine, one run. A search here only lists candidates: of a person's name, and of 30 characters from a title.

| | Build | Size | Name | Phrase |
|---|---|---|---|---|
| Lucene 10.3, trigrams, documents only | 13.5 s | 71 MB | 0.46 ms | 7.5 ms, 2,539 candidates |
| Lucene, with positions | 22.6 s | 207 MB | 0.47 ms | 15.9 ms, 3 candidates |
| **Our own**, 16-bit lists and bitmaps | 1.3 to 2.5 s | 121 MB | 0.09 ms | 1.6 ms, 2,543 candidates |

A node spent 55 s of CPU time on that load, so Lucene would have added 25% before indexing any IRI, against a limit of
20%. It also brings merges and a file format that the lexicon's immutability makes unnecessary. Lucene was not
integrated, so its effect on commits was not measured. Bit-sliced signatures were rejected on paper: a gene symbol has
two or three trigrams, which would leave several percent of all terms as candidates.

## Steps

10 million triples on 3 nodes of a busy machine; one run each, so only large differences count.

| Step | Bytes per triple and replica | Effect |
|---|---|---|
| Strings only | 12.7 | `CONTAINS(STR(?o), ..)` over all predicates still scanned every IRI and number: 82 ms. A phrase of common words had 2,500 candidates, mostly abstracts: 24 ms |
| All minted terms; templates and inline literals decided by their text and alphabet; a gram of seven bytes around each space; word-wise folding | 22.5 | Both 2.6 to 2.8 ms. Larger than the store itself |
| Gaps of one or two bytes instead of 16-bit numbers | 16.4 | The build takes 3.9 s instead of 3.3 s |
| Candidates get IDs only when they are verified; templates are indexed | 16.4 | See below |

## Results

`benchmarks/filters.sh`, 20 million triples, 3 nodes on 32 idle cores, one client, new constants in each request.
Median ms of three alternating runs, with equal checksums of the answers:

| Kind | c011a3e | 27c9f6a |
|---|---|---|
| `CONTAINS`, one predicate | 14.3, 14.3, 14.7 | 3.5, 3.3, 3.8 (the first kind, still compiling) |
| `CONTAINS`, all predicates | 178, 166, 178 | 2.4, 2.2, 2.2 |
| The same with `STR` | 206, 182, 206 | 4.4, 3.6, 3.4 |
| `STRSTARTS` | 13.8, 12.5, 13.2 | 2.7, 1.6, 1.7 |
| `LCASE` equality | 16.5, 13.0, 15.4 | 2.6, 1.6, 1.5 |
| `REGEX` with `i`, and a join | 13.2, 12.1, 13.9 | 2.2, 1.7, 1.4 |
| Phrase of common words | 15.0, 14.2, 16.4 | 3.3, 3.0, 2.3 |
| A common word, which scans | 15.7, 14.3, 15.8 | 23.3, 21.4, 21.2 |
| The same under a LIMIT in a subquery | 1.8, 1.4, 1.6 | 7.7, 8.1, 9.8 |

The last two rows were a loss: giving up was expected to be cheap, but each of up to 64,000 candidates got an ID first.

The same kinds at 100 million triples, one run each. The index takes 1.64 GB per node.

| Commit | First seven kinds, ms | Common word | Under a LIMIT |
|---|---|---|---|
| 27c9f6a | 6.2, 4.8, 13.1, 4.1, 3.0, 3.0, 8.0 | 71.6 | 20.2 |
| b1556bb: IDs only for verified candidates; templates indexed | 5.7, 3.6, 3.0, 2.9, 2.8, 3.3, 8.4 | 59.6 | 5.9 |

So a common word under a LIMIT is still some 4 ms slower than without an index. One thread indexes a node's terms, and
at 2.4 million triples/s it was 3 million terms behind when the load ended.

## Costs elsewhere

b1556bb with `--text-index` off and on, three alternating runs on the same 3 nodes. The latencies are from 10 s with
2,000 queries/s, 2,000 commits/s and a load of 300,000 triples/s.

| | Off | On |
|---|---|---|
| Load of 20 million triples, s | 11.4, 10.3, 10.2 | 10.7, 10.0, 10.4 |
| Query p99, ms | 6.1, 5.0, 5.6 | 6.0, 4.9, 5.3 |
| Commit p50, ms | 2.9, 2.6, 2.8 | 2.8, 2.6, 2.7 |
| Commit p99, ms | 9.5, 8.0, 8.7 | 10.4, 7.8, 10.4 |
| Slowest commit, ms | 19, 22, 28 | 31, 30, 36 |

The slowest commit was slower in each pair, and p99 in two of three; the cause was not examined. These cores had idle
time. The index takes about 7% of a node's CPU time for a load (3.9 of 55 s, from separate runs).

## Surviving a restart

A rebuild at each start took minutes of one background thread at production size. Full segments are now named files. Each holds the
digest of every shard's indexed prefix, computed from the very terms that the builder read, and a fingerprint of its predecessor.

The first search of a shard compares that digest with the lexicon's, and again after any shard was dropped. On a difference the query scans
and the index is rebuilt. Comparing at the start was rejected: the node may still be replaying its log, and shards that have moved away
cannot be compared, so most restarts would discard the index. The files are not fsynced, which would compete with commits; a start reads
them once to verify their checksums instead.

## Not built

- A search looks a few grams up in every segment, of about 2 MB of text, so a small part of its time follows the store.
- Required text inside groups, as in `(kinase|receptor)`, and filters on subjects.
