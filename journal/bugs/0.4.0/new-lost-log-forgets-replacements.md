# After the loss of a log, a retraction that collided with a replacement committed

**Found by** an independent tester of storage (a model), in the fix of [bug 103](103-damaged-log-entry.md). Reading the code showed the same in a `recover` without a log.

**How it showed.** A retraction with an old `snapshot` got 409, and 204 after a restart with a damaged log.

**Cause.** Only the log knows the statements that a replacement kept. The new log named no replacement, and the old snapshots stayed valid bases.

**Options.** A damaged entry may itself be a replacement, so repeating the intact ones is not enough. Raising the watermark would also expire all keys, and end the reads of old snapshots.

**Fix.** The new log retains `GraphReplacement.createUnknown`, which is repeated and expires like any replacement. Across it, the retraction of a present statement cannot be validated. Its graph ID is a reserved value, because 0.4.0 fails on an empty list.

**Cost.** Such a retraction gets 410 even if no graph was replaced.

**Tests.** `SoleLogRepairTest.refusesARetractionThatALostReplacementMayCollideWith` and `SurvivorHistoryTest.aRecoveryWithoutALogRefusesEarlierBasesAndPreventsARollback` failed without the fix. `LoadValidationTest` covers loads.
