# The retry of a POST without a graph got 422 on a node of the other release

**Found by.** An independent tester of the operator's tools (a model). It was a regression of the fix of bug 128, and was never released.

**How it showed.** During a rolling upgrade, a keyed `POST /data` got 201 from one release, and its retry 422 from the other. The message
advised a new key, which commits the document twice, and called a log position its "timestamp".

**Cause.** The digest of a request includes its base IRI, which that fix changed from the generated graph name to the default base.

**Fix.** The digest has the generated name again; only the parser uses the new base. The message names no number: the code that
compares the digests has no timeline, and an aborted request has no commit.

**Not changed.** A form whose body exceeds the size limit uses up its key, also if that body has `dry-run=true`. The node has not read the
body, so it cannot tell it from an update, whose 413 must be final. With `dry-run` in the URL the key stays unused, as the manual now says.

**Test.** `IdempotencyTest.aPostWithoutAGraphHasTheDigestOfAPostToItsGeneratedGraph` and `refusesAnotherUpdateWithAUsedKey`; both failed without the fix.
