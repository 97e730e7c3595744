# New bug: `SERVICE ?e` runs before the patterns that select its endpoint

**Found by** an independent tester of queries (a model).

**Symptom.** `OPTIONAL { ?drug :endpoint ?e } VALUES ?e {...} SERVICE SILENT ?e {...}` returned rows without their remote values, with status 200.
`?source :endpoint ?e; :covers ?other . SERVICE ?e {...}` failed for a retired endpoint that the second pattern excludes. Release 0.2.0 has both.

**Cause.** The planner allowed the call as soon as any pattern could have bound `?e`. Join flattening also moved `OPTIONAL` and `FILTER` above the call.

**Fix.** `EndpointOrder` names the patterns that precede the call: the earlier ones that shared variables connect to `?e` and, unless one of those always binds it,
every other pattern without a variable endpoint that can. Conditions that are ready come first too. No operator moves across a join with such a `SERVICE`.
Waiting for all earlier patterns was rejected, because it would delay a selective call after a plain `VALUES ?e`.

**Cost.** Fewer plans for these queries. Of about 1,200 random ones, none had a wrong answer before or after. Those with status 400 rose from 98 to 101.
The three have a `SERVICE` whose endpoint is out of scope; presumably no row reached it in the old order.

**Left open, and [fixed later](new-service-endpoint-scope.md).** In the tester's random queries, one `MINUS { { SERVICE SILENT ?e {...} } UNION {...} FILTER EXISTS { SERVICE SILENT ?e {...} } ... }` with an outer `?e` lost a row instead of
getting 400. From the code: the scope of a `SERVICE` includes its endpoint, so if no row reaches the first call, the second takes `?e` for merely unbound.
On single nodes, that seed shows no difference with or without this fix.

**Test.** The 3 cases of `ServiceEndpointTest.callFollowsEveryPatternThatCanBindItsEndpoint` failed without the fix, and 9 of `callsOnlyTheEndpointsThatTheQuerySelects`.
The first data set of the former gave a harmless plan, and was replaced by one like the tester's.
