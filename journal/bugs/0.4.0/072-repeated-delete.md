# `snapshot drop` reported 404 for its own change

**Found by.** An independent tester of curation tools (a model).

**How it showed.** After a lost response, `snapshot drop` and `shapes unbind` said that the name did not exist.

**Cause.** `HttpURLConnection` silently repeats a request that has no streamed body, and only `POST` and `PUT` had one.

**Fix.** Every method but `GET` has one. `shapes`, `roles`, `jobs --cancel`, `upgrade finalize` and `node decommission` now use `WriteRequests`, so they report an unknown outcome.

**Cost.** None.

**Test.** `ResponseCheckTest.reportsALostResponseAsAnUnknownOutcome`.
