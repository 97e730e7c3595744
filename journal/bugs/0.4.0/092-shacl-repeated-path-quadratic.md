# 92. A repeated path took quadratic time

**Found by** an independent tester of commits (a model), on real processes.

**Symptom.** A valid list of 20,000 items exceeded a timeout of 90 s.

**Cause.** Each link was a miss, after which the whole path was evaluated again.

**Fix.** `PathSearch` keeps its frontier between rounds, and `ReadBatch` completes it before the next evaluation. A link still costs one round of reads.

**Cost.** None.

**Test.** `ShaclEvaluationTest.answersWithinItsTimeout`, "a long chain".
