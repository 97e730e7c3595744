# The word index

## Problem

[Ranked search](ranked-search.md) scored every match: 216 to 279 ms for a word in 58,827 titles, against a target of 20 ms at 20 million literals.
The [trigram index](text-index.md) took 19.9 bytes per generated triple on every replica, about as much as the store.

## Design

One Lucene index per node replaces the trigram index. It still covers a prefix of each lexicon shard, so it knows neither statements nor snapshots, and only supplies
candidates to the ordinary plan. For a top k, `RankedSearchPlanner` fetches pages of the best strings, each 16 times larger, and looks them up in the visible statements until k remain.
A page takes two rounds on any number of nodes. `RankedSearchTest` compares the answers with those of a scan.

| Question | Choice | Rejected |
|---|---|---|
| Ties: a million labels can share the best score | By 16 bits of the term's hash, by which segments are sorted. Its high bits are the shard, so a shard is a range of documents | By text, as before: every tie must be read. By ID: depends on the order of loads and on hidden graphs |
| Weights, formerly from all visible matches | The hash of the 16th visible string with a word estimates their number. The index finds those first, and a scan finds the same ones | Lucene's frequencies count hidden and deleted strings, and change under a named snapshot |
| Phrases | A 12-bit token for each pair of words bounds the frequency, so blocks are skipped; the text confirms the competitive hits. `CONTAINS` uses the same tokens | Positions, on paper only: about half the size, but decoded for every string that has all the words |
| Substrings | Trigrams only for rare words. Frequent words are in a list of at most 1 MB, which a search scans | An automaton over the whole dictionary, on paper only: an unanchored pattern visits every identifier |
| Equal scores from index and scan | Weights in eighths and saturations in 1,024ths, so every sum is exact in a float | A tolerance, which would again require all ties |
| Damage | A checksum for each 124 bytes, under Lucene. It takes 15 to 30% of a search | Lucene's own, which a search never verifies |
| Replicas | A primary for each range, and a standby while the disk has space | All three; see below |

## Size and build time

10 million generated triples, with 2.2 million minted terms, on one node of a busy machine. One run each.

| Index | Bytes per triple | With three replicas, per replica | CPU seconds |
|---|---|---|---|
| Trigrams (404b015c) | 19.9 | 19.9 | 3.7 |
| Lucene | 13.8 | 13.8 | 44 |
| IRIs without pair tokens, and with a quarter of their hexadecimal trigrams | 10.8 | 10.8 | 36 |
| A primary and a standby (computed) | 10.8 | 7.2 | 24 per replica |
| Only the primary, during a load or on a full disk (computed) | 10.8 | 3.6 | 12 per replica |

The guess was 3 to 4 bytes for one copy. The words of strings take only 1.1 and their pairs 1.6. Protein sequences and UUIDs have no frequent words, and
their trigrams take 4.4. Hence the choice of fewer copies. Lucene also inverts ten times slower than the former counting sort; most of that is cache misses in its hash table, and merges.

A node with 750 million of 36 billion stored triples needs 2.7 GB for its primary shards. With 4 GiB free it gets 0.5 to 2 GiB, and then covers only the oldest terms.

## Results

`benchmarks/generate_literals.py` cut 20 million literals from Debian's `dict-gcide`; `compare_text_search.py` drew 40 searches of each kind from them.
One node against jena-text 5.6.0 (`ServeJenaText.java`), alternately on the same 11 cores of a busy machine, over HTTP. Top 20, in ms, as the range of four runs:
two seeds on labels and on comments. The second seed was run after the last change.

| Kind | Median | p90 | Jena's median | Jena's p90 | Jena's top 20 that ours have |
|---|---|---|---|---|---|
| Word | 7.5 to 8.9 | 10 to 15 | 24 to 38 | 30 to 51 | 51 to 89% |
| Prefix | 5.9 to 7.4 | 7 to 10 | 20 to 24 | 26 to 30 | Under 1%: all matches tie |
| Phrase | 6.5 to 8.9 | 11 to 24 | 25 to 30 | 30 to 39 | 51 to 87% |
| AND | 5.1 to 6.3 | 13 to 34 | 23 to 27 | 38 to 50 | 71 to 85% |
| OR | 9.0 to 12.8 | 13 to 27 | 25 to 32 | 39 to 43 | 64 to 81% |
| NOT | 8.4 to 11.7 | 13 to 153 | 28 to 35 | 36 to 100 | 55 to 72% |

Of 279 match sets under 1,000 rows, 276 were equal; the other three were not examined. The index has 722 MB and took about 280 CPU seconds. Jena's, which also stores the literals, has 2.4 GB.
A search here uses up to nine threads, and Jena's one.

The slow NOT searches are on comments, where short labels with the word outrank every comment. An index of terms cannot know that.

| Step | Median ms, on comments |
|---|---|
| One thread, and blocks of 256 bytes | Word 17, OR 20 |
| One task for each 2 million documents, and blocks of 124 bytes; not measured apart | Word 8 to 9, OR 9 to 13 |
| Prefixes ranked by length | 83, with a p90 of 718: no block can be skipped, and all labels come first |
| A constant score for prefixes | 6 |

Other checks, on generated triples:

| Check | Result |
|---|---|
| `TimeFilters.java` at 10 million, both versions at once | The seven indexed kinds took 2.1 to 5.0 ms with trigrams, and now 2.9 to 6.2. `CONTAINS` of `com` and `REGEX` of `^Co` and `^Com` on labels took 33 to 38 ms, and now 34 to 41. Equal answers |
| Load of 10 million on 3 nodes, alternately | 14.7, 12.9 and 11.4 s without the index; 14.9, 12.6 and 13.7 s with it. The index is far behind when the load ends |
| Its size there, with standbys | 7.4 bytes per triple and replica |
| Titles with `protein`, `protein glioma` and `NF-κB` there, after only 180 searches | 18 to 30 ms. With a node paused, 171 ms once and then as before. With a node's index overwritten, 649 ms once and then up to 55. Equal answers |
| The same at 4 million on 24 nodes in one process | 31 to 53 ms. The first search, cold and while all nodes were indexing, took 19 s; the cause was not examined |

## Not built

- A smaller form for full disks, with only the words of strings: about 1.7 bytes per triple for one copy, so 0.4 GB on the node above.
- Knowledge of properties in the index, and top k for `bif:contains`.
- Indexing on several threads, or of new terms during a long merge.
