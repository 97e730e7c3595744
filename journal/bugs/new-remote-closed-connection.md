# Concurrent LOADs from an HTTP/1.0 server sometimes failed

**Found by** an independent tester of memory limits (a model). 0.2.0 has it too.

**How it showed.** Sixteen clients sent `LOAD`s of a file from `python3 -m http.server`. Between 8 and 47 of 2,400 got 400, "HTTP/1.1 header parser received no bytes". `SILENT` would have hidden the failure.

**Cause.** The JDK's `HttpConnection.closeOrReturnToCache` pools each connection whose response lacks `Connection: close`, whatever its HTTP version. Its one retry of a GET can take another closed connection, and it does not repeat the POST of a `SERVICE`.

**Fix.** If a request fails before its response starts, for another reason than connecting, `RemoteClient` repeats it once with a new client, and so on a new connection. More retries through the pool, as the tester suggested, would only have made the failure rarer. None of 2,400 failed afterwards.

**Cost.** An endpoint that drops a connection without an answer receives the query twice.

**Test.** `RemoteAccessTest.repeatsARequestThatAReusedConnectionDrops` failed without the fix.
