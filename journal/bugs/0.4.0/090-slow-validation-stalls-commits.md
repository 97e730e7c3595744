# 90. A slow validation never committed, and stalled other commits

**Found by** an independent tester of commits (a model), on real processes.

**Symptom.** A write that took 15 s to validate ran into its timeout beside five commits a second, and held them back for 10 s again and again.

**Cause.** Each refusal by the leader repeated the whole validation, under a reservation that ended before it did.

**Fix.** After a validation of over a second, `TransactionChecker` validates only what later commits affect, with the steps of `LongValidation`. Shorter ones are repeated, because the steps ask every range of the graphs.
`CommitAttempt` does not reserve the patterns of a validation that took longer than commits are held.

**Cost.** The last step holds back commits to the shapes' predicates in the changed graphs.

**Test.** `SlowValidationTest`.
