# The successor of an incomplete leader could accept writes

**Found by** `DivergedNodeTest`, when an unrelated timer shifted the schedule of the simulation. The handover and the poll were the same in release 0.4.0.

**How it showed.** All voters were rolled back, and a non-voter returned with 20 lost commits before the next write. The cluster refused service for a minute,
as [promised](../../../docs/guarantees.md#losses-that-leave-no-trace). Then the sixth successor of the leader acknowledged three commits, at the positions after its own records.

**Cause.** An incomplete leader hands over after 10 s, and only that leader knew of the loss. Each successor served once more than half of the nodes had reported,
which raced with the history check of the node that has the commits. A write that wins the race makes that node diverged, so it stops.

**Wrong guess.** The first report took the timestamps 45 to 47 for the indexes of the attempts, which suggested a slow start of the node. They were the last three of 600.

**Fix.** An incomplete leader sends `log.noticeIncomplete` to all voters at each tick. Until a leader of a later term has served, a voter that wins an election
waits for the reports of all nodes, or for 2 s. The node with the commits never reports, so its check has that long to arrive.

| Rejected option, not built | Reason |
|---|---|
| Wait after an election with the cause `incomplete_log` | Misses a crash of the incomplete leader |
| Every new leader waits for all nodes | Adds 2 s to each failover |

A leader that has [missed the notice](new-successor-missed-notice.md) fetches it from the other voters.

**Cost.** After that node is stopped, service resumes 2 s later than before. A node that is silent for those 2 s counts as stopped. A voter of release 0.4.0 neither sends nor uses the notice.

**Test.** `DivergedNodeTest.theSuccessorOfAnIncompleteLeaderWaitsForADelayedHistoryCheck` delays the check by 700 ms. It failed without the fix, after a handover and after a crash.
