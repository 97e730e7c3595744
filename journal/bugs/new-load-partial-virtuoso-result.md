# New bug: `LOAD` commits a document that Virtuoso marks as partial, and `SERVICE` replaces invalid UTF-8

**Found by** an independent tester of clients (a model), with a mock endpoint.

**Symptom.** A graph kept 3 of 10 statements, and a Latin-1 byte was stored as U+FFFD, both with status 204.

**Cause.** The [earlier fix](new-partial-remote-response.md) read Virtuoso's headers only for `SERVICE`. Jena's JSON reader decodes leniently.

**Fix.** `RemoteClient` checks the headers of every response. A JSON result is decoded strictly before it is parsed.

**Cost.** A JSON response is read twice from its temporary file.

**Test.** `RemoteAccessTest.serviceFailsForAResultThatIsMarkedAsPartial` and `serviceFailsForInvalidUtf8` failed without the fix.

**Scenario.** `tester-clients-load-partial-virtuoso-result` passes, with its control.
