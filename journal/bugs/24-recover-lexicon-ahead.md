# Bug 24: After `recover`, survivors gave one term different IDs, and `check` passed

**Found by** an independent tester who followed up leads (a model).

**How it showed.** A survivor had copied lexicon shards from a peer that was ahead of the kept position. It appended new terms at other
indexes than its peer, answered with wrong literals, and then halted. A later tester showed the same for a learner, without any damage.

**Cause.** A copy takes a shard up to its source's end, and the plan knew no shard lengths. `check` took each length from one replica.

**Fix.** Reports have a digest of each shard. Each shard is cut to the shortest copy among the replicas that have applied the most. The
survivors that have this prefix are its voters, and all others delete the shard, since lookups trust even one that is not served. Terms of lost
commits may so remain, unused and equal everywhere; no file says where the kept position ends in a shard. Where unconfirmed entries are kept, a
shard is also cut to the first ID that they predict. The first attempt kept the longest copy instead, which made the node that was ahead the only voter, and failed the scenario.
Statement versions after the kept position, which a full copy also brings, are [removed](82-recover-refuses-zone.md).

`check` now takes the greatest length of all replicas, and each replica must reach it within `--replica-timeout`.

**A later fix.** If the unconfirmed entries mint a load's staged terms and then predict IDs in the same shard, a copy that was ahead was cut
too late, and the node halted at the prediction. Reports now have a fingerprint of each staged term, and the plan subtracts those from the predicted index.
Ending the kept entries before the prediction was rejected, since they may have been acknowledged.
`SurvivorHistoryTest.removesLaterTermsBeforeAnUnconfirmedStagedBatch` showed the halt; it was not tried on real processes.

**Cost.** A survivor that lags in a lexicon range copies it again.

**Test.** `SurvivorHistoryTest.givesAllSurvivorsOneLexicon` and `ConsistencyCheckerTest.reportsALexiconReplicaThatIsLongerThanTheOthers`, which failed on the old classes.

**Scenario.** `followup-recover-lexicon-ahead` failed on 0.2.0, and passes with its control. So does the tester's scenario with a learner.
