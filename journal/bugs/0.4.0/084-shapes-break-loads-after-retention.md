# 84. With shapes bound, loads without retractions failed on a cluster older than `retention`

**Found by** an independent tester of history (a model), on real processes.

**Symptom.** With any binding, `load`, a large `POST /data` and the revert of a `DROP` failed with "snapshot ... has been garbage collected", for bound and unbound graphs.

**Cause.** A load without retractions has the base snapshot 0. Without shapes, the leader never asks it for a validation. With shapes it always does, and the
search for collisions then checked that position 0 was readable, although there was nothing to search for. All test clusters with shapes were younger than `retention`.

**Fix.** `LoadRequests` skips the search if the load retracts nothing. The other readers of a base snapshot were read for the same mistake: `CollisionFinder` reads no
range without retractions, and `StaleReadFinder` runs only for an update with reads, which has a pinned snapshot.

**Cost.** None; such a load saves a round of calls.

**Test.** `ClusterExtension.withCollectedHistory` moves the watermark before the tests of a class. With it, `ShaclTest.validatesLoadsBesideCommits` failed before the fix.
`UndoCommitTest` and `ReplacementConflictTest` use it too.
