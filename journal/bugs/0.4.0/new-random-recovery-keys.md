# A recovery test expected keyed writes to succeed after every recovery

**Found by** `RandomRecoveryTest`, seed 2, when an unrelated timer shifted the schedule of the simulation.

**How it showed.** A load after the recovery failed with "its idempotency key may have been used".

**Cause.** The test was wrong. The replicas kept position 794, and the only surviving log ended at 625, so keyed writes get 504 for one key lifetime, as [documented](../../../docs/recovery.md).
The simulated clients give half of their writes a key. `nunatak load` sends none.

**Fix.** If the plan has unknown keys, the test checks that no surviving log reaches the kept position, and runs the same writes without keys.

**Test.** `SurvivorHistoryTest.aKeyThatNoSurvivingLogCoversIsUnknownUntilItsLifetimeHasPassed` now also publishes a load without a key while keyed writes fail.
