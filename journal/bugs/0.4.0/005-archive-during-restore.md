# An archive that ran during a restore could not be restored

**Found by.** An independent tester of backups (a model).

**How it showed.** The archive was started on a new cluster, and a backup was then restored into it. The job and `verify` reported no problem, but every `restore --to` failed with "the archive has a gap".

**Cause.** The restore replaced the timeline, so the position of the archive's backup got another timestamp. The planner compared timestamps, and the writer checked the timeline only at the start of an attempt.

**Fix.** A whole restore is refused while an archive runs. The writer checks the timeline in each round, which covers an archive that starts at the same moment. `verify` plans a restore to `latest`.
The planner now compares positions, and takes that of the archive's own backup from its first record, so such archives of 0.4.0 can be restored.

**Cost.** An archive must be cancelled before a restore into its cluster.

**Test.** `RestoreAdmissionTest.refusesAClusterThatIsBeingArchived`, `ArchiveReaderTest.continuesTheBackupOfAnArchiveWhoseTimelineARestoreHasReplaced`.
