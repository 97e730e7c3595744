# An archive of 0.4.0 needed its plan after the upgrade

**Found by.** An independent tester (a model), by reading. It was a regression of this release.

**How it showed.** An archive job with neither `jobs/ID.start` nor `jobs/ID.plan` retried until its outage timeout, and failed.

**Cause.** A job of 0.4.0 has no marker, so its plan identified its storage. But 0.4.0 does not read the plan after the archive's first backup, so an operator may have deleted it.

**Fix.** Without both, the manifest of that backup is the marker, if it has the job's ID. Its cluster ID shows a recovery.

**Cost.** The other nodes check only the name of that manifest, as in 0.4.0.

**Test.** `SharedStorageJobTest.continuesAnArchiveThatHasOnlyTheBackupOfThePreviousRelease` failed without the fix. It deletes the files of a job of this release; 0.4.0 was not run.
