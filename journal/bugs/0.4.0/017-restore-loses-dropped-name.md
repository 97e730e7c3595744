# A restore to a time before a drop lacked the name

**Found by.** An independent tester of backups (a model).

**How it showed.** A name was dropped 8 s after the requested time, with no commit in between. The restore succeeded without it.

**Cause.** A change of names had no time, so a time named the position before the next commit, which followed the drop. A record also had only one list of names, read at some moment after its last position.

**Fix.** The log gives a change of names a time, and the leader serves names, roles and bindings as one history by position (`CatalogVersion`). A record stores each creation and drop with its position.
A full list per version, as for roles, was rejected: a script that changes 1,000 names would make a record quadratic.
Records without that history get the names of all rounds between the last timed entry and the point. If a name had two snapshots in them, its creation time decides. The first version compared that with the last timed entry instead of the requested time, and so missed a move in between.

**Cost.** Records of cluster version 5 have a new component. A name that is created after commit T is no longer part of a restore to timestamp T.

**Test.** `RestoredCatalogTest.keepsANameThatWasDroppedAfterTheTime`, `ArchiveReaderTest.withoutAHistoryOfNamesATimeGetsThoseOfTheRoundsAroundIt`, `RestorePropertyTest`.
