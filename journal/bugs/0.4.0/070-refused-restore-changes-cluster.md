# A restore changed a cluster that it then refused

**Found by.** An independent tester who followed up on other testers' suspicions (a model).

**How it showed.** A cluster with bound shapes got the backup's roles and lost its timestamps before the job failed.

**Cause.** Only the first publication noticed the bindings.

**Fix.** `RestoreAdmission` checks bindings, and that all nodes are up, before the first change. The search for the same mistake found two more late failures.
Term IDs that the cluster had given to other terms were found after the timestamps were abandoned; a job now compares the first terms of each shard beforehand, and a stream mints its terms first.
A damaged record or named snapshot was found after the first commit; those are now read beforehand. On a cluster without terms that read follows the new timeline, so that it survives the loss of a node.

**Cost.** A restore of several commits reads the later ones twice.

**Test.** `RestoreAdmissionTest.refusesBoundShapesAndRolesBeforeAJobStarts` and `aClusterWithOtherTermsKeepsItsTimestamps`; `ArchiveVerificationTest.aRestoreFindsADamaged...`.
