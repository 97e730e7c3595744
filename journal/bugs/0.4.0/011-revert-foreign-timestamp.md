# A revert without effect reported another client's commit

**Found by.** An independent tester of curation tools (a model).

**How it showed.** `undo` of the timestamp that `revert` had printed retracted another client's statements.

**Cause.** `SnapshotReverter` skipped the commit if nothing differed, and reported its base snapshot.

**Fix.** It always commits, as updates do.

**Cost.** An empty commit.

**Test.** `HistoryTest.aRevertWithoutEffectHasItsOwnTimestamp`.
