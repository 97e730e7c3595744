# The wrong cluster stopped if removed nodes had decommissioned the survivor

**Found by** a reader of the fix of [bug 21](021-removed-nodes-second-cluster.md) (a model), who expected that the removed nodes would never stop.

**How it showed.** In the simulation, the nodes that `recover` had removed ran behind a partition and decommissioned the survivor. After the partition they kept serving, and the recovered cluster stopped.

**Cause.** They no longer called the survivor. It called their first seed, whose cluster had removed it, and took that for a recovery.

**Fix.** The answer about a removal now has the callee's timeline. A node stops only if that has all recoveries of its own timeline, and a further one. So neither the original cluster nor another recovery of it stops a recovered one.

**Failed attempts to stop the removed nodes.**

| Attempt | Result |
|---|---|
| Each voter calls the addresses of decommissioned nodes in turn | The removed nodes stopped. But a tester (a model) stopped a healthy cluster for good with a recovery drill on a decommissioned machine, and a recovered one with a second recovery |
| The same, only if the cluster has had a full stop since the histories forked | Any later restart of a healthy cluster meets that condition |
| The same, only for the decommissioned node's own ID | Not built. No log orders the decommission and the recovery, so the recovery of a dead node's old directory would still stop a healthy cluster |

The calls were removed, and returned with the suspension.

**Second fix.** Both clusters still served. A tester (a model) showed that this needs no operator: the removed nodes remove the survivor by themselves after five repair delays, once others have its replicas.
At first they still stopped if they called the survivor as a seed. That [stopped healthy clusters too](new-drill-stops-cluster.md), and [no evidence separates the two cases](../../second-clusters.md#why-the-ambiguous-cases-suspend).
So the removed nodes are now suspended, which a healthy cluster leaves without loss.

**Test.** In `SecondClusterTest`, `nodesThatHaveDecommissionedTheSurvivorDoNotStopTheRecoveredCluster`, `removedNodesCallADecommissionedSurvivor`, `theRecoveryOfADecommissionedNodeSuspendsTheClusterUntilItIsDismissed` and `twoRecoveriesOfOneClusterDoNotStopEachOther`; with processes, `test_decommissioned_survivor`.
