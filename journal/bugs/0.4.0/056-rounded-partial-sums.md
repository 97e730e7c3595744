# Eager aggregation rounded partial sums

**Found by.** An independent tester of the planner (a model).

**How it showed.** A sum of floats that cancel was 1000.0 without `GROUP BY` and 0.0 with it.

**Cause.** The inner `SUM` of an eager aggregation returned its final, rounded result. Weighted values were multiplied in their own type,
and stages rounded their partial sums too.

**Fix.** `PartialSum` passes an unrounded sum between aggregations: as a plain number if that is exact, and otherwise as an internal
literal. The inner `SUM`, the weighted product and `PartialGroup` all return it.

**Cost.** An inexact partial sum or product is a computed term of about 60 bytes, formatted once and parsed once. The weighted product is
evaluated row by row, also for integers.

**Test.** `DeterministicAggregateTest.floatingPointSumsAreRoundedOnce` and `weightedSumsAreRoundedOnce`.
