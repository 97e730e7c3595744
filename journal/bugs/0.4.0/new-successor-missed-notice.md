# A leader that missed the notice of lost commits accepted writes

**Found by** reading the fix for [the successor of an incomplete leader](new-successor-of-incomplete-leader.md) (a model), and shown in the simulation.

**How it showed.** All voters were rolled back, and a non-voter returned with 20 lost commits. The leader's link to one voter failed just before the leader noticed the loss, and the leader crashed 200 ms later.
That voter was elected and acknowledged commits, although the third voter had the notice.

**Cause.** A new leader consulted only the notices that it had received itself.

**Attempts.** Two earlier tests passed without the fix. They cut the voter off for over 500 ms, and the other voter ignores such a candidate at first, so it won the election itself.

**Fix.** Each new leader calls `log.getIncompleteTerm` on the other voters, in parallel with its first heartbeat. It waits up to 2 s for the reports of all nodes, unless a majority of the voters has no unresolved notice.
So a notice that a majority holds reaches every successor. A field in the vote would save the call, but changes the messages of the log.

**Cost.** One call to each voter per election, whose round trip overlaps with that of the reports.

**Limits.** A leader that fails before its notice reaches a voter of the next majority equals one that the node never reached. A voter of release 0.4.0 has no notices and refuses the call,
which counts as its answer.

**Test.** `DivergedNodeTest.aSuccessorThatMissedTheNoticeWaitsForADelayedHistoryCheck`. Two of its four cases failed without the fix.
