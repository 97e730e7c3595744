# A joined replacement failed after the death of its retracting node

**Found by** an independent tester (a model), as a suspicion.

**How it showed.** With `--retention 1s`, shard 0 of a `load --replace` had staged its input when its node was killed. Shard 1 was paused for 45 s, while a client inserted into the graph.
Both loaders failed with "snapshot 406 has been garbage collected; nothing was loaded". A first run, with the inserts in another graph, passed.

**Cause.** Only the retracting session held the base snapshot, which the validation reads, and a loader that has staged its input replaces no session.

**Fix.** The group, on the leader, also holds the base snapshot of each staged shard. The loaders repeat their reports, so a new leader does the same.

**Cost.** One open snapshot on the leader until the load ends, for at most `max-query-age`.

**Test.** `LoadFaultTest.theLeaderHoldsTheBaseSnapshotOfAStagedReplacement` failed without the fix. The run on real processes passes with it.
