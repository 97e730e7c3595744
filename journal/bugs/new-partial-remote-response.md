# New bug: `LOAD` and `SERVICE` take a partial response for the whole

**Found by** an independent tester of clients (a model).

**Symptom.** A 206 or an empty 202 was committed as the document. A result that Virtuoso had cut was joined as if complete.

**Cause.** Every 2xx was accepted, and the headers were not read.

**Fix.** Only 200 and 203 are accepted (see bug 42). `X-SPARQL-MaxRows` fails the call like a response that is too large, so its block of
bindings is halved; `X-SQL-State: S1TAT` fails it. Both were tested with a mock, not with Virtuoso.

**Cost.** A complete result with exactly Virtuoso's row limit fails too.

**Test.** `RemoteAccessTest.serviceFailsForAResultThatIsMarkedAsPartial` and `loadCommitsOnlyTheWholeDocumentThatARedirectNames` failed
without the fix.

**Scenario.** `tester-clients-partial-remote-response` failed on 0.2.0. It passes, with its control.
