# A recovered copy stopped a healthy cluster

**Found by** an independent tester of loads (a model), in the fix of [bug 21](021-removed-nodes-second-cluster.md). Release 0.4.0 did not have it.

**How it showed.** A recovered copy of a member ran at the address of a decommissioned seed. At the next restart of a voter, or a pause of the leader, the voters exited and refused to start again.
The tester also suspected that a copy with several survivors stops the nodes at their old addresses, if the cluster no longer knows the ID of the copy's leader. The simulation confirmed that.

**Cause.** Any recovery that had removed the caller's ID stopped it, at any address. A caller with an unknown ID counted as unrelated. The previous repair had only removed one of the calls.

**Fix.** [One rule](../../second-clusters.md) for all contacts: the recovery must answer at the recorded address of a member that it continues, and a related caller stops nobody.

**Cost.** Removed nodes then kept serving if the survivor had [moved](new-moved-survivor.md), or [if they had removed it](new-decommissioned-survivor.md). They are now suspended, and so is a healthy cluster in which no copied node answers.

**Test.** Seven cases of `SecondClusterTest` failed without the fix: `aRecoveredCopyAtAnotherNodesAddressDoesNotStopTheCluster`, and those that are now `theRecoveryOfADecommissionedNodeSuspendsTheClusterUntilItIsDismissed` and `aRecoveredCopyWhoseLeaderTheClusterHasForgottenDoesNotHaltIt`.
