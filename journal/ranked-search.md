# Ranked search

[The word index](word-index.md) has since added early termination, and replaced the statistics below with a sample.

## Problem

334 of 2,182 public life-science queries filter on text. `CONTAINS` has no word boundaries, accents or ranking, and queries
written for Jena (`text:query`) or Virtuoso (`bif:contains`) were refused.

## A rewrite, not an operator

`TextSearchRewriter` turns a search into a triple pattern, a filter, a `BIND` and a top-k subquery. Snapshots, permissions,
uncommitted changes, read validation and stages then apply with no new code, and the limit follows visibility by construction.
The filter gives its words to [the trigram index](text-index.md) as fragments. The index now also removes accents, which only
adds candidates for `CONTAINS` and `REGEX`.

The price is that every match is scored, and that a word in more than 16,384 strings scans its property. A word index with
impact-ordered postings, such as Lucene's, could stop after the top k. It was **not built or measured** here; the only Lucene figures are
those for trigrams in [the text index](text-index.md). It could supply candidates under the same rewrite.

## Statistics

| Source of document frequencies | Verdict |
|---|---|
| Each node's index | Differs by replica and with its lag |
| The whole lexicon | Counts deleted terms and hidden graphs: a restricted user could read a word's frequency from a score |
| All visible strings of the property | Correct, but a scan for each search |
| **The visible matches** | Chosen. Every node computes the same score, from nothing hidden |

The weight is ln(1 + N / n), since BM25's usual ln(1 + (N - n + 0.5) / (n + 0.5)) is nearly 0 when all N matches have the word.
So the words of a conjunction weigh the same, and only a search with alternatives needs the second pass that counts.
The average length is a constant for the same reasons.

The search string is not lifted into a parameter, because the rewrite depends on it. Each new search is parsed and planned.

## Results

`benchmarks/compare_text_search.py` on the definitions of the Relation Ontology, against Fuseki 5.6.0 with jena-text's default
analyzer; 40 searches of each kind. The differences examined come from words such as `part_of` and `organism's`, which Jena keeps whole.

| Kind | Equal match sets | Jena's top 20 that ours have |
|---|---|---|
| Word | 36 | 91% |
| Prefix, which Jena does not score | 34 | 50% |
| Phrase | 40 | 95% |
| AND | 39 | 93% |
| OR | 36 | 89% |
| NOT | 38 | 94% |

4 million generated triples on 4 cold nodes of a busy machine, top 20, last three requests: a rare word in any property took 10 to 26 ms.
A word in 58,827 of 102,805 titles took 216 to 279 ms. So the target of 20 ms at 20 million literals is out of reach for common words.
