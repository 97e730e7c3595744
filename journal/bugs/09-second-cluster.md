# Bug 09: An emptied first node founded a second cluster

**Found by** the project's own records, and reproduced by an independent tester of known issues (a model).

**How it showed.** The first node had no `--join`, and two others joined it. With an empty disk, and the others paused, the
same command served an empty graph and acknowledged an update, which was gone when the others resumed.

**Cause.** A node without a join list founded a cluster if nobody called it for 2 s. Its settings and its disk equal
those of a first start, which must serve, so no rule at that moment can be right. The fix has to act earlier, when such a node gets peers.

**Options.**

| Option | Verdict |
|---|---|
| A node without a join list admits nobody | Complete, but `cluster start` could not grow from one node, and every local script that joins a first node would break |
| Record the peers outside the data directory | Keeps those working, but is lost with the machine |
| The record in the user's state directory | Not built. It outlives a deleted test directory, so the next run would wait for peers that are gone |
| A command that founds the cluster, which no start repeats | Complete, and not built: no released start command, service unit or container would create a cluster any more |
| The record on nodes with a join list too | Not built. It helps only if several data disks are lost without the directories above them, and a cluster that is rebuilt from a backup would wait for its lost machines |
| The record beside the data directory for peers on the same machine, and a refusal for all others | Chosen. Whatever loses the machine then loses the peers too |

**Fix.** `JoinList`. Before the leader admits a node, and before a member starts, a node without other seeds writes
`DIR.peers`, or refuses. An empty node treats that file as its join list.

**What remained** until [`cluster init`](../cluster-init.md) replaced this fix. If every node of a join list is emptied, or the file is lost together with the directory, while all other
members are unreachable for the 2 s, the listed nodes are in exactly the state of a first start. They found a cluster. A
single such node still halts when the first cluster reaches it.

**Cost.** A cluster of several machines needs `join` on every node, also the first. A single node must be restarted once before
other machines join it. One small file lies outside the data directory.

**Test.** `FoundingTest.anEmptiedNodeWithoutAJoinListWaitsForItsCluster` failed before the fix, with two logs. Two more tests there cover the refusals.

**Scenario.** `known-second-cluster` failed on 0.2.0, and passes with its control.
