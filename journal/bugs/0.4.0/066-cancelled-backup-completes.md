# A cancelled backup became the last backup

**Found by.** An independent tester of cancellations (a model).

**How it showed.** A cancellation was confirmed while the storage delayed the manifest. The manifest then appeared, and the next backup failed.

**Cause.** No record in the log preceded the manifest or `_SUCCESS`, so nothing ordered them against a cancellation.

**Options.** A new kind of checkpoint would work only from cluster version 5 on. Never timing out in that state would let a lost storage block the cluster's only archive for good.

**Fix.** `RunningJob.beginCompletion` stores the result in the running job before the last write. Either that or the cancellation takes the job's next version, and a later cancellation gets 409.

**Cost.** One more log record for each job. If the storage fails at that write, the job cannot be cancelled until its timeout. It then fails with a problem that calls the outcome unknown, since a write in flight cannot be withdrawn.

**Test.** `SharedStorageJobTest.aJobThatIsCancelledAfterItsLastTaskDoesNotComplete` and `JobServiceTest.refusesToCancelAJobThatIsCompleting` failed without the record.

## The manifest of a failed job

Such a late manifest is a complete backup, but it still made the next job fail with "another backup has become number 1".

Withdrawing it is impossible. Whatever the cluster sends later can reach the storage after the delayed request, and the job times out exactly because the storage answers nothing. So "unknown" is the only true report.
The storage does order it: it is refused once a later backup has that number. If it comes first, the later job now plans again, and extends it. So the late manifest never follows a backup that started after the failure.
The job still fails if the other backup has a later snapshot, because a chain ascends. A late `_SUCCESS` is covered by [bug 33](033-cancelled-export-writes-into-next.md).

**Test.** `SharedStorageJobTest.aBackupFollowsTheLateManifestOfAnEarlierJob` failed without the second plan.
