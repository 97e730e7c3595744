# Bug 26: `UUID`, `RAND`, `SAMPLE` and `LIMIT` are evaluated again per joined row

**Found by** an independent tester of queries, and one of open leads (a model).

**Symptom.** One solution of a group had several UUIDs, and one group several samples, in one result. Updates committed such rows.

**Cause.** `Planner.chooseJoin` passed the outer rows into any pattern if that was cheaper. Only the stage planner had a rule against it.

**Fix.** `Repeatability` states the rule for both planners. Such an operator runs alone into a hash table; only the root of a pattern is
tested, since its inputs pass the same test. Evaluating groupings alone was rejected, because a `GROUP_CONCAT` for one gene would then
aggregate all genes: `FirstAggregatesStep` keeps the first aggregates of each group instead, and a fragment of stages ends before it.
`EXISTS` of such a pattern counts as a random condition, and a `SERVICE` with one gets no bindings. `MIN` and `MAX` became repeatable with
bug 34. Patterns that depend on the outer rows were [fixed later](new-pattern-per-outer-value.md).

**Cost.** A group with a random function is evaluated whole, however selective the rest of the query is. So is `GRAPH ?g { SELECT ... LIMIT
n }`, for all graphs. Planning visits each subpattern once more. Not measured.

**Test.** `RepeatabilityTest`: seven of its eleven cases failed without the fix; the others depend on the plan or on the order of threads.
`RemoteAccessTest.serviceThatIsNotRepeatableIsCalledOnce` failed too.

**Scenario.** `queries-uuid-evaluated-after-join`, `queries-subquery-group-evaluated-twice`, `leads-subpattern-evaluated-per-batch` failed
on 0.2.0. They pass, with their controls.
