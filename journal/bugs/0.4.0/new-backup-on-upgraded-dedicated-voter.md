# A backup stalled on an upgraded dedicated voter

**Found by** an independent tester of backups (a model), before the release.

**How it showed.** Of 21 nodes, only a dedicated voter was upgraded from 0.4.0. A backup job that it owned retried with "no node can run the job's tasks; no handler for method", and other backups got 409 meanwhile.

**Cause.** A node of 0.4.0 answers `admin.checkObjects` and `admin.verifySupersededIndex` with `WRONG_NODE`, which moves the task to another worker. That assumed that the job's owner is a worker, which a dedicated node is not.

**Fix.** Once all available workers have answered a batch of repeatable tasks with `WRONG_NODE`, `TaskDispatcher` runs them on the owner. Timeouts and other failures of the workers do not move tasks there.

**Cost.** Until a storage node is upgraded, the dedicated node reads the superseded data of the chain, as background work. It also gets the tasks if all available workers are stopping.

**Test.** `DedicatedOwnerTest.runsATaskThatNoWorkerHasAHandlerFor` failed without the fix. The finder's scenario with 21 processes passes.
