# The rewrites of `bif:contains` confused variables of different scopes

**Found by** an independent tester of searches (a model), before the release. The [previous fix](new-contains-misses-matches.md) introduced all three.

**How it showed.**

1. `FILTER(?v < xsd:date(...))` dropped all rows if any other scope assigned a result of `bif:contains` to a `?v`. Under `NOT EXISTS`, an update deleted a statement that did not match.
2. `EXISTS { GRAPH :g { ?t bif:contains ... } }` ignored the graph if any other scope assigned a `?t`.
3. A search in a nested group, or before `VALUES` with `UNDEF`, dropped the solutions in which `?t` was unbound.

**Cause.** Both rewrites kept one set of variable names for the whole query. `ContainsNumbers` also cast the other operand to `xsd:double`,
and `ContainsScopes` took a variable that may be bound for one that is. The same sets caused needless refusals.

**Fix.** Both follow a variable only through the operators that pass it on. A compared operand is converted only if it is a boolean at run time.
A search that can meet a computed value stays in its position and gets two branches, of which each solution selects one by `BOUND`.
A search of a nested group that meets only stored values is a plain join again; the parser marks such a group, since the algebra does not show its braces. Inside `EXISTS`, a search in `GRAPH` is not rewritten.

**Alternatives.** A filter only for certainly bound variables would exclude every `BIND`, since its expression can fail. Refusing the rest would break queries that 0.4.0 answered.

**Not covered.** After an `OPTIONAL` or `UNDEF` of the search's own group, the search is still a filter, as [bug 29](029-contains-ignores-graph.md) decided.
Most refusals were [removed later](new-contains-refuses-computed-values.md).

**Cost.** A search of a computed value from another group reads the stored matches, as in 0.4.0. A function call that is compared with a result is evaluated up to three times.

**Test.** `ContainsDifferentialTest` compares 300 seeded queries with their `REGEX` equivalents; both of its tests failed before the fix. New rows of `RankedSearchTest.findsExpectedSubjects`.
