# LOAD refused a Content-Type with a trailing semicolon

**Found by.** An independent tester of clients (a model). It was a regression of [an earlier fix](new-load-response-encoding.md), and was never released.

**How it showed.** `application/rdf+xml; charset=utf-8;` got 400, and `LOAD SILENT` stored nothing.

**Cause.** Guava's `MediaType` refuses the empty parameters that RFC 9110 allows.

**Fix.** `DownloadDecoder` removes them first. An invalid header or an unknown charset is still refused.

**Test.** The case `semicolon.rdf` of `RemoteAccessTest.loadUsesTheCharsetOnlyOfAnXmlMediaType`, which failed without the fix.
