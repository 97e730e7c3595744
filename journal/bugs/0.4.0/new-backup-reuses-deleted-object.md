# A backup succeeded although an object that it reuses was deleted while it ran

**Found by.** A reviewer of the jobs (a model), by reading.

**How it showed.** With the data objects of backup 1 deleted during backup 2, as a lifecycle rule could do, backup 2 succeeded and could not be restored. A backup into a local directory did the same.

**Cause.** The base was verified only before the backup. A job also kept that result for all its retries.

**Fix.** Just before the manifest, the nodes, or the local command, check that every index and data object that it needs exists and is long enough. Each attempt repeats this check.
Reading the frames again was rejected, since it doubles the cost of an incremental backup. No check can cover a deletion after it; `--verify` finds those.

**Cost.** One metadata request for each data object of about 4 MiB, and one read of each index.

**Test.** Both cases of `SharedStorageJobTest.aBackupStoresNoManifestIfAReusedObjectIsDeletedWhileItRuns` failed without the check.
