# Queries that scanned for a few rows

## Problem

An independent test found nine kinds of query whose work grew with the store although their answer did not, up to 2,000 times that of an equivalent form.
`benchmarks/selective-queries.txt` has both forms of each.

## Design

A rewrite either always pays, or can cost a multiple when a constant elsewhere already selects few rows. The first kind is a `FilterRule`, applied while filters move down.
The second is a `JoinAlternative`: its triple patterns are estimated with the query's own, and the planner takes it if it costs under half. It applies only to a join that no earlier row binds,
which keeps the substitution of `EXISTS` out of its proof.

| Kind | Chosen | Rejected |
|---|---|---|
| A filter on the end of a path | Join the distinct nodes that pass it, which any key range or text search finds | Binding the listed constants: that serves only IRIs and strings, and needs a test that each is a node |
| Constants of `VALUES` or `BIND` in a filter | Add the implied condition, if it is a restriction | Replacing the variable: its scoping and errors would have to be proved |
| `&&` below `\|\|` | The implied disjunction of each variable | |
| A disjunction on several variables | A union whose later branches exclude the earlier ones | Always expanding it doubles the calls of a short query. A test for a constant subject misses that a class is not selective |
| A renamed variable | Copy the known value to the old name first; move filters below the renaming | Merging the two slots, which fails if the old name is also projected |
| The namespace of a subject or predicate | The text index, as for objects | Filtering the distinct predicates first would also serve namespaces of over 16,384 terms, but costs a call per range |
| `BIND(UUID())` before a selective pattern | The existing `KeyedJoin`, by cost | Moving the `BIND` up gives one value per joined row |
| A text filter with a predicate from a path | A predicate counts at least as a mean one, and a lookup by predicate costs its unrestricted rows | |

## Figures

One node, 20 million triples, medians in ms on a busy machine. The column of 0.5.0 is the independent test's, on three cores.

| Query | 0.5.0 | Now | Its rewritten form |
|---|---|---|---|
| `path-start`; `path-end`; `path-text`; `path-optional` | Over 8,000 | 4.6; 3.4; 6.9; 2.6 | 2.3; 2.4; 4.0; 2.4 |
| `bind-equality`; `bind-text`; `values-text` | 107; 107; 103 | 1.6; 8.5; 16 | 1.3; 6.6; 23 |
| `renamed-path`; `renamed-key` | Over 8,000; 88 | 1.6; 1.4 | 1.3; 1.1 |
| `subproperty-text` | 166 | 3.1 | 5.0 |
| `either-end`; `either-pair`; `same-term` | 244; 336; 184 | 1.1; 1.1; 1.2 | 1.0; 4.1; 1.0 |
| `required-optional` | Over 8,000 | 1.1 | 1.0 |
| `unused-optional` | Over 8,000 | 20, with the same plan | 6.5 |
| `predicate-namespace` | 143 | 11 | 8.2 |
| `new-identifier` | 1,331 | 1.1 | 1.1 |
| `exists-expression` | A scan per outer row | 532 | 820 |

## Precise numbers and times

Doubles with 17 digits and times with microseconds are minted, so their IDs have no order, and a range filter decoded every value of its predicate.
A prefix of the value in the ID would also serve `ORDER BY`, but changes minting, the density of IDs and every stored format. So the text index got one token per such term instead, with six digits or the minute.
Like a text search, it serves up to 16,384 matches in the whole lexicon. Documents of 0.5.0 lack the token, and disable the search rather than force a rebuild.

| One node, a million values, ms | Inline values | Minted values |
|---|---|---|
| `?v < 1e-4`, 100 rows | 2 | 14; 647 on 8 nodes of 0.5.0 |
| Five minutes, 127 rows | 61 | 13; 1,267 likewise |

The 61 ms showed that inline times had the margin of dates, three days on each side, and that a constant with microseconds gave no key range. Both are exact now.

## Mistakes

- The first seeds of a path's end reused the slot of its start as scratch. `Distinct` on the unit row passes all live columns on, so the start was bound, and rows were lost. `SelectiveQueryTest` found it.
- The estimate of the subproperty query was not wrong for the text filter, as we assumed. The sample of the path's results lacked the one predicate that mattered, its constant end.

## Still slow

| Case | Cause | Likely remedy |
|---|---|---|
| A self-join before a selective pattern | The bad plan no longer appears at 2 or 20 million triples, but nothing prevents it | Let `KeyedScan` look past lookups, also in stages |
| `MAX`, `ORDER BY` and wide ranges of minted numbers and times | Their IDs have no order | Page through the value tokens, as ranked search does through hits |
| A join in the union of 900,000 graphs | Estimates count each copy of a triple unless it is fully bound, and lookups read all copies | Seek past the copies |
| Instances per class, with inference | Each listed predicate counts as a frequent one, so the closure of all classes seems cheaper | Count the listed predicates themselves |
| A join on `STRSTARTS(?a, ?b)` | A cross product | An interval join on strings |
