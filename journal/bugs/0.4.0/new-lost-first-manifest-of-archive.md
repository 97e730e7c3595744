# A backup hid the loss of an archive's first manifest

**Found by.** An independent tester of the operator's tools (a model), by reading the code. It was then reproduced on real processes.

**How it showed.** The last manifest of a location was lost, and an archive had started at it. The next backup took its number, and `--verify` passed. A restore to an archived point before the new backup was refused.

**Cause.** The next number comes from the listing, so a lost last manifest leaves no gap. The verification planned only the restore to the latest point.

**Fix.** The verification requires a backup of the snapshot at which each archive starts.
A backup is refused if the last archive starts after the last backup, so that the manifest can still be put back.

**Cost.** The verification reads the manifests once more for each archive.
A backup into a local directory gets the same refusal if an archive starts there while the command verifies the chain; it failed before too, because its number was taken.

**Test.** `ArchiveReaderTest.reportsAnArchiveWhoseFirstBackupIsLost` and `ArchiveVerificationTest.noBackupReusesTheNumberOfTheLostManifestOfAnArchive` failed without the fix.
