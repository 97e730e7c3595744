# A large update changed a trial after a query had read it as locked

**Found by** an independent tester of history (a model), on three processes with default settings. The journal had described the anomaly, and taken it to need data that keeps changing.

**Symptom.** An update of 120,000 measurements required the status "open". Two trials were locked while it ran, and a query read the second as locked. The update then changed its values.

**Cause.** Two commits to one predicate, in different halves of the log positions, made it "contended". The update was then ordered before both locks, and the query saw a state that no serial order has.

**Fix.** No update is reordered, which also fixes [bug 58](058-small-update-reordered.md). The tester suggested reordering only before added matches. A guard with `NOT EXISTS` is broken by an added
statement, as a second scenario showed, so that would have kept the wrong answer.

**Cost.** See [serializable updates](../../serializable-updates.md#reordering-is-removed). An update of 80,000 changes beside 20 locks a second took 3.1 s instead of 2.0 s (one run each; each evaluation included a delay of 1 s).

**Test.** `UpdateOutcomeTest.anUpdateFollowsEveryCommitWithALowerTimestamp`.
