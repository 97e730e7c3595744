# `recover` forgot idempotency keys and replacements although a log had survived

**Found by** an independent tester of this release's fixes (a model), from reading the code.

**How it showed.** Three real nodes with `max-log-size = 2m` acknowledged a keyed insert. One node missed a load, and was the only survivor while it
copied that. After `recover`, which kept the insert, a retry with the same key inserted it again. In the simulation, a retraction also missed its conflict with a kept replacement.

**Cause.** Voters derive both from the log, and the leader repeats them before the log releases their records ([bug 28](28-key-forgotten-with-log.md)).
A plan that rewinds ([bug 82](82-recover-refuses-zone.md)) cuts those repetitions off, or starts a new log if the old one begins after the kept position.

**Fix.** A report lists the keys and replacements of its log (`RecentOutcomes`). The plan repeats those that the continued log would lack.
A retry with such a key gets 504 and applies nothing. Raising the watermark to the kept position would also have hidden the replacements, but would rule out `revert` after a recovery.

**What remains.** Keys of commits that no surviving log reaches are unknown. A repeated key does not name its exact position, so the retry of a lost commit can get 504 too.

**Cost.** 16 bytes of the report per key in the log.

**Test.** `SurvivorHistoryTest.keepsKeysAndReplacementsThatTheLogRepeatsAfterTheKeptPosition`, for a cut log and a new one. Without the fix, both cases commit the retry and the retraction.
