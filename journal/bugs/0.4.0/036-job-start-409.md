# Bug 36: A start of a job got 409, and the job ran

**Found by** an independent tester of the protocols between nodes (a model).

**How it showed.** After a lost response, `POST /jobs/restore` got "changed by another request", and the job replaced the graph.

**Cause.** The node had claimed the job from the log meanwhile, so the repetition of version 1 was a conflict.

**Fix.** The repetition gets the logged outcome of the first attempt, or 504 before cluster version 5. See [late-requests.md](../../late-requests.md).

**Cost.** As described there.

**Test.** `LateChangeTest.aJobThatRunsAlreadyIsNoConflictForItsOwnStart` fails with the mechanism switched off.
