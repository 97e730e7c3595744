# A local backup after a rollback made the archive impossible to restore

**Found by.** An independent tester (a model), who reproduced a limit that the project's own records admitted.

**How it showed.** After a start from an older directory, `backup LOCATION` succeeded where `--shared` was refused. Restores to the archived commits then got 410.

**Cause.** The command sent the node only the last manifest, so the node could not compare its history with the archive. The planner then chose that backup by its timestamp.

**Fix.** The command also sends the last record, and `BackupWriter.planBackup` checks it for both kinds of backup. The planner skips a backup whose snapshot is not in the record's timeline, which repairs existing locations.

**Cost.** One more object in the request.

**Test.** `ArchiveVerificationTest.aRolledBackClusterAddsNoLocalBackup`, `ArchiveReaderTest.skipsABackupOfAnotherHistory`.
