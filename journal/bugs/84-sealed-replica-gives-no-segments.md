# Bug 84: A load fails at its end, because a sealed replica gives no segments to another

**Found by** an independent tester of loads (a model), who confirmed a limit that the project's journal had recorded.

**Symptom.** One replica missed the staging and the seal, and another died as it returned. The load failed after 60 s, although a
majority was up and one of its nodes had all the data.

**Cause.** A replica deleted its staged segments when it sealed the load, so none could be copied from it.

**Fix.** It keeps them until the load is published or aborted, also across a restart, and `LoadSealer` copies from sealed replicas too.
Damage to a kept segment that the seal does not use does not discard the seal.

**Cost.** Staged and merged segments are both on disk until the publication, where they were only until the end of the merge. The peak is the same.

**Not changed.** A replica that has sealed an incomplete set, because a copy to it failed just before, still cannot take the rest. Sealing it
again would drop rows that an earlier attempt may already have counted.

**Tests.** `SealedReplicaTest` and `LsmStoreTest.aSealedLoadGivesItsSegmentsUntilItIsPublishedAndTakesNoOthers` failed without the fix.

**Scenario.** `loads-sealed-replica-gives-no-segments` failed on 0.2.0. It passes, with its control.
