# New bug: `SERVICE SILENT` times out on an endpoint that drops packets

**Found by** an independent tester of clients (a model).

**Symptom.** With 5,000 local rows and `timeout=60`, the query failed instead of returning them.

**Cause.** Each block of 512 rows waited twice for the connect timeout of 10 s.

**Fix.** Once the evaluation has failed, `ServiceStep` sends no further block. The scenario now takes 21 s.

**Cost.** If the first block and the pattern as written both fail, no later success turns that into an error. A `SERVICE` that is called per substituted value
or per graph still tries each, since one value can cause a failure.

**Test.** `RemoteAccessTest.silentDoesNotCallAFailedEndpointForEachBlock` failed without the fix. `silentDoesNotIgnoreTheFailureOfSomeBlocks` now lists its inputs, so that the successful block is the first.
