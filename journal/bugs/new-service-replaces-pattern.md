# New bug: `EXISTS { SERVICE ... }` in an aggregate or `ORDER BY` replaces the `WHERE` clause

**Found by** an independent tester of clients (a model); 0.2.0 has it too.

**Symptom.** The node evaluated the remote pattern on its own data instead of the query's. An update deleted the wrong statements.

**Cause.** Jena's `transformSkipService` transforms sort keys and aggregates in a nested walk that does enter services. The service's pattern
stays on the visitor's stack, and is popped as the input of the sort or grouping. An existing test missed it, because both patterns gave its sum.

**Fix.** `LocalTransformer` skips services in the nested walk too, and replaces all five calls. A walk into services that then discards
their result was rejected, since `UnsupportedFeatures` must not see them.

**Cost.** None expected.

**Test.** `RemoteAccessTest.serviceInAnAggregateOrSortKeyKeepsTheLocalPattern` failed without the fix.

**Scenario.** `tester-clients-service-exists-replaces-pattern` passes, with its control.
