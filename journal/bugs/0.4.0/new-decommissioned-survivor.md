# The wrong cluster stopped if removed nodes had decommissioned the survivor

**Found by** a reader of the fix of [bug 21](021-removed-nodes-second-cluster.md) (a model), who expected that the removed nodes would never stop.

**How it showed.** In the simulation, the nodes that `recover` had removed ran behind a partition and decommissioned the survivor. After the partition they kept serving, and the recovered cluster stopped.

**Cause.** They no longer called the survivor. It called their first seed, whose cluster had removed it, and took that for a recovery.

**Fix.** Each voter calls one former member's address every 5 s, in turn. The answer about a removal now lists the recoveries in the callee's timeline, and a cluster that has those and a further one does not stop.

**Cost.** Those calls, which continue for as long as the metadata names the node. A recovery of a decommissioned node's directory, started at its old address, now stops the original cluster, as that of a member does. Only clocks could tell the two orders apart.

**Test.** `SecondClusterTest.removedNodesThatHaveDecommissionedTheSurvivorStopAfterThePartition` failed without the fix, for a survivor that is no seed.
