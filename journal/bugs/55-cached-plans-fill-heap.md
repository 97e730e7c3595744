# Bug 55: Cached plans and regular expressions filled the heap

**Found by** an independent tester of limits (a model).

**How it showed.** One client, one request at a time, each with another `LIMIT`, ended a node of 1 GiB: after 75 queries with nested paths, or after 190 with a `REGEX` on sequences of 1 MB.

**Cause.** The cache of shapes weighs an entry by its text. Each shape also kept its plans, and for each expression its idle
programs, with their last input, compiled pattern, automaton and members of `IN`.

**Fix.** A program drops its input after each batch, which came with the reservation of long strings. Plans and idle programs are
held by a `CacheEntry`. All entries share 1/32 of the heap, and the oldest are then held only weakly, so a program that is larger
than the limit is not rebuilt for each batch. The two caches of staged plans now weigh their steps, and a plan of more than 1 MiB runs without stages.

One cache of plans for all shapes was the alternative. Its entries would have kept the syntax trees of evicted shapes alive.

**Cost.** A run reads one more volatile field, and each batch sums the sizes of its program's patterns. Eviction is by age, so
a flood of large plans makes frequent shapes plan again. The sizes are estimates.

**Tests.** `PlanRetentionTest` failed before the fix. Both cases of `ExpressionLimitsTest.idleExpressionsRetainABoundedHeap` failed
without their part of it. The second case first passed unfixed, because its pattern never compiled; see [that bug](new-long-pattern-matches-nothing.md).

**Scenarios.** `guards-plan-cache-leak` and `guards-regex-cache-leak` failed on 0.2.0, and pass with their controls.
