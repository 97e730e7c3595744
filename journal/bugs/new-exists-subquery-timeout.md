# New bug: A group with `EXISTS` of a subquery gets no outer rows, and times out

**Found by** an independent tester of this release's fixes (a model). The fix of [bug 26](26-pattern-evaluated-again.md) caused it.

**Cause.** Any `LIMIT`, `SUM` or `AVG` in an `EXISTS` made it a random condition, so its whole group ran alone.

**Fix.** `Repeatability.hasRepeatableExistence` disregards a final `LIMIT`, which cannot change whether there is a solution. It also
disregards the rounding of `SUM` and `AVG`. That is a trade: an `EXISTS` that compares a floating-point sum with a value within its
rounding error may differ between two evaluations, as in 0.2.0. Keeping the first outcome per outer row would be exact, and was not built.

That trade later proved not to exist: inside `EXISTS` too, the grouping runs into a hash table or through `FirstAggregatesStep`. A developer (a model)
gave 300 genes 202 doubles each that cancel, and tested `HAVING(SUM(?d) > 0)` for up to 9,000 outer rows. The sign differed between two plans for 17 of 40 genes.
Yet in 165 queries, on one node and on three with `distributed-queries always`, every gene kept all its rows or none.

**Cost.** A group whose `EXISTS` has `SAMPLE`, `GROUP_CONCAT`, `OFFSET` or an inner `LIMIT` still runs alone.

**Test.** Both cases of `RepeatabilityTest.groupWithExistsOfASubqueryStillReceivesSelectiveRows` failed without the fix.

**Scenario.** `breaker-clients-exists-subquery-timeout` passes, with its control.
