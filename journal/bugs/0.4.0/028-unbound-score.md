# A search without a limit left its score unbound

**Found by.** An independent tester of public bug reports (a model).

**How it showed.** `text:query` with several words and no limit returned no `?score` if the search was the last operator.

**Cause.** `Projection` deferred the assignment of the score to the result writer, which does not know the weights of the words.

**Fix.** An assignment that reads a weight stays in the engine.

**Cost.** None.

**Test.** `RankedSearchTest.searchWithAlternativesAndNoLimitBindsItsScores`.
