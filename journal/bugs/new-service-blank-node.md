# New bug: A remote blank node gets a new label in each call of a `SERVICE`

**Found by** an independent tester of clients (a model).

**Symptom.** With 40,000 input rows, `COUNT(DISTINCT ?b)` of 7 remote blank nodes was 553.

**Cause.** Labels are scoped to a response, and each block of inputs has its own.

**Fix.** `ServiceCallLog` records the inputs of each response with a blank node that a later step reads. If a pattern had two such
responses, the plan runs again and sends those inputs in one call, on the variables that they all bind. Inputs can differ between runs,
so after the fourth conflict the call has no bindings. `PlanRun` holds back the rows until a run has no conflict.

| Rejected | Why |
|---|---|
| Trust the endpoint's labels | Many number them from `b0` in each response, which would merge different nodes |
| Fetch the whole pattern at the first blank node | A selective query on a large endpoint would exceed the response limit |
| Collect all inputs before the first call | A `SERVICE` under `OPTIONAL` must answer each batch before it gets the next |
| Match overlapping responses by isomorphism | Quadratic transfers, and a search of unbounded time |

**Cost.** A query with `SERVICE` returns its first row after its last call; the rows can spill. With a conflict it runs twice: 6.1 s instead
of 3.0 s for the query above, in single runs on a busy machine. The combined response must fit in 32 MiB.

**Test.** All four cases of `RemoteAccessTest.remoteBlankNodeHasOneLabel` failed without the fix. The expected failure `service_blank_node`
passed, and was removed.

**Regressions.** The [combined call](new-combined-service-call.md) and the [reruns](new-service-rerun-never-ends.md) were changed later.
