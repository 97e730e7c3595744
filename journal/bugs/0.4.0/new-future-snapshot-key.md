# A keyed write that was refused for a future snapshot could commit later

**Found by** a reading of the fix of [bug 37](037-refused-key-commits-later.md) (a model).

**How it showed.** A keyed update, upload or patch whose `snapshot` was not issued yet got 400. Another attempt with the key committed once that snapshot existed.

**Cause.** The lead blamed `RefusalHandler.runDocumentWrite`, which logs no 400. But the 400s that reach it concern the body, and are the same in every attempt. This one arises earlier, while the parameters are read.

**Fix.** `WriteBodies.readOptions` logs it as the outcome of the key, like the 413 of an unread body.

**Cost.** One trip through the log for such a request.

**Test.** `UpdateOutcomeTest.aKeyThatWasRefusedForAFutureSnapshotNeverCommits`.
