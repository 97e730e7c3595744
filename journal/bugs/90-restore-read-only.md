# Bug 90: A backup on a read-only file system cannot be restored

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `backup --list` and `restore` failed with "1.manifest: Read-only file system".

**Cause.** `FileFormat.readFile` opened its file for writing too.

**Fix.** It uses `Disk.openFileForReading`. It costs nothing. The owner of the files that `recover` writes is a separate fix.

**Test.** `FileFormatTest.readsAFileWithoutWriteAccess` failed without the fix.

**Scenario.** `operator-restore-read-only` failed on 0.2.0. It passes, with its control.
