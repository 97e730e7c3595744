# Expression evaluation

## Problem

Filters run on columns of IDs, often millions of rows. Jena's evaluator needs a node and a binding per row,
and so a lexicon lookup per cell, even to compare two inline integers.

## Design

A tree of evaluators with one reusable register each (`Value`). A register holds an ID and derives text or a
Jena value only on demand; the first row that needs text decodes the rest of its column in one lookup. Rare
functions and operand types go to Jena. A fully vectorized tree, one array per node, was not built: it has to
compute both branches of `IF` and `||` or carry a selection per node, and it stores every intermediate string.
Numbers later got column kernels in front of the tree; see [computed-terms.md](computed-terms.md).

## Steps

Nanoseconds per row on batches of 1,024, without lexicon lookups. One thread, best of 15 passes, one run each
on a shared and busy 32-vCPU EPYC guest, where repeated runs differ by up to 2x.

| Step | `?year >= c` | `?iri != c` | `?year * 2 + 1 > c`, 30 values |
|---|---|---|---|
| Tree only | 42 | 46 | 70 |
| A loop for comparisons, with ID thresholds per tag | 11 | 12 | not affected |
| That loop without a branch on the outcome | 2.9 | 4.2 | not affected |
| One evaluation per distinct input | not affected | not affected | 4.8 |

The tree was expected to cost 5 to 10 ns per row and cost 40. The thresholds are the bounds of
`CandidateIntervals`, so doubles and decimals compare as IDs too, and only rows near the constant or with
minted numbers reach the tree. Evaluating once per input is what fixed `NOT IN` over a sorted class column.

Searching strings eight bytes at a time gained little: `CONTAINS` on 75-byte titles went from 55 to 51 ns,
and `CONTAINS(LCASE(..))` from 119 to 84 ns. In a real scan, decoding the term costs more than that.

## Testing strings on the lexicon replicas

Where the lexicon is on other nodes, a filter on 1,024 or more distinct terms is sent with their IDs, and one
byte per term comes back (`LexiconFilters`). The `title-word-trend` query tests 514,000 titles. With 12 nodes on
one 8-core machine and 20 million triples, in alternating runs on newly started nodes, its median in ms was:

| Terms fetched (bd424a2) | Filter sent (73fc6ee) |
|---|---|
| 573, 590, 549 | 465, 340, 309 |

The second commit includes other changes to joins and grouping, so this is not the gain of one change alone.

On 12 nodes, term lookups took about half of the CPU time that interactive queries spent sending reads. The
guess that a copy of the lexicon on every node would therefore be a large gain was wrong: at 5 million triples it
gave 2,300 instead of 2,110 queries/s, for 2.4 times the bytes per node, and was dropped.

## Hash tables of GROUP BY and DISTINCT

A profile of the analytic queries showed 17% of CPU time in grouping, much of it waiting for a bucket and then
for its key. `RowTable.insertRows` loads all buckets of a batch, then all keys, with no branch on loaded data.
A DISTINCT set whose first 16,384 rows were mostly new also stops probing its small shared table. Medians in ms
with 3 nodes on the same machine, for the same two commits and with the same caveat:

| Query | Before | After |
|---|---|---|
| `most-cited-papers` | 31, 71, 36 | 26, 26, 28 |
| `papers-by-country` | 91, 44, 101 | 46, 42, 43 |
| `promiscuity-histogram` | 71, 58, 76 | 58, 55, 60 |

The runs were short and the slow ones include JIT warm-up. Comparing the best runs gives 4 to 17%.

## Where Jena is not the oracle

Differential tests found these departures from the specification in Jena 6.4, and ours follows the specification:
NaN and negative zero in comparisons, `+` on strings, `<=` on equal IRIs, equality of dates in different zones,
and, in its engines, `OPTIONAL { FILTER(..) }` and `^(p/q)` between two variables. The last was first blamed on
repeated variables and hidden by a change to the query generator; a longer run showed the real cause.

## Memory of computed terms

A computed string needs an ID only if an operator compares it, and IDs are held until the query ends. Two
common forms held one for every row for no reason. A computed result column now goes straight to the writer
(`Projection`). A filter on a `BIND` now runs before it (`AssignmentInliner`): on 20 million rows with 1 GB nodes
such a query hit the limit on computed terms after 0.5 s, and now finishes in 1.3 to 1.8 s. Sort keys, group keys
and `GROUP_CONCAT` results counted against that limit until they could spill; see [computed-terms.md](computed-terms.md).

## Long IN lists

`IN` compared each row with each member. Its members are now hashed by ID and by value (`MemberSet`); an error in any
comparison must still surface, and depends on so little that one member of each class stands for all. A second linear
cost was hidden: each parameter reached the expression as a column filled for every row, and was scanned to see whether
it was constant. A column of length 1 now stands for a constant. Chains of `||` are rewritten to `IN` (`EqualityChains`).

`benchmarks/filters.sh`, 20 million triples, 3 nodes on 32 idle cores, median ms of three alternating runs:

| Kind | c011a3e | 27c9f6a |
|---|---|---|
| `NOT IN`, 400 IRIs | 206, 193, 206 | 7.1, 7.6, 6.5 |
| `NOT IN`, 2,000 IRIs | 955, 853, 901 | 24.6, 31.7, 23.4 |
| `IN`, 2,000 numbers, on a computed value | 2,040, 1,691, 1,831 | 56, 65, 55 |
| 200 equalities under `LCASE`, joined by `\|\|` | 768, 703, 748 | 12.8, 15.2, 12.5 |
| `IN`, 2,000 IRIs, as index lookups in both | 33, 25, 30 | 19.5, 26.3, 19.0 |

What remains of 2,000 members is parsing and planning, since a query with more than 512 constants has no reusable shape.
Half of the parser's time was Jena's global cache of expression values, which is now bypassed.
