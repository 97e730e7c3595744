# A cut-off node answered `/jobs` from old metadata

**Found by.** An independent tester of the command line (a model).

**How it showed.** `backup --shared` behind a load balancer failed with "there is no job" while the job succeeded, or waited for as long as a partition lasted.

**Cause.** Both routes read whatever the node had applied.

**Fix.** They first obtain a current snapshot and wait until the node has applied it, or answer 503 after 10 s. A command that follows a job repeats a 503 until `--stall-timeout`. The metrics still read the local state, so that a cut-off node reports a lag.

**Cost.** One snapshot request for each call. Jobs cannot be listed without a majority.

**Test.** `JobServiceTest.aNodeWithoutAMajorityDeniesNoJob` failed without the wait.
