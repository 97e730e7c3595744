# 59. A conditional update got a final 400 from replaced data

**Found by** an independent tester of commits (a model), on real processes.

**Symptom.** A follower that had missed packets called the previous URL of a `SERVICE`, and answered 400.

**Cause.** The first evaluation of a condition uses a snapshot that may be outdated, and was not repeated after `INVALID_INPUT`.

**Fix.** `ConflictRetry` repeats it after every final failure. A condition with a `SERVICE` starts on a current snapshot. The first SHACL validation, which is speculative too, leaves such failures to the validation that the leader requests.

**Cost.** A condition with a `SERVICE` waits for a snapshot.

**Test.** `ConflictRetryTest`.
