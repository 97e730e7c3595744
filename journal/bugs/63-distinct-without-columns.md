# Bug 63: `DISTINCT` without a bindable variable gets 500

**Found by** an independent tester of queries (a model).

**Symptom.** After 2,048 rows the query failed with a division by zero.

**Cause.** `DistinctRows` partitioned a set of width 0.

**Fix.** Such a set, which has at most one row, is never partitioned. `DuplicateFilter` and `COUNT(DISTINCT *)` use the same class.

**Cost.** None.

**Test.** `PitfallsTest.distinctWithoutBoundVariablesHasOneRow` failed without the fix.

**Scenario.** `queries-distinct-without-columns` failed on 0.2.0. It passes, with its control.
