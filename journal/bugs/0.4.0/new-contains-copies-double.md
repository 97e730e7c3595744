# Each `MINUS` that searched a computed value doubled the query

**Found by** an independent tester of answers (a model), before the release. It was a regression of [an earlier fix](new-contains-refuses-computed-values.md).

**How it showed.** A `BIND` followed by six of `MINUS { ?t bif:contains ... }` got 413 for over 64 searches. With 24, that answer took 80 s. 0.4.0 answered both.

**Cause.** `SearchCandidates` copied the whole left operand, with the copies of all earlier searches. The limit was checked only after the last rewrite.

**Fix.** The copy needs only a superset of the computed values. It omits each rewritten `MINUS`, and takes from other rewritten operators only the inputs that compute the variable.
The limit is checked after each copy.

**Second fix.** A `BIND` still copied every earlier `OPTIONAL` and join with their own copies, so six pairs of a `BIND` and such an operator got 413. So did 33 searches, since each counted twice.
`PatternPruner` now removes from the copy what the `BIND` does not read. The limit of 64 applies to the query as written, and one of 256 to the rewritten query.
The first attempt kept unread assignments, whose copies grew with the square of their count and exceeded the memory limit at 64. It also took the hidden variables of an earlier copy for inputs, which gave a 400.

**Cost.** A copy without a join or a filter can read more rows than the original. 64 such searches need up to about 130 MB to plan.

**Still open.** If each `BIND` reads a variable of the previous searching operator, its copy needs that operator, and eight such pairs get 413. The same holds for the [exact copies](new-contains-extra-candidates.md) of searches in an `OPTIONAL`.
The complete fix is an operator that shares one evaluation between parts of a plan, which the engine lacks. Undoing the copies would bring back a 400 or, as in 0.4.0, lose the strings that are not stored.

**Test.** In `ContainsDifferentialTest`: `answersManyConsecutiveSearches`, `copiesDoNotCountTowardTheSearchLimit`, `consecutiveSearchesMatchRegexFilters`, `searchesOfConsecutiveAssignmentsMatchRegexFilters` and
`refusesNestedCopiesBeforeBuildingThem`, whose former query now has an answer. Also `fixed/test_nested_search_copies.py`. The open part is `tests/known-issues/test_dependent_search_copies.py`.

**Since 0.6.0** [a spool](../../search-spool.md) replaces the copies, with their refusals and expected failures.
