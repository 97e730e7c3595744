# Cancelling the backup that an archive had started ended the archive

**Found by.** An independent tester (a model), who reviewed the fix of bug 32. No release had it.

**How it showed.** A snapshot from before the archive got a name, so the archive started a backup job. An operator cancelled that job, and the archive failed for good.

**Cause.** `NamedSnapshotBackups` threw a final error for every end of the backup but success. From reading: its wait recorded no work, so a backup that outlasted the archive's outage timeout also failed the archive.

**Fix.** Only a failed backup, which has exhausted its own retries, fails the archive. After a cancellation the archive retries, and starts another backup or waits for the operator's.
The wait counts as work while the backup reports no problem.
Writing records during the backup was rejected: a restore would refuse their points, including `latest`, until the backup ends.

**Cost.** The archive's lag still grows during that backup, and another `backup --shared` to the location gets 409.

**Test.** `RestoredCatalogTest.startsAnotherBackupForANameIfTheFirstIsCancelled`, which failed without the fix. Its first version blocked the directory of job markers, so the backup never started. The counting of work has no test.
