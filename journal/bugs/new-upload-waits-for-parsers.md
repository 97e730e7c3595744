# A load and an upload blocked each other for good

**Found by** an independent tester of limits (a model), in plain use and in three forms:

- A load of JSON-LD files of 350 KB and one JSON-LD upload both hung, and so did every later load, until the node was restarted.
- Beside a load of RDF/XML files, an upload with `timeout=5` was answered after 30 s.
- One literal of 2.5 MB in a streaming upload held back another upload for 22 s, past its timeout.

**Cause.** A worker of a load takes a parser thread and then the `LargeBufferPermit`. An upload took the permit and then waited for parser threads. Neither wait had a deadline,
and the permit was held to the end of the document.

**Fix.** An upload never waits for a free parser thread: it encodes a piece itself unless a thread has begun it. It waits for the permit only until its deadline, and in the line-based formats it
releases the permit after the long line. The other parsers keep their grown buffers, and so the permit. Letting only the holder of the permit avoid the threads, as the tester suggested, would have left the second form.

**Tests.** `DocumentEncoderTest.encodesADocumentWhileLoadsBlockAllWorkers` and `ParseBudgetTest.aCancelledRequestDoesNotWaitForTheBufferPermit` fail with the old waits. The tester's three scenarios pass.
