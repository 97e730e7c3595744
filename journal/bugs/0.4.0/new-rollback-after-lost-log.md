# After the loss of a log, a rollback to 0.4.0 committed a keyed retry twice

**Found by** an independent tester of storage (a model), in the fixes of bugs [51](051-key-commits-twice-after-recover.md) and [103](103-damaged-log-entry.md).

**How it showed.** After the repair of a log, a retry got 504 from 0.5.0, and committed again on 0.4.0.

**Cause.** A `RetainKeys` without hashes stands for all keys. Release 0.4.0 reads it as none.

**Options.** The key of a damaged entry is unknown, so listing the intact ones is not enough. `ExpireKeys` makes 0.4.0 refuse only requests that arrived before it.

**Fix.** Before a repair or a recovery writes that record, it makes the directory require cluster version 5, as a finalization does. A refused repair does not.

**Cost.** The upgrade can no longer be rolled back, and its phase is `finalizing`. Release 0.4.0 could not start with the damaged log either.

**Tests.** `SoleLogRepairTest.onlyASuccessfulRepairPreventsARollback` failed without the fix. `SurvivorHistoryTest.aRecoveryWithoutALogRefusesEarlierBasesAndPreventsARollback` covers `recover`.
