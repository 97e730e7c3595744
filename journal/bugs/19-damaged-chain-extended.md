# Bug 19: `backup` extends a chain that cannot be restored

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With `1.data` truncated, every later backup exited with 0, and no restore of them worked.

**Cause.** `addBackup` checked only that the earlier data files exist.

**Fix.** It reads the whole chain first, with the `BackupVerifier` that a restore uses: checksums, contiguous terms, and every segment of every
manifest. The new stream passes the same verifier before its manifest is written. Checking only each file's last frame was rejected, since it misses
a flipped bit. Each backup now reads and decompresses its whole chain; that was not timed.

**Test.** `BackupTest.refusesToExtendADamagedChain` failed when damage was ignored.

**Scenario.** `operator-backup-extends-damaged-chain` failed on 0.2.0. It passes, with its control.
