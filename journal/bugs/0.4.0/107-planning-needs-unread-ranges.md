# Planning stages failed on a range that the query did not read

**Found by.** An independent tester of stages (a model).

**How it showed.** While one replica group was down, every large query got 503.

**Cause.** The division into stages estimates all of SPO and samples subjects, and a failure of those reads ended the query.

**Attempts.** A test that stopped the only replica of a range depended on where the balancer had put it, and was replaced by one with a
failing source. The first fix only caught the failure. Each query then took 6 s, which is how long the read retries, so one with a shorter
timeout still failed.

**Fix.** A query has no stages while the leader misses all replicas of a range of SPO, or if these measurements turn out to be unavailable.

**Cost.** During such an outage, large queries run on their coordinator alone, unless that has copies of all statements.

**Test.** `DistributedQueryTest.aQueryHasNoStagesWhileItsPlanningLacksARange` covers the failed measurement. The check of the suspected
replicas was tested only with real processes.
