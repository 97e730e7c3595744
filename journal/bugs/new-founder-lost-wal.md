# New bug: a founder that lost its write-ahead log refused to start, although its peers had the data

**Found by** an independent tester of the cluster (a model), from an earlier tester's lead.

**How it showed.** A founder took commits alone until `max-log-size` had released the log past its last replica checkpoint. The cluster grew to three, and the founder then lost
its write-ahead log before its next checkpoint. It exited with status 70 at each start: "no other node has ...; restore a backup". Release 0.2.0 does the same.

**Cause.** `ReplicaWriter.checkReplaceable` took the range map of a `Reset` for the current one. It is that of the oldest retained checkpoint, here from the founder's time alone.

**Fix.** The check has the exemption that `RecordApplier` already had for a replay: the node was not marked as unreplicated at its start, and the replication factor is above 1. Both call `mayHavePeerCopies`.

**Cost.** If the peers have lost that data too, such a node waits for a copy instead of exiting, like any other replica.

**Tests.** `FounderResetTest.copiesTheReleasedCommitsFromNodesThatJoinedLater` failed without the fix, as did the tester's scenario. `haltsIfItHasTheOnlyCopy` covers the check itself.
The first version filled the log with small commits and passed without the fix, because the replica kept taking checkpoints. A larger memtable did not prevent them; a few large entries did.
