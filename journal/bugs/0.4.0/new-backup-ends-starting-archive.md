# A backup ended an archive that was writing its first backup

**Found by** an independent tester of the core (a model), during a rolling restart.

**How it showed.** An ordinary backup into the archive's location finished first. The archive failed with "a backup of a later snapshot has become number 1", and archived nothing until an operator started it again. 0.4.0 does the same.

**Cause.** The backups of a location ascend, and an archive's snapshot was fixed at its start. If the other backup finished even before the archive's plan, the plan was refused for the same reason.

**Options.** A 409 for the backup would fail scheduled backups for hours, and two nodes admit jobs independently, so the race would remain.
Starting at the other job's backup needs the position and the closed time of that snapshot, which the archive does not have.

**Fix.** The archive moves to the current snapshot: `BackupService.advanceArchiveStart` replaces the request and the held position in one record, and the next plan extends the other backup. No format changes, so it works before the finalization.

**Cost.** The first backup is written again, as an increment. Points before the new snapshot are restorable only as the other job's backup.

**Test.** Both tests of `ArchiveStartTest` failed without the fix.
