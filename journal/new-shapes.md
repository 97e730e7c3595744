# The cost of a new query shape

## Problem

Analysts do not repeat 20 shapes. A new one cost six times the CPU time of a known one, renaming a variable made a new one, and a node's first queries
each waited for statistics. A profile of one node, with every shape new, had 675 us per query against 130:

| Part | us |
|---|---|
| Collector | 145 |
| Parsing, twice; translation | 125; 45 |
| Planning | 116 |
| Execution, HTTP, compiler | 244 |

## Changes

| Change | Why it is safe, and what was rejected |
|---|---|
| The lexer guesses which constants are predicates and classes, so Jena runs once | [Rejected before](request-parsing.md#options), since a wrong guess would be a wrong answer. But the one parse already verifies each marker, and a wrong guess only costs the second. The cache of skeletons is gone |
| Variables are numbered before the lookup, and get their names back in the result | Errors and `explain` use the original text. Sharing the first query's names instead would show one user's names to another |
| A shape's first plan is not cached | Plans outlived the shapes that the cache had refused, and the collector marked them all. Caching shapes only on their second use would double the misses of a working set that fits |
| Each node measures the frequent predicates and classes in the background, and looks up their terms | A catalog in the log or on disk would save 500 calls per node and start, for a new format |
| A query reuses its own counts of zero | They stay unshared, since a load may be about to fill the pattern |

| Measure | Before | After |
|---|---|---|
| Rounds for statistics per query, in the first 600 queries of six restarted nodes | 0.53 | 0.02 |
| Rounds for constants, likewise | 0.59 | 0.31; later 0.37 in both, for minted IRIs |
| Rounds for estimates of `<iri> ?p ?o` with inference over the Relation Ontology, repeated | 209 | 1 or 2, with 55 to 95 calls |

That query read in 79 rounds, one branch of its union after another. It takes 15 since the fetch of all predicates of a term is cached, and also serves the lookups of single predicates.

On one node with 8 cores and 3 million triples, with 16 clients, in three alternating runs on a quiet machine, CPU time per query:

| | 0.5.0 | With these changes and validation by key |
|---|---|---|
| 100,000 shapes | 1,047, 903, 942 us | 714, 675, 671 us |
| 100 shapes | 247, 210, 221 us | 228, 234, 242 us |

**The target of 400 us is missed.** These join trees cost 230 us when known, against 160 for the queries that the target came from, so a new shape adds 445 us where it added 720. The changes were not timed singly.
Planning is now the largest part, then Jena's parser and the translation. A parser and a greedy planner of our own for plain join trees would halve it, for a second grammar.

A later round removed three small costs: the keys of row counts, the search for missed markers, and a regular expression for escapes. On a busy machine, a new shape then took 975 us against 274, and 1,025 against 264 before; that is within the noise.
The profile is flat: planning 22% (of that, the join order 16), parsing 16%, translation 9% and the collector 5%. No single change would reach the target.

On three nodes with 0.5.0's fixed shapes, numbering the variables takes 2% of a query's CPU time and recording its keys 2.5%, in a profile of 2,300 samples. A lookup of the unchanged text first would save the former.
