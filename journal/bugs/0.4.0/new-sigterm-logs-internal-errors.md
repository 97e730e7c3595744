# A routine SIGTERM logged internal errors

**Found by** an independent tester of the core (a model), in the logs of rolling restarts.

**How it showed.** A stopping node logged "The handler of admin.writeIndex failed" with "Connection pool shut down" or `RejectedExecutionException`, and the latter for `query.runTask` during large joins.

**Cause.** A node answers its peers until its last service has closed. A job's task outlived the S3 client, and a stage's task reached a thread pool that was shut down. Both counted as defects.
For a stage that is more than noise: `FragmentRunner` does not count an internal error as a node's failure.

**Options.** Silencing all errors of a stopping node in the RPC layer would hide real defects, and keep the wrong code in the response. Waiting for the tasks would delay the stop by up to an hour.

**Fix.** After `TaskDispatcher` has closed, a failed task answers `WRONG_NODE`, which moves it to another node. `StageSession` answers a rejected task with `UNAVAILABLE`, and releases the memory of its input. There is no cost.

**Test.** `StoppingNodeTest.aTaskThatOutlivesItsDispatcherReportsNoInternalError` and `StageSessionTest.aStoppingNodeRefusesATaskWithoutAnInternalError` failed without the fix.
