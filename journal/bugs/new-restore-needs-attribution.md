# New bug: A damaged attribution file kept an intact backup from being restored

**Found by** an independent tester of the operator's tools (a model), by reading.

**Cause.** To check that the backup exists, `restore` read all that `backup --list` shows, including the time and the user.

**Fix.** It checks only the manifest and the data file. `backup --list` still names the damaged file.

**Test.** `OperatorFilesTest.aRestoreNeedsNoAttribution` failed before the fix.
