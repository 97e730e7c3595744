# Floating-point sums depended on the thread schedule

**Found by.** An independent tester of the planner (a model).

**How it showed.** At one snapshot, pages sorted by a `SUM` of doubles lost and repeated groups, and a join of the sums with their maximum
was empty in 7 of 30 runs. Pages sorted by a `SAMPLE` lost rows too.

**Cause.** `SumAccumulator` rounded after each addition, and threads divide a scan by timing. `SAMPLE` and `GROUP_CONCAT` took the rows in
their order of arrival.

**Attempts.** Compensated summation was rejected without a trial: it is more accurate, but still depends on the order.

**Fix.** `DoubleSums` keeps each sum exactly, in two doubles (TwoSum) and a `BigInteger` for the bits beyond them. Infinities and NaN are
flags. The result is rounded once. This replaces the `BigDecimal` per value that restricted users had. Below `ORDER BY` with `LIMIT` or
`OFFSET`, a single `SAMPLE` or `GROUP_CONCAT` orders its values. Several of them, or one over a sorted subquery, get sorted input instead,
because queries rely on two samples coming from one row and on two concatenations being aligned.

**Cost.** Twelve floating-point operations for each value instead of one, and 8 more bytes for each group. A value that does not fit 106
bits beside the sum costs a `BigInteger` addition. Paged queries with `SAMPLE` or `GROUP_CONCAT` compare terms or sort their input.

Milliseconds for a million rows on one node with four cores of a busy machine. Each figure is the median of nine runs; the releases
alternated twice. Grouped queries have 1,000 groups, `ORDER BY` and `LIMIT 10`.

| Query | 0.4.0 | With the fix |
|---|---|---|
| `SUM` of doubles | 11, 7 | 9, 7 |
| The same, grouped | 62, 50 | 50, 57 |
| Grouped, with exponents from -1 to -199 | 116, 79 | 149, 160 |
| One `SAMPLE` of strings | 38, 39 | 260, 250 |
| Two `SAMPLE`s | 40, 39 | 470, 460 |
| `GROUP_CONCAT` | 471, 447 | 1,084, 1,058 |

**Test.** `DeterministicAggregateTest`; all seven cases failed without the fix.
