# A restore to a point reported the count of its backup

**Found by.** An independent tester (a model), who reproduced a limit that the project's own records admitted.

**How it showed.** The result had 100 statements for a snapshot with 1.

**Cause.** `RestoreAttempt` returned the manifest's count.

**Fix.** After a replay, the job counts the restored snapshot. The replay cannot compute the count, since an add or a retraction may have no effect.

**Cost.** One scan of the SPO index through the job's node.

**Test.** `RestoredCatalogTest`, in each restore.
