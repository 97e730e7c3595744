# Bug 15: `recover` said that it kept commits that were lost

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A former leader was recovered alone. The command printed "every commit up to timestamp 854", and the commits that the
next leader had acknowledged at 737 to 755 were missing.

**Cause.** The timestamp was the end of the survivor's log, committed or not.

**Fix.** `Kept` is now the last position that some survivor knows to be committed: from a log's sync mark, or from a replica whose hash
matches the log. The entries after it are still kept, because an up-to-date voter has acknowledged commits there, and are printed as `Unconfirmed`.

**Cost.** None.

**Test.** `SurvivorHistoryTest.doesNotClaimTheTimestampsOfUncommittedEntries`, which failed on the old classes.

**Scenario.** `operator-recover-printed-timestamp` failed on 0.2.0, and passes with its control.
