# The SIGTERM of a rolling restart ended the archive

**Found by.** An independent tester of membership (a model).

**How it showed.** Backups and the archive had the status `failed`, with a `RejectedExecutionException`, after the restart of a node that did not own them.

**Cause.** A stopping node closes its executors while its transport still answers. `TaskDispatcher` submitted tasks itself, so the rejection became `INTERNAL`, which was final for a job.

**Options.** Converting every `RejectedExecutionException` to `WRONG_NODE` was rejected: deep in a handler it may follow an effect, which that code denies. Fixing only the rejection was not enough, since other services close too, and a stopping node of 0.4.0 still sends `INTERNAL` during an upgrade.

**Fix.** The transport submits the task, and answers a rejection with `WRONG_NODE`. Jobs repeat `INTERNAL` and `CANCELLED` failures, on another node if the task is repeatable. A node whose `backup-roots` lack the location makes the job retry.

**Cost.** A real defect shows as the problem of a retrying job, and fails it only after the outage timeout. A job whose owner still runs 0.4.0 is not protected from a stopping node of 0.4.0.

**Test.** All three cases of `StoppingNodeTest` failed before the fix. `JobFaultTest` also stops nodes under each kind of job.
