# A source with 1,000 names could not be restored to a point

**Found by.** An independent tester (a model), who reproduced a limit that the project's own records admitted.

**How it showed.** After the source had replaced one name, the restore failed at the limit of names with part of the data.

**Cause.** It also created the names of the backup that the source had dropped.

**Fix.** It creates only the [names of the point](017-restore-loses-dropped-name.md).

**Cost.** A name that was dropped before the point is no longer restored.

**Test.** `RestoredCatalogTest.restoresASourceThatReplacesOneOfTheMaximumNumberOfNames`.
