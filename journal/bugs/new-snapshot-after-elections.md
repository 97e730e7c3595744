# A node that missed two elections cannot read a known snapshot without a leader

**Found by** an independent tester of this release's fixes (a model). It comes from the check that a peer shares this node's history.

**How it showed.** One of five nodes learned of a snapshot and was paused during two elections. Three others stopped. Its query at that snapshot got 503, although the fifth node had every range.

**Cause.** `LeaderTracker.checkSharedHistory` accepted only the applied leadership and the two of the last heartbeat. The reader's was an older ancestor.

**Fix.** A replica keeps the whole lineage that it has applied, also in its checkpoint. A request names its sender's leadership and the last position that the sender has applied or knows as a snapshot.
`AppliedHistory` accepts an earlier leadership only if that position is not past its end.

The tester suggested accepting every leadership of the lineage. That would answer a node whose leadership is an ancestor, but which has applied commits of it that the cluster has lost. The old check
had that flaw for the leadership before the current one.

**The opposite case.** A replica that has learned of the reader's leadership neither from a heartbeat nor from a voter's log cannot tell whether its own last commits were lost, and 0.3.0 refused the read.
The reader can tell. So the replica now answers with its own point, taken after the read, and the reader checks that. The first draft left every doubtful case to the reader; `DivergedReaderTest` showed that the replica must still
refuse a reader that is past the end of a leadership that it knows. `LeaderlessReadTest.readsFromAReplicaThatMissedAnElection` is the test.

A tester saw such a replica answer in 0.3.0, and real processes repeated that with read copies off. It is no flaw: in the simulation the replica had first fetched the new leadership's records from the reader,
which was a log voter, and that fetch compares the log hashes. So the test's reader is no voter.

**Cost.** 16 more bytes per request, and up to about 30 kB in a checkpoint.

**Tests.** All four cases of `LeaderlessReadTest.readsAfterMissedElectionsOrARestartOfTheReplica`, and `DivergedNodeTest.isAnsweredByNoNodeThatKnowsTheEndOfItsLeadership`, failed before the fix.
With read copies off, the tester's scenario failed before it and passes now. With them on, it once passed without the fix.
