# Bug 36: `/cancel` confirms the cancellation of a `revert` or `restore`, which then commits

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `/cancel` answered 204 while the operation staged its rows, and the operation committed.

**Cause.** `revert` checked its deadline only during the scan, and `restore` did not get one.

**Fix.** Both pass the deadline to `BulkWriter.commit`. That alone left the time from its last check to the publication, in which `/cancel` still
answered 204. `Deadline.beginCommit` and `Deadline.tryCancel` now exclude each other, and `/cancel` answers 404 once a staged commit is being published.
The same holds for large updates.

**Test.** `CancellationTest` cancels each of the three operations at every read of its deadline. It failed without `beginCommit`.

**Scenario.** `operator-cancel-ignored` failed on 0.2.0, and its control passes. With the fix it passed 3 of 7 runs. The others ended
with SETUP, because it requires the load to be still open after the cancellation, which now aborts it (logged in two of them). A copy without that condition passed 3 of 3.
