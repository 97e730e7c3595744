# Bug 12: A restarted joined loader exits 0 although none of its statements is stored

**Found by** an independent tester who followed up earlier finds (a model).

**Symptom.** A shard was killed after staging and started again while the first node's responses were lost. Both loaders exited 0, and
the store had the statements of the killed process.

**Cause.** Only the group on the first node knew the first process of the shard. The group on the second node gave the load's ID to the
new process, and later reported the first node's publication to it.

**Fix.** A load is begun for a fixed list of processes, which every member repeats with the load's ID; see
[bug 30](30-false-load-outcome.md). Every node refuses any other process, and publishes only with the data of all listed ones.
Recording the processes with the publication, as the report suggested, was not needed.

`LoadStager.stageSegment` also confirmed, without storing it, a segment that arrived after the seal. It now refuses it.

**Cost.** A loader that stages early, after repeated node failures, first waits until all shards have joined.

**Tests.** `LoadFaultTest.aNewLeaderRefusesARestartedShard` failed without the fix. `LsmStoreTest.aSealedLoadGivesItsSegmentsUntilItIsPublishedAndTakesNoOthers`
covers the late segment.

**Scenario.** `followup-joined-restart-exits-zero` failed on 0.2.0. It can no longer set up its trigger: it pauses shard 0 before the load
begins and waits for shard 1 to stage. A copy with the two shard numbers exchanged fails on 0.2.0, and passes now, with its control.
An independent tester of clients (a model) showed the same with a restart after the seal. That scenario, `tester-clients-restart-after-seal`,
failed on 0.2.0 and passes, with its control.
