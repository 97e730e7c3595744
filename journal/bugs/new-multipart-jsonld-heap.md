# Concurrent multipart uploads of JSON-LD ended a node

**Found by** an independent tester of the parsers (a model). 0.2.0 has it too.

**Symptom.** 24 concurrent multipart uploads of a dense JSON-LD file of 232 KB exhausted the heap of a node of 800 MiB. The same files as plain bodies did not.

**Cause.** A multipart upload reserved six times its body for any format, while JSON-LD needs 80 times. A file below 256 KiB takes no permit for large buffers either.

**Fix.** `GraphStoreRoutes.openDocuments` also reserves the parser's memory for the largest JSON-LD file, since files are parsed one after another. The first attempt worked. Plain uploads and `LOAD` already reserve it.

**Cost.** Such uploads get 503 sooner. In three bursts of 24, 3 succeeded, and 5 with plain bodies: the formats are known only after the body is read, so waiting requests hold their bodies.

**Test.** `UploadReservationTest.aMultipartUploadReservesParserMemoryForItsLargestJsonLdFile` failed without the fix, as did the scenario, which now passes with 24 and 48 clients.
