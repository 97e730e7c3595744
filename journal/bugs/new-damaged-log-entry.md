# A damaged entry in the leader's log failed requests with 500 for good

**Found by** an independent tester of the core (a model).

**How it showed.** After one flipped byte, the change feed, snapshots by time and a keyed retry got 500 on every node, although two voters were intact.

**Cause.** A read of the log for a request failed only that request, so the leader kept leading and nothing replaced its log.

**Fix.** `LogStore.readEntries` halts the node, as a read for a follower already did, and fails the request so that it goes to the next leader. The next start
replaces the log. A sole voter keeps running, because its log would not open again.

**Cost.** An election, and a restart of that node.

**Test.** `VoterFilesTest.haltsWhenItReadsADamagedEntry`, which failed before.

**Scenario.** `tester-core-damaged-log-entry` failed on 0.2.0, and passes with its control.
