# A restore to the timestamp of a backup got later grants

**Found by.** An independent tester of backups (a model).

**How it showed.** With a backup of snapshot T that was taken after a grant, `restore --to T` had that grant.

**Cause.** A backup has the roles of its start, and the planner skipped the archive if a backup had the timestamp.

**Fix.** The planner uses the archive whenever a record has the timestamp, if need be with an empty replay. A manifest says if its roles or names may be later than its snapshot, and a timestamp that only such a backup has is refused.

**Cost.** Such a manifest has a component of cluster version 5. Manifests of 0.4.0 lack it, so a timestamp outside the archive still gets their roles.

**Test.** `RestoredCatalogTest.aBackupOfTheTimestampAddsNoLaterGrant` and `refusesATimestampThatOnlyABackupWithLaterGrantsHas`.
