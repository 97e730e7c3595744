# Removed nodes kept serving if the survivor had moved

**Found by** the author of the [fix for drills](new-drill-stops-cluster.md) (a model), which caused it. Release 0.4.0 had it as part of [bug 21](021-removed-nodes-second-cluster.md).

**How it showed.** One node of five was recovered, and started at the address of a lost one. Three removed nodes returned, reached it, logged a warning and served the old state.

**Cause.** The guard could only stop a node for good. A drill whose original is down has the same disks and messages, so it let both clusters run, against the rule that safety comes first.

**Fix.** The nodes are [suspended](../../second-clusters.md#the-rule) until a survivor answers in their own cluster, or an operator deletes a file.

**Cost.** That drill causes an outage until its original returns.

**Test.** `test_moved_survivor`, and in `SecondClusterTest` `removedNodesStaySuspendedAfterMeetingAMovedSurvivor`, `oneCallFromTheRecoveredClusterSuspendsAllRemovedVoters` and `aSuspensionEndsWhenTheOriginalOfTheCopyAnswers`.
