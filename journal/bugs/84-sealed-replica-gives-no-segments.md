# Bug 84: A load fails at its end, because a sealed replica gives no segments to another

**Found by** an independent tester of loads (a model), who confirmed a limit that the project's journal had recorded.

**Symptom.** One replica missed the staging and the seal, and another died as it returned. The load failed after 60 s, although a
majority was up and one of its nodes had all the data.

**Cause.** A replica deleted its staged segments when it sealed the load, so none could be copied from it.

**Fix.** It keeps them until the load is published or aborted, also across a restart, and `LoadSealer` copies from sealed replicas too.
Damage to a kept segment that the seal does not use does not discard the seal.

**Cost.** Staged and merged segments are both on disk until the publication, where they were only until the end of the merge. The peak is the same.

**An incomplete seal.** A replica that had sealed an incomplete set, because a copy to it failed just before, could not take the rest, so the load failed if it needed that replica.
Discarding the seal would drop rows that an earlier attempt may have counted. So a seal can now be extended by further segments: the old one stays valid until the file of the new one is durable,
and a publication that arrives meanwhile uses the old one and writes its file again. `LoadSealer` extends a seal only for ranges that lack a majority, since that repeats
the merge and needs room for a second output.

**Tests.** Both cases of `SealedReplicaTest`, `LsmStoreTest.aSealedLoadGivesItsSegmentsUntilItIsPublished` and `SealExtensionTest` failed without the fixes. The last one
publishes or cuts the power after each step of an extension.

**Scenario.** `loads-sealed-replica-gives-no-segments` failed on 0.2.0. It passes, with its control.
