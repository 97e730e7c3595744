# A leader that resumed from a pause advised a recovery

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After a SIGSTOP of some seconds, the leader of a healthy cluster logged "a node has applied an entry ... that this log lacks", advised `nunatak recover`, and stepped down.

**Cause.** It sent a heartbeat before it learned of the new term. A node with the successor's entries asked it to check them, and it took them for lost ones.

**Attempts.** Two fixes were rejected without a trial. A delay before the message would not outlast a second pause. A record that must commit first would cover one more of the node's positions.

**Fix.** The leader still stops serving at once. It logs only after a majority of the voters has answered a `TermProbe` without a later term, which rules out a successor.

**A wrong guess.** The tester suspected that a late first heartbeat could make such a leader answer `DIVERGED`, which stops the node. For that, the node's leadership at the heartbeat's position must be an earlier one.
But a leadership starts only after its empty first entry is delivered, and its mark begins at or before that entry. If its first record was lost, the node names the successor's mark, which begins after every change in the deposed leader's log.
The test asserts the position of a real first heartbeat, and the answer; the case of the lost record was only read.

**Cost.** One round of probes before the message.

**Test.** `DivergedNodeTest.aDeposedLeaderNeitherReportsALossNorStopsANodeOfItsSuccessor` failed without the fix. `theClusterRefusesServiceIfTheCommitsReturnBeforeItsNextWrite` now requires the message for a real loss.
