# 118. A large update could not be cancelled after one conflict

**Found by** an independent tester of commits (a model), on real processes.

**Symptom.** `/cancel` got 404 during the second evaluation, and the update committed.

**Cause.** `Deadline.beginCommit` and `preventShedding` lasted for the whole request.

**Fix.** `ConflictRetry` calls `Deadline.abandonCommit` before each further evaluation.

**Cost.** None.

**Test.** `UpdateOutcomeTest.cancelsALargeUpdateDuringItsSecondEvaluation`.
