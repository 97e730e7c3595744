# Bug 42: `LOAD` follows a redirect to the wrong document

**Found by** an independent tester of clients (a model).

**Symptom.** `Location: ?format=ttl` led to the parent directory. A 206 or an empty 202 was committed as the document.

**Cause.** `java.net.URI.resolve` implements RFC 2396, and every 2xx was accepted.

**Fix.** Redirects are resolved by the loader's RFC 3986 resolver. Only 200 and 203 are accepted, also by `SERVICE`.

**Cost.** None.

**Test.** `RemoteAccessTest.loadCommitsOnlyTheWholeDocumentThatARedirectNames` failed without the fix.

**Scenario.** `clients-load-redirect-wrong-document` failed on 0.2.0. It passes, with its control.
