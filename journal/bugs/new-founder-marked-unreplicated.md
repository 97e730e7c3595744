# A founder that lost its identity file took itself for the only copy

**Found by** the simulation: seed 8082 at 55c0d12f, as the only failure of about 8,100 seeds.

**How it showed.** The founder crashed 0.2 s after its cluster had replicated, and lost its identity file. It refused every start,
"with the only copy of some data", although the other nodes had everything.

**Cause.** The founder wrote the marker `unreplicated` while it was alone, and deleted it at the first tick of `MembershipClient` after the replication.
Since [bug 6](06-first-start-single-copy.md), such a cluster accepts no write before that, so the marker protected nothing.

**Fix.** A node writes the marker only once the initial replication is complete.

**Rejected.** A shorter tick leaves the window open, since the founder can stop before it learns of the replication.
Asking the peers whether they have everything is unsafe: a node without its identity does not know its cluster, so after a `recover`
the nodes that were left out could talk the sole survivor into giving up its files. A single node that has stored data and is then joined by others
therefore still refuses if it stops before it notices the copies, and also loses a file. It keeps everything, as [documented](../../docs/storage.md#damage).

**Cost.** None.

**Test.** `IdentityFilesTest.aFounderThatLosesItsIdentityAsItsClusterReplicatesJoinsAgain` failed with that message before.
Seed 8082 passes too, but proves nothing: with fewer writes it draws other faults.
