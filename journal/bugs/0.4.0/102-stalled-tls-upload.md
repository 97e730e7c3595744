# A stalled HTTPS upload blocked a backup

**Found by.** An independent tester of assumptions about outside services (a model).

**How it showed.** A server stopped reading one upload, and after 200 s the job had neither retried nor shown a problem.

**Cause.** The SDK aborts a call by closing its connection, and `HttpURLConnection` waited for the lock of the blocked TLS writer.

**Fix.** The SDK's client on Apache HttpClient 5, whose abort ends the write. The first version broke the build's check of dependency versions, because the benchmarks had an older httpcore5.

**Cost.** Three more jars.

**Test.** `S3StoreTest.abortsATlsUploadThatTheServerStopsReading` failed with the earlier client.
