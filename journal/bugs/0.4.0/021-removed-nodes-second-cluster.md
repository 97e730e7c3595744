# Bug 21: Nodes that `recover` removed served as a second cluster (open in part)

**Found by** an independent tester of membership, recovery and clocks (a model). The project's records had admitted it.

**How it showed.** One node of three was recovered. The other two returned with their directories, elected a leader, served the old state and acknowledged a commit, although they reached the recovered node.

**Cause.** They called it in their search for a leader, and discarded its answer because it named another cluster.

**Options.**

| Option | Verdict |
|---|---|
| Store the predecessor's cluster ID in the identity and the announcement | Not built. It changes a file and a message, and misses clusters that 0.4.0 recovered |
| Ask the other cluster whether it has removed this node's ID | Chosen. Every member already has those IDs, which are random |
| Also act on the calls that the recovered cluster makes | Not built. A recovery drill on a copy, with the production `join` list, would stop production |

**Fix.** `OtherClusterGuard` asks each node of another cluster that answers at a member's or a seed's address. A removed node halts with the flag `diverged`, so it stays down while the recovered cluster is unreachable, and `recover` still reads its files.
A voter calls all members once at its start, because the survivors need not be among the eight peers that it knows.

That question also stopped healthy clusters, and [a stricter rule](../../second-clusters.md) has replaced it.

**Cost.** One more call per member at the start of a voter. If an operator recovers a node while the majority still runs, that majority stops on contact, and needs its own `recover`.

**What remains.** While a partition separates them, or if neither cluster has an address of the other, the removed nodes serve (`removed_nodes_in_partition`). Compare a run in which the survivor was recovered with one in which it stayed down.
`recover` writes only to the survivor's disk, so the other two nodes have the same disks and messages in both. In the second run they must serve.
They stop after the partition, [also if they have decommissioned the survivor](new-decommissioned-survivor.md).

**Test.** Two cases of `SecondClusterTest` failed without the fix. `ForcedRecoveryTest` had a removed node running beside the survivor; that node is now cut off from it, so the test still checks which one a replacement joins.
The scenario `members-h12-removed-nodes-form-second-cluster` failed on 0.4.0, and passes with its control.
