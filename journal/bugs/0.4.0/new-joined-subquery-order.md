# Paged aggregates ignored a sorted subquery in a join, an OPTIONAL or a GRAPH

**Found by.** An independent tester of clients (a model). It was a regression of the fix of bug 27 that
[an earlier fix](new-distinct-subquery-order.md) removed only for a subquery that stands alone. It was never released.

**How it showed.** With `ORDER BY` and `LIMIT`, `GROUP_CONCAT` listed a paper's authors alphabetically, although the subquery sorted them by position.

**Cause.** The grouping searched its translated input for a sort, along a list of operators that lacked most joins.

**Attempts.** More cases in that search were rejected without a trial: a join has already removed the sort of its items by then.

**Fix.** A subquery reports its keys to `SubqueryOrder` while it is translated, so the enclosing operators do not matter. `EXISTS`, `MINUS`,
an inner grouping and an outer `ORDER BY` discard them, `DISTINCT` is rewritten to output them, and `UNION` adds the index of the branch.
A join no longer removes the slice without keys that keeps bindings out of a grouping of sorted rows.

**Cost.** Such a grouping sorts all rows of its input, also for a restricted user's `GROUP_CONCAT`. Not measured.
The order of a subquery inside `SERVICE` remains unknown to the grouping.

**Test.** `DeterministicAggregateTest.pagesFollowASortedSubqueryInEveryEnclosingOperator` and
`onlySubqueriesThatSupplyRowsDetermineTheirOrder`; both failed without the fix.
