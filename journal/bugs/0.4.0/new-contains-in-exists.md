# Inside `EXISTS`, `bif:contains` gave wrong answers in `MINUS`, `SERVICE` and under `LIMIT`

**Found by** an independent tester of answers (a model), before the release. All were regressions of [earlier](new-contains-misses-matches.md) [fixes](new-contains-refuses-computed-values.md).

**How it showed.**

1. With a computed outer `?t`, `EXISTS { ?t bif:contains "a" MINUS { ?t bif:contains "b" } }` excluded nothing, and a `DELETE` removed the wrong statement.
2. A computed outer `?t` entered a subquery with `LIMIT`, against `docs/search.md`.
3. `EXISTS { SERVICE { ... } }` matched a local string that the endpoint lacks, if the pattern needed substitution.
4. A constant `VALUES ?t` beside a searching subquery got 400 if the outer solution also had `?t`.

**Causes and fixes.**

1. The branch that tests the outer value bound nothing, so the operands shared no variable. It now binds `?t`, like the search that it replaces.
2. The rewrite had its own list of operators that stop a value. It now uses `FreeSearches.acceptsOuterValues`, like the others.
3. `ServiceSubstitution` restricted each group with `VALUES`, which the endpoint tests. [The earlier fix](new-service-bindings-change-search.md) covered only joined bindings.
   In a pattern with a search, a literal now restricts a group through `FILTER(sameTerm(...))`. Before `DISTINCT` or `GROUP BY`, where every solution must bind it, it is looked up among the endpoint's objects.
4. `SearchCandidates` took `?t` for a variable that its subquery hides, although it projects it. A table does not depend on the outer solution at all.

**Alternative.** `OFFSET 0` around each searching group of the `SERVICE` would hide the variables of the left operand from the filters of an `OPTIONAL`.

**Not covered.** The 400 stays if the pattern that computes `?t` has another variable of the outer solution.

**Cost.** In such a `SERVICE`, the endpoint gets a filter where it got a binding, and may read all matches of the search for each outer solution.

**Test.** `ContainsDifferentialTest.searchesInExistsMatchRegexFilters`, three rows of `searchOfComputedValueFindsExpectedStrings`, and the rows of `ServiceSearchTest` with `EXISTS`.
