# The wrong cluster stopped if removed nodes had decommissioned the survivor

**Found by** a reader of the fix of [bug 21](021-removed-nodes-second-cluster.md) (a model), who expected that the removed nodes would never stop.

**How it showed.** In the simulation, the nodes that `recover` had removed ran behind a partition and decommissioned the survivor. After the partition they kept serving, and the recovered cluster stopped.

**Cause.** They no longer called the survivor. It called their first seed, whose cluster had removed it, and took that for a recovery.

**Fix.** Each voter calls one former member's address every 5 s, in turn. The answer about a removal now has the callee's timeline, which shows which cluster is the recovery.

At first the recovery always prevailed. Then the recovery of a decommissioned node's directory, started at its old address, stopped a healthy cluster. No log orders the decommission and the recovery, but the timeline shows whether the original cluster was ever lost.
So if each has removed the other, the original stops only if it has had a full stop since the histories forked. Otherwise the recovery stops.

**Cost.** Those calls, which continue for as long as the metadata names the node. Such a directory still stops a cluster that has had a full stop since that node failed.
And a recovery stops, as before, if a node of the original cluster ran throughout and that cluster has decommissioned the survivor.

**Test.** `SecondClusterTest.removedNodesThatHaveDecommissionedTheSurvivorStopAfterThePartition` failed without the fix, for a survivor that is no seed. `theRecoveryOfADecommissionedNodeDoesNotStopTheRunningCluster` has the other order.
