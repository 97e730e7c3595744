# A damaged manifest blocked restores to earlier points and ended the archive

**Found by.** An independent tester of the operator's tools (a model), which saw the refused restore once and derived the rest from the code. All was then reproduced on real processes.

**How it showed.** With `2.manifest` damaged, a restore to a point that needs only backup 1 and the archive was refused. The archive's job failed at the next restart.
A backup job failed without advising another location.

**Cause.** The search for the backup that a replay continues reads the manifests from the last one on, and failed at the damaged one. Each attempt of an archive job runs that search too.

**Fix.** The search skips a missing or damaged manifest with a warning, and reports it only if no other backup fits. A replay from an earlier backup gives the same result.
The error of a backup job has the advice.

**Unchanged.** `latest` is refused if the last manifest is damaged, since that backup may be later than the archive's end.
The search for a named snapshot in other backups needs all manifests: with records of release 0.4.0, a restore omits a name whose snapshot it does not find.

**Cost.** A restore replays more records. The archive's job does not report the damage; `--verify` and the next backup do.

**Test.** `ArchiveReaderTest.aReplayStartsBeforeADamagedManifest` and `ArchiveVerificationTest.anArchiveResumesDespiteADamagedLaterManifest` failed without the fix.
