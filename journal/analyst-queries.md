# 102 queries of analysts

## Method

`benchmarks/analyst-queries.txt` has model-written queries of kinds that the benchmarks lack: dataset profiles, quality checks,
statistics, time series, text and networks. They were written before any was run, and then used to find gaps, so the
final figures are not those of an unseen workload. At first, on a busy machine with 10 million triples and 6 threads per query,
3 nodes were 3.8 times faster than Virtuoso by the geometric mean.

Twelve cold nodes on that machine, with three times as many runnable threads as cores, were 4.5 times slower than 3 nodes. Their answers were
the same, and one query timed out. After the changes all 102 answers were the same in one pass, two queries exceeded 5 s in the next,
and the mean was 1.3 times faster than Virtuoso's. Twelve nodes were not measured on idle cores.

Three answers differ. Virtuoso returns an ancestor more for a `+` path; all rows for `OPTIONAL` with a filter and `!BOUND`,
unlike for its own `NOT EXISTS` form, which agrees with ours; and the same variance at 10 and 20 million triples.

## Changes

No change was timed alone on an idle machine. "Before" is the range of single runs on that busy machine, and "after" one run
on idle cores with twice the data, so only the large differences mean anything.

| Change | Query | Before, ms | After, ms |
|---|---|---|---|
| DISTINCT is dropped from an aggregate whose keys and argument are all variables | `class-sizes-distinct` | 44-129 | 2.5 |
| A deterministic automaton for regular expressions | `sequence-motif` | 204-290 | 35 |
| | `keyword-alternatives` | 121-285 | 46 |
| MIN, MAX and SAMPLE ignore duplicates, so scans skip runs | `extremes` | 3-7 | 1.3 |
| A comparison with a computed number is decided from IDs | `above-group-mean` | 51-291 | 40 |
| An expression runs once per combination of several inputs | `country-pairs` | 396-461 | Not measured |
| DISTINCT moves below OPTIONAL | `classes-with-labels`, 12 nodes | 51; scanned all labels | 10, on the busy machine |
| Rows for several DISTINCT counts go by their group key, not to the coordinator | `predicate-partitions`, 12 nodes | 14,000; spilled 350 MB | 1,400 and over 5,000, likewise |
| OPTIONAL with `!BOUND` becomes NOT EXISTS | `latest-by-unbound` | 66-130 | 189 |

The last rewrite gained nothing by itself. We had assumed that NOT EXISTS stops at a row's first match, but it stopped only
when all rows of a batch had one. A hash join in such a test now works in rounds. That too did little at first (3.4 to 2.1 million
pairs), because a lookup makes few seeks for many matches and so rarely switched to its hash table. It now switches at once;
a test checks the number of pairs, and on the 12 nodes `latest-by-negation` went from 189-815 to 42 ms.

A library such as RE2/J or dk.brics.automaton was not tried. The automaton reuses the translator's tokens, takes each character
class from `java.util.regex`, and may answer "undecided", so it needs no second implementation of XPath's semantics.

## Still slower than Virtuoso

| Query | ms | Virtuoso | Cause |
|---|---|---|---|
| `completeness`: three OPTIONALs on a class | 39 | 17 | Two hash tables. Virtuoso has an order by predicate and subject; see [PSO](pso-order.md) |
| `asymmetric-links`: an anti-join on two columns | 41 | 21 | A hash table with inexact keys |
| `several-types`: a self-join by subject | 74 | 51 | The same |

Their profiles are led by the dependent cache misses of a probe: bitmap, start of the rank, row. Nothing was tried against those.
Grouping by a computed string looks each distinct value up in the lexicon, which took most of 0.5 s for 200,000 names on 12 nodes.
