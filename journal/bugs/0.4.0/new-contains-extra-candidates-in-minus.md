# A string that the query had excluded removed solutions through a nested `MINUS`

**Found by** an independent tester of queries (a model), before the release. It is the twin of [the same bug in `OPTIONAL`](new-contains-extra-candidates.md).

**How it showed.** `VALUES ?t { 'b' 'c' 'zzz' } MINUS { ?t bif:contains 'zzz' } { { ?t bif:contains 'hen' } UNION { :a :p ?y } MINUS { :a :p ?y . ?t bif:contains 'zzz' } }` had no solution instead of `b` and `c`.
If `ORDER BY` and `LIMIT` excluded `zzz`, the answer was wrong only since [the pruning of copies](new-contains-copies-double.md), and 400 before it.

**Cause.** `SearchCandidates` required an exact copy only for an `OPTIONAL`. An additional string on the right of a `MINUS` also removes a solution that leaves `?t` unbound and shares another variable.
The check also skipped the right operand of a `MINUS`, so it missed an `OPTIONAL` in there.

**Fix.** The check covers both operators, in every input that receives the candidates. That alone would have refused the form with `LIMIT`, which 0.4.0 answered.
So a subquery that sorts on all its variables now counts as reproducible (`SortedSlices`).

**Cost.** Such a search gets 400 after any other `LIMIT`, or a random function, and its exact copies reach the limit of searches sooner. These are the known issues `unrepeatable_search_value` and `dependent_search_copies`.

**Not a bug.** `VALUES ?t { 'b' 'c' 'zzz' } FILTER(?t != 'zzz') { :a a :T OPTIONAL { ?t bif:contains 'zzz' } }` has no solution. The filter applies after the join, and the nested group binds `?t` to `zzz`, as it would to a stored `zzz`.
0.4.0 returned `b` and `c` because its search missed computed strings. `docs/search.md` now gives the rule.

**Test.** Four rows of `ContainsDifferentialTest.searchOfComputedValueFindsExpectedStrings`. One was a refusal in `RankedSearchTest.refusesMalformedSearch`, whose row now sorts on an expression that can tie.

**Since 0.6.0** [a spool](../../search-spool.md) replaces the copies, with their refusals and expected failures.
