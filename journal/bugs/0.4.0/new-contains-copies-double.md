# Each `MINUS` that searched a computed value doubled the query

**Found by** an independent tester of answers (a model), before the release. It was a regression of [an earlier fix](new-contains-refuses-computed-values.md).

**How it showed.** A `BIND` followed by six of `MINUS { ?t bif:contains ... }` got 413 for over 64 searches. With 24, that answer took 80 s. 0.4.0 answered both.

**Cause.** `SearchCandidates` copied the whole left operand, with the copies of all earlier searches. The limit was checked only after the last rewrite.

**Fix.** The copy needs only a superset of the computed values. It omits each rewritten `MINUS`, and takes from other rewritten operators only the inputs that compute the variable.
The limit is checked after each copy.

**Still open.** A `BIND` can read what an earlier `OPTIONAL` or join has bound, so its copy includes those with their own copies. Six pairs of a `BIND` and such an operator still get 413, now at once.
Omitting the operators that the `BIND` does not read would not help one that does. Each such search also counts twice, so 33 of them exceed the limit.
The complete fix is an operator that shares one evaluation between parts of a plan, which the engine lacks. Undoing the copies would bring back a 400 or, as in 0.4.0, lose the strings that are not stored.

**Test.** `ContainsDifferentialTest.answersManyConsecutiveSearches`, `consecutiveSearchesMatchRegexFilters` and `refusesNestedCopiesBeforeBuildingThem`. The open part is `tests/known-issues/test_nested_search_copies.py`.
