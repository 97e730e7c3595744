# A string that the query had excluded changed a search in an `OPTIONAL`

**Found by** the author of [the pruning of copies](new-contains-copies-double.md) (a model), by reading the code before the release. It was a regression of [an earlier fix](new-contains-refuses-computed-values.md).

**How it showed.** `VALUES ?t { 'b' 'c' 'zzz' } MINUS { ?t bif:contains 'zzz' } { :a a :T OPTIONAL { ?t bif:contains 'zzz' } }` had no solution instead of `b` and `c`.

**Cause.** `SearchCandidates` took any superset of the computed strings for harmless, since a join removes the others. But an additional string that an `OPTIONAL` matches removes the solution without `?t`, which joins with every string.

**Fix.** If the search is the first to bind `?t` and is in an `OPTIONAL` within its group, the copy is of the whole computing pattern.

**Cost.** Such a search gets 400 if any part of that pattern is not repeatable, and eight consecutive ones get 413. Both are known issues.

**Test.** That row of `ContainsDifferentialTest.searchOfComputedValueFindsExpectedStrings`, and two rows of `RankedSearchTest.refusesMalformedSearch`.
