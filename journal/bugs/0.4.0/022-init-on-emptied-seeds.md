# Bug 22: A second cluster on emptied seeds kept serving after the partition (open in part)

**Found by** an independent tester of membership, recovery and clocks (a model).

**How it showed.** The two seeds of five nodes lost their disks, and `cluster init` ran on them while the others were paused. Afterwards both clusters served different data.

**Cause.** A node that another cluster called as its member halted only if it had no peers.

**Fix.** It also halts if the caller has a leader, and its own metadata knows neither the caller nor that leader. The first condition keeps one stray node of a lost cluster from stopping its restored successor.
The second keeps removed nodes from stopping the recovered cluster ([bug 21](021-removed-nodes-second-cluster.md)). The ages of the clusters are not compared, since that would depend on clocks.
The second condition missed later members, and [a comparison of both clusters](../../second-clusters.md) has replaced it.

**Cost.** A machine must be decommissioned before another cluster uses its address and port.

**What remains** (`init_on_emptied_seeds`). During the partition, the emptied seeds cannot be told from new machines: their disks are empty, their settings name only each other, and no other message arrives. A first installation has exactly these inputs, and `cluster init` must succeed there. If it outlasts five repair delays and the first cluster has replaced and removed them, it no longer calls them as members.
Halting on its calls to the first seed would cover that, but would stop for good any node of another cluster at an address that an old `join` list still names.

**Test.** `SecondClusterTest.aClusterOnEmptiedSeedsStopsAfterThePartition` failed without the fix. The scenario `members-j11-init-on-emptied-seeds` failed on 0.4.0, and passes with its control.
