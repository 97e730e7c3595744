# A node that missed two elections cannot read a known snapshot without a leader (open)

**Found by** an independent tester of this release's fixes (a model). It comes from the check that a peer shares this node's history.

**How it showed.** One of five nodes learned of a snapshot and was paused during two elections. Three others stopped. Its query at that snapshot got 503, although the fifth node had every range.

**Cause, from reading the code.** `LeaderTracker.checkSharedHistory` accepts only the applied leadership and the two of the last heartbeat. The reader's is an older ancestor.

**Why it stays.** No fix was attempted: the check prevents wrong answers, and there was no time to test a wider one. Accepting every leadership of the applied lineage may fix it.

**Test.** The expected failure `test_snapshot_after_elections`.
