# Concurrent calls of a very long `SERVICE` endpoint ended a node

**Found by** an independent tester of queries (a model). Release 0.2.0 has the bug too.

**How it showed.** Twelve queries with `SERVICE ?endpoint`, bound to a stored IRI of 3.7 MB on an allowed host, ended a node with `--memory 256m`.

**Cause.** Nothing was reserved for the copies of the endpoint in the URI, the request line and the error message. From the code, `SILENT` also kept one such message per endpoint until the end of the query.

**Fix.** The endpoint reserves as much as a value that is sent, and a failure's message has at most 1,000 characters of the URL and of the reason.
Treating a long endpoint as a failed call was rejected, because `SILENT` would then hide a limit of this node. The scenario now gets 413; with shorter IRIs it gets 200 or 503.

**Cost.** An endpoint above a sixteenth of the query's memory limit gets 413, also with `SILENT`.

**Test.** `ServiceEndpointTest.longEndpointReservesMemoryForItsCopies` and `failureAbbreviatesALongEndpoint` failed without the fix, as did the tester's scenario.
The former at first had a memory limit that its endpoint did not exceed.
