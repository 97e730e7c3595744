# Bug 33: `SERVICE` sends a query with another meaning

**Found by** an independent tester of clients (a model).

**Symptom.** Filters changed their scope, list variables vanished and numbers changed their type, with status 200.

**Cause.** The request was built from the algebra by Jena's `OpAsQuery` and serializer, which do not preserve meaning.

**Fix.** The parser copies the tokens of the pattern, with absolute IRIs, and `ServiceSource` sends them inside their own braces, after the
`VALUES` block. `BASE` is sent if the pattern calls `IRI`. The first attempt kept the text in the syntax element of `OpService`; Jena's
compiler drops that when it copies the operator. The text is now a constant filter condition, which survives every rewrite.

**Cost.** None.

**Test.** Ten cases of `RemoteAccessTest.serviceHasTheMeaningOfItsPattern` failed without the fix.

**Scenario.** `clients-service-rewrites-pattern` failed on 0.2.0. It passes, with its control.
