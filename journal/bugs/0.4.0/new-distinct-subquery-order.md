# Paged aggregates ignored the order of a DISTINCT subquery

**Found by.** An independent reviewer of the fixes (a model). It was a regression of the fix of bug 27, and was never released.

**How it showed.** With `ORDER BY` and `LIMIT`, a `GROUP_CONCAT` over `SELECT DISTINCT ?paper ?name { ... } ORDER BY ?index` listed the authors
alphabetically, and `SAMPLE` returned the wrong first author.

**Cause.** If a sort key is not projected, `DISTINCT` is above the sort and drops the key. `TotalOrder.findInheritedKeys` found no keys, so
the aggregates ordered their own values.

**Attempts.** Relying on the order in which `DISTINCT` emits its rows was rejected without a trial: an `OPTIONAL` above it need not keep it.

**Fix.** Below such an aggregate, `SortedDistinct` replaces the `DISTINCT` with a grouping that also outputs the keys of each row's first
occurrence. The same code runs for a restricted user's `GROUP_CONCAT`.

**Cost.** Two more sorts of the distinct rows, in those queries only. Not measured.

**Test.** `DeterministicAggregateTest.pagesFollowTheUnprojectedKeysOfADistinctSubquery` and
`distinctRowsSortByTheirFirstOccurrenceWithUnboundKeys`; both failed without the fix.
