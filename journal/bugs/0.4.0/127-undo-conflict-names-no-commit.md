# 127. The 409 of a racing `undo` named no commit

**Found by** an independent tester of history (a model), on real processes.

**Symptom.** 10 of 355 conflicts had the generic message. A query after any 409 could also miss the commit that caused it.

**Cause.** A conflict is found at the head of the log, which the current snapshot reaches only when that commit is acknowledged.

**Fix.** Before it reports a conflict, `CommitAttempt` asks the leader to make the head visible, with a reservation of no patterns.

**Cost.** One more round trip per 409.

**Test.** `ContendedUpdateTest.theSnapshotAfterAConflictHasTheConflictingCommit`.
