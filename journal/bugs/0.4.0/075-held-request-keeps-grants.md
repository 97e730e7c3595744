# 75. A request that was held open kept revoked grants

**Found by** an independent tester of permissions (a model), on real processes.

**Symptom.** A `GET` with a chunked body whose last chunk came after `roles remove` returned later commits on seven routes. A held `DELETE /roles` took effect.

**Cause.** Grants were resolved when the headers arrived. Confirming them again was left to each handler, and two did.

**Fix.** Three places that no route can bypass confirm them.

| Where | Against which rules |
|---|---|
| `RequestBody`, at the end of a streamed body | The current ones |
| `Snapshot.authorizeRead`, when a query or an administrative read opens a snapshot | Those at that snapshot, which a node that has applied it reads locally |
| `CommitAttempt`, `AccessService` and `ShapeRuleService`, before each submission | The current ones |

The last two get an `Authorization` from the request's `Deadline`, which already reaches them. `GraphAccess.confirmGrants` and its calls in handlers are deleted. The start of a job and a change of snapshot names, which pass no deadline to the log, confirm explicitly.
Confirming before the first byte of each response was rejected: it takes a second round trip for every restricted query, and fails queries that the manual lets finish.

A first version checked the rules after parsing and outside the withheld part of a predicted query. By the code, a node that lagged would then have refused a query that was sent after a role was narrowed, so the check moved inside.
The loss of `--storage-order` now also counts as a revocation.

**Cost.** One more snapshot round for a restricted request with a streamed body. A query that races with a narrowing of its role can get 403, even if it reads only graphs that remain. Not measured.

**Test.** `RevocationTest.refusesAHeldRequestOnEveryRoute` takes the routes from the running node, so it includes new ones.
