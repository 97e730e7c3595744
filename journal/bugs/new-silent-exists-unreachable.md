# New bug: `SERVICE SILENT` in `EXISTS` waits for an unreachable endpoint once per value

**Found by** an independent tester of queries (a model).

**Symptom.** With 100 substituted values and an endpoint that drops packets, the query exceeded `timeout=50`.

**Cause.** An ignored failure was not reused for other values, since a value can cause it. Each waited twice for the connect timeout.

**Fix.** `HttpServiceHandler` remembers the URLs to which its query could not connect, and fails later calls at once. The scenario waits for one timeout.

**Cost.** An endpoint that returns during the query is not noticed.

**Test.** `ServiceEndpointTest.silentDoesNotCallAnUnreachableEndpointForEachSubstitutedValue` failed without the fix.
