# New bug: the planner does not distinguish a `SERVICE` endpoint that is read from one that is bound

**Found by** an independent tester of queries (a model), starting from a random query that [an earlier fix](new-service-endpoint-order.md) left open.

**Symptom.** Two wrong answers with status 200, both also in release 0.2.0.

1. Of two `SERVICE SILENT ?e` that the value of `?e` cannot reach, the second was skipped if no row reached the first. The query must get status 400.
2. `SERVICE SILENT ?e` ran before an earlier group that binds `?e`, if that group bound `?f` for a `SERVICE ?f` of its own. Without `SILENT`, it got a false 400.

**Cause.** `Scope.possible` includes the endpoint of a `SERVICE`, so after the first call the plan took `?e` for possibly bound.
`EndpointOrder` ignored a pattern's own bindings when it tested whether the pattern has its endpoints.

**Fix.** `Scope.getBindableSlots` omits the endpoints that are only read. Plans, `JoinEnumerator` and `EndpointOrder` use it, and it replaces `JoinEnumerator.canBindSlot`.
Removing the endpoint from `possible` was rejected: `OPTIONAL` and `MINUS` select the variables that they pass in by that set.
A group that only sometimes binds its endpoint is still no predecessor if another pattern with a variable endpoint can supply the value.

**Cost.** One more set in each scope, empty without `SERVICE ?e`; not measured. Of about 540 random queries on single nodes, none had a wrong answer before or after.
In the seeds that both runs completed, none newly got status 400, and one that got 400 now has the right answer.

**Open.** From the code, not reproduced: `CorrelatedMinus.addCopy` rewrites a shared endpoint variable into a `BIND`, which counts as binding it.
The first symptom may therefore remain for a `MINUS` inside `EXISTS`. Of 96 such queries on one node, 60 gave the same rows as with a constant endpoint, and the others got 400.

**Test.** In `ServiceEndpointTest`, the 3 cases of `earlierServiceDoesNotBringItsEndpointIntoScope` and the 4 of `callFollowsAGroupThatBindsTheEndpointOfItsOwnService` failed without the fix.

**Compared with 0.2.0.** A tester saw status 400 for five of 2,109 random queries that 0.2.0 answered correctly; those five were not examined. Of 1,008 systematic placements of `SERVICE ?e` on one node,
none now has a wrong answer, and none without `SILENT` is newly refused. With `SILENT`, 165 are. Release 0.2.0 answered 153 of them wrongly. It refused the other 12 without `SILENT`,
and their results do not depend on the call. The refusal therefore stays, and the changelog has its upgrade step.
