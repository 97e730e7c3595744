# A 404 of a gateway was taken for a damaged backup

**Found by.** An independent tester of assumptions about outside services (a model).

**How it showed.** Three seconds of `404 page not found` ended a backup and a restore with "truncated or missing".

**Cause.** `S3Store` compared only the status, which `NoSuchBucket` and gateways share with `NoSuchKey`.

**Fix.** An object is absent only if a `GET` answers `NoSuchKey` and the marker is still there. A 404 to `HEAD` has no error code, so a `GET` confirms it. Restores of graphs, verifications and the planning of restores now use a manifest as their marker.

**Cost.** One more `HEAD` for each absent object and each listing.

**Test.** `S3StoreTest.takesOnlyNoSuchKeyForAnAbsence` failed when any S3 error counted as an absence. `DirectoryStoreTest.takesNoUnmountForAnAbsence` covers directories.
