# A load was lost if all replicas started without one of its segments

**Found by** a developer (a model), while trying a remainder of [an earlier fix](new-damage-dropped-unconfirmed.md).

**How it showed.** Three real nodes of 0.2.0 were killed after an acknowledged upload of 60,000 statements, and each was started without one of its segments.
The files were put back 25 s later, but queries still got 503. The simulation showed the same on this release.

**Cause.** A log voter acknowledges a publication before its write-ahead log has it. It then opens the gap after its start, which only protected the gaps that existed by then,
so the next checkpoint made it final. The store also deleted the load's intact segments, since nothing referred to them.

**Fix.** A gap is unconfirmed if the publication names this node. A store that has found damage at its start keeps the files of loads until the node has caught up.
The first change alone did not pass the test.

**Cost.** A node that has lost a seal writes no checkpoint until a peer confirms the keys or it has copied them.

A missing `ID.load` is not recognized as damage, and needed [another fix](new-acknowledged-load-deleted-at-start.md).

**Tests.** `ReplicaRepairTest.losesNothingIfASegmentOfTheLastLoadThatAllNodesLackedIsPutBack` failed without the fix, and the real nodes now recover.
