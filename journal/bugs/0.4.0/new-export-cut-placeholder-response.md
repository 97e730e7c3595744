# A response that ended within its ETag failed an export

**Found by** an independent tester of S3 faults (a model). 0.4.0 has no placeholders, and is not affected.

**How it showed.** The connection closed within the `ETag` line of the response to a placeholder. The job failed for good with "is not a file of this export".

**Cause.** `HttpURLConnection` takes the end of the stream for the end of the headers. The write with the truncated tag got 412, and the job took its own placeholder for a foreign file.

**Fix.** After such a 412, `S3Store` reads the object, as it does for the placeholder of an earlier attempt, and replaces it if it is the job's own.

**Cost.** One more read after a 412.

**Test.** `S3StoreTest.replacesAPlaceholderWhoseResponseEndsWithinTheEntityTag` failed without the fix.
