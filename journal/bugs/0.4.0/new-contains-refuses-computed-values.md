# `bif:contains` refused computed values that 0.4.0 searched (open in part)

**Found by** the author of [the previous fix](new-contains-rewrite-ignores-scopes.md) (a model), before the release.

**How it showed.** A `?t` from `BIND`, `VALUES` or `SERVICE` got 400 if it was searched in `MINUS`, a subquery, another `GRAPH` or a group that also reads it, or if both sides of a join
computed and searched it. 0.4.0 answered these, and rightly if each computed string was also stored.

**Cause.** The only rewrite left `?t` unbound in the searching group and tested it after the join. These operators need the value before that.

**Fix.**

- `SearchCandidates` lets such a search enumerate the computed strings beside the stored ones, from a copy of the computing pattern. A solution without `?t` still meets only stored strings.
  If the pattern is not repeatable, the copy is of its part that assigns `?t`.
- A search in `GRAPH` finds the strings of that graph, as it already did inside `EXISTS`. One under `LIMIT` or `OFFSET` finds stored strings, since the join comes after the limit. Both are plain joins, as in 0.4.0.
- If both sides compute and search, both get the two branches, and only the left one enumerates a string that both search.

**Alternatives.** `MINUS` as `NOT EXISTS` would need no copy, but substitutes the other variables too, which changes filters and `OPTIONAL`. It would not help subqueries.

**Refusals that stay.** The engine has no operator that shares one evaluation between two parts of a plan, so the copy must give the same strings as the original. It need not if the assignment
depends on a random function, a `LIMIT` or the order of rows. Inside `EXISTS`, a subquery does not see the outer solution. If both sides compute and search and one also reads the value,
each side's copy would let the two searches match a string that no solution computes for them. `docs/search.md` lists these, with the function form that answers them.

**Later fix.** A `BIND` also got 400 after a random function or an aggregate that it did not read, and after a subquery with `LIMIT`. [Its copy now omits those](new-contains-copies-double.md), and so reads that subquery without its limit.
The other refusals are open: `tests/known-issues/test_unrepeatable_search_value.py`. `MINUS` as an `OPTIONAL` with a test of the shared variables would need no copy for simple groups. It was not built, because `EXISTS` changes which variables they share.

**Cost.** In the forms that were refused, the searching pattern is planned twice, and the computing pattern runs once more for each search.

**Test.** `ContainsDifferentialTest.searchesThatMustBindTheirVariableMatchRegexFilters` and `searchOfComputedValueFindsExpectedStrings`; `RankedSearchTest.refusesMalformedSearch` has each refusal.

**Since 0.6.0** [a spool](../../search-spool.md) replaces the copies, with their refusals and expected failures.
