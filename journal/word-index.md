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

