# Pages lost rows if `ORDER BY` was in a subquery and `LIMIT` outside it

**Found by** an independent tester of clients (a model). It was a gap in the fix of [bug 27](027-order-dependent-sums.md); 0.4.0 has it too.

**How it showed.** Of 20 pages of `SELECT * { { SELECT ... (SAMPLE(?title) AS ?x) ... ORDER BY ?x ?gene } } LIMIT 1000 OFFSET n` at one snapshot, none had 17 to 28 of the 20,000 genes.

**Cause.** A query counted as paged only if one `SELECT` had both the slice and the order, so `SAMPLE` depended on how the threads divided the rows.

**Fix.** A sliced `SELECT` is paged if any `ORDER BY` sorts the rows that reach it. One below a grouping, or in `MINUS`, `EXISTS` or `SERVICE`, does not.

**Cost.** Such queries now pay for `SAMPLE` and `GROUP_CONCAT` what other paged queries do.

**Test.** `DeterministicAggregateTest.pagesOfASortedSubqueryHaveTheSameSamplesAndConcatenations`, which failed without the fix.
