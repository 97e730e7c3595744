# Bug 83: A joined load fails after the loss of a zone, a change of nodes, or a node's return

**Found by** an independent tester of loads and one who followed up earlier finds (both models).

**Symptom.** Joined loaders timed out while the first nodes were dead, and never met if the list of nodes changed between their starts.
A node that returned after 75 s aborted a load that had moved to another node.

**Cause.** Loaders met on "the first node that answers" of lists that could differ, and tried the dead ones again before every report.
A node whose loaders had left kept trying to publish, and then to abort.

**Fix.** Every node forwards the reports of joined loaders to the leader (`LoadGroups`), so a loader stays with any node that answers.
After a failure it probes the next nodes with overlapping requests. A node releases a group when it is no longer the leader, has had
no leader for 3 s, or has had no report for at most 30 s. A released `BulkCommit` starts no further attempt and no abort.
[Bug 30](30-false-load-outcome.md) describes what keeps a change of host safe.

**Cost.** See bug 30. After a change of leader, the publication starts again from the replicas' seals.

**Tests.** `LoadFaultTest.joinedLoadersMeetWhicheverNodesTheyReach` failed without the fix. `ReleasedLoadTest` failed when the release only
ended the keep-alive, as before. `aNewLeaderTimesOutAShardThatDiedBeforeTheLoadBegan` covers a gap of the first version, in which a new leader
waited 10 minutes for a dead shard to join: members now repeat that all had joined.

**Scenarios.** `loads-joined-zone-outage`, `loads-joined-node-order` and `followup-returning-node-aborts-load` failed on 0.2.0. All pass,
with their controls.
