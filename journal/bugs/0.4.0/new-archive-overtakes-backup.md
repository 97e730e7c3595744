# An archive's first backup failed a backup job that it overtook

**Found by** a model, as the remainder of [the opposite order](new-backup-ends-starting-archive.md).

**How it showed.** A backup job was running when an archive started in its location. The archive finished first, and the job failed with "a backup of a later snapshot has become number 1".

**Cause.** The snapshots of a location ascend, and that of a backup job is fixed at its start.

**Options.** Moving the job to the current snapshot, as an archive does, is wrong if its request named one. The stored request does not say so, and a new component would help only after the finalization.

**Fix.** Before its manifest, a job waits for the running backup jobs of earlier snapshots in its location. It then loses its number, and plans an increment. The order of the snapshots excludes a cycle.

**Cost.** The archive's first record, and so its protection, waits for that backup and for the increment. A backup job that is admitted only after the archive's manifest, with an earlier snapshot, is still refused.

**Test.** `ArchiveStartTest.theArchiveWaitsForABackupOfAnEarlierSnapshot` failed without the fix.
