# A restored name had other data than in the source

**Found by.** An independent tester of backups (a model).

**How it showed.** A name was moved, after a backup, to a snapshot before that backup. A restore to `latest` gave it its old data, and lacked a second name of that snapshot.

**Cause.** Names of snapshots before the backup came from the manifest, and only later ones from the archive.

**Fix.** All names come from the point ([17](017-restore-loses-dropped-name.md)). The statements of a snapshot before the backup come from any backup that holds them; otherwise the replay starts at an earlier backup.
A snapshot from before the archive is in neither, so the archive starts a backup job when one gets a name, and waits for it. Refusing `latest` for such a name, or omitting the name, were the alternatives.
If the name is dropped before that backup, the points in between are refused. For records of 0.4.0 the name is omitted with a warning, since their end must stay restorable.

**Cost.** A restore may replay from an earlier backup. The archive's lag grows during the extra backup, which can happen only within `retention` of its start.

**Test.** `RestoredCatalogTest.takesNamesOfSnapshotsBeforeTheLastBackupFromThePoint` and `storesASnapshotBeforeTheArchiveThatGetsANameLater`.
