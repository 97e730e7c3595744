# Planning stages failed on a range that the query did not read

**Found by.** An independent tester of stages (a model).

**How it showed.** While one replica group was down, every large query got 503.

**Cause.** The division into stages estimates all of SPO and samples subjects, and a failure of those reads ended the query.

**Attempts.** A test that stopped the only replica of a range depended on where the balancer had put it, and was replaced by one with a
failing source.

**Fix.** If these measurements are unavailable, the query runs without stages.

**Cost.** During such an outage, large queries run on their coordinator alone once its cached count has expired.

**Test.** `DistributedQueryTest.aQueryHasNoStagesWhileItsPlanningLacksARange`.
