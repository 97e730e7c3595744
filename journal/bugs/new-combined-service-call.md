# New bug: The combined `SERVICE` call fails, and `SILENT` then drops all remote data

**Found by** an independent tester of the query fixes (a model). A regression of [the fix of blank node labels](new-service-blank-node.md).

**Symptom.** 20,000 inputs exceeded a proxy's request limit, 40,000 the query memory, and 3,000 long rows the response limit.
With `SILENT`, a `DELETE`/`INSERT` emptied its graph. Two inputs with different variables fetched the whole pattern.

**Cause.** The combined call could not be split, kept only the variables of all inputs, and its failure counted as the pattern's.

**Fix.** Inputs with different variables go in a `UNION` of tagged `VALUES` blocks. If the call fails, `CombinedServiceResult` asks the
endpoint which keys share a blank node, and sends only those together. `SILENT` applies to none of these calls.

Blocks had the same mistake: `SILENT` ignored the failure of one among many. A failed block is now repeated without bindings,
status 413 halves it, and a success and a failure of one endpoint together fail the query.

The first fix had also ended streaming: the first of 8 million rows took 22.5 s, against 3.7 s in 0.2.0 (single runs, busy machine).
`RerunnableResult` streams a repeatable query until the first blank node, and subtracts the streamed rows from the last run.

| Rejected | Why |
|---|---|
| Fall back to blocks without asking | A shared blank node would silently count twice again |
| Always fail | Most blank nodes belong to one subject, and 0.2.0 answered those queries rightly |

**Cost.** The key search evaluates the whole remote pattern twice. The query fails explicitly if that search fails, if the inputs that
share nodes exceed one call, or if too many inputs have no common variable. A dead `SILENT` endpoint gets two calls per block.
Streamed rows are kept and can spill. A rerun that lacks a streamed row fails.

**Test.** In `RemoteAccessTest`, the `combinedCall...` and `silentDoesNotIgnore...` cases failed without the fix.
`rerunOmitsStreamedRows` and `rerunFailsIfAStreamedRowHasChanged` cover streaming; they were not run without it.
