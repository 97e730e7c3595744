# A subquery inside `EXISTS` made an aggregate a syntax error

**Found by** an independent tester of clients (a model).

**How it showed.** `HAVING(EXISTS { SELECT ... } && COUNT(*) > 0)` and `SUM(IF(EXISTS { SELECT ... }, 1, 0))` got 400.

**Cause.** Jena's parser has one flag for whether aggregates are allowed, which the end of each `SELECT`, `HAVING` and `ORDER BY` clause clears, and one nesting depth of aggregates.

**Fix.** `JenaParser` saves the flag around a subquery, and counts the depth from the start of the innermost one. No cost.

**Tests.** `PitfallsTest.allowsAggregatesAroundASubqueryInExists` failed without the fix. The next test shows that misplaced aggregates are still refused.
