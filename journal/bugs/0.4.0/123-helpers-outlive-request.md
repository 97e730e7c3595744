# Helper threads outlived an abandoned query

**Found by.** An independent tester of overload (a model).

**How it showed.** `nunatak_memory_leaked_bytes_total` rose when clients closed the connection during a large result.

**Cause.** `ParallelEncoder` waited for its parts only after a successful run. After a failure, a helper still held a reservation and could
read memory that the query had returned.

**Fix.** `ResultSink.abortRows` waits for the queued parts before the query's memory is closed.

**Cost.** A failed query ends after its parts in progress, of at most 2 MiB each.

**Test.** `LargeResultTest.noHelperOfAnAbandonedResultOutlivesItsRequest`.
