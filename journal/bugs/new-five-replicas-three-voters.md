# New bug: With five replicas, a new cluster acknowledged commits on three log voters

**Found by** an independent tester of the fix of bug 6 (a model), by reading.

**How it showed.** In 8 of 119 simulated first starts of five nodes with `replication-factor` 5, the log had three voters at the first
acknowledgement. The loss of two disks, which that factor promises to survive, could then have taken the log's majority. It was not tried on real processes.

**Cause.** `InitialReplication` asked for at most three log voters. Each start evaluates it again, and a cluster of five
falls back to three voters while a node is dead.

**Fix.** It asks for five, and each node records in its identity file that the replication was complete. So no later state can make a cluster
look new. That also covers a suspected decommission that leaves two voters, which 90 simulated attempts did not produce.

**Cost.** One more write of the identity file per node.

**Test.** `FoundingTest.withFiveReplicasTheFirstCommitHasFiveLogVoters` failed before the fix.

**The same exposure later.** An independent tester of this fix (a model) let one of five nodes stay down, and then emptied two of the three remaining voters, which stopped
the cluster. I had seen that fallback and taken it for harmless. With this factor, a dead node without a replacement now stays one of five voters.
`withFiveReplicasADeadNodeWithoutAReplacementStaysALogVoter` failed before that.
