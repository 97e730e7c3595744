# After an outage of the storage, a restore got later grants

**Found by.** An independent tester (a model), who reproduced a limit that the project's own records admitted.

**How it showed.** The log was released while the archive was behind. A restore to a timestamp in that interval let a restricted user export data that was never granted.

**Cause.** The first retained version of the rules stood for all earlier positions.

**Fix.** The position of that version shows the released interval, also in records of 0.4.0. A point in it is restored only if the catalog before and after it is equal. The revision of the roles shows a change that was undone; for bindings and names the writer marks the record.
Restoring only the grants that both ends have was rejected: a grant may have been revoked and given again in between.

**Cost.** No point in a released interval with such a change can be restored. Later points can.

**Test.** `RestoredCatalogTest.refusesAReleasedTimestampIfTheCatalogHasChanged`.
