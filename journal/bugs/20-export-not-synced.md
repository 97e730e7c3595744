# Bug 20: After a power loss, the file of a successful `export` is empty

**Found by** an independent tester of power and clock faults (a model).

**Symptom.** `export --output` exited with 0. After a power loss 8 s later, the file had its final name and 0 bytes. A second tester reported the same.

**Cause.** The partial file was renamed without an fsync of the file or of its directory.

**Fix.** `DurableFiles` syncs both. The other files of commands lacked one or both, and use it too: the outputs of `generate`, the JSON report of
`bench`, the reject file of `load`, credentials, and the directory and settings of `cluster start`. Standard output is not synced. A command now waits for the disk.

**Test.** `AdminCommandsTest.syncsEachFileThatItReportsAsWritten` records the fsyncs of three commands with Flight Recorder. It failed without the fix.

**Scenario.** `power-export-empty-file` and `leads-export-power-loss` failed on 0.2.0. They pass, with their controls, as does `power-removed-user-returns`.
