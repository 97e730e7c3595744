# An owner without its mount completed a backup on its local disk

**Found by.** An independent tester of backups (a model).

**How it showed.** After a restart in which the owner's mount failed, a backup and an export succeeded, and the storage had neither.

**Cause.** The plan was the marker by which nodes compare their storage, and every attempt created it where it was absent.

**Options.**

| Option | Verdict |
|---|---|
| A checkpoint once the plan is stored | A crash between the two still permits a second plan |
| A random marker for each attempt | A single node would still move to the mount point |
| Write the plan in the request that starts the job | Complete, but turns failed jobs into refused requests, and makes the start slow |
| Give the tasks of a node without the storage to the others | Rejected: an owner with the wrong storage would then complete the job alone |
| A marker named by the job's ID, written once before the job exists | Chosen. It changes no log record, so it works before an upgrade is finalized |

**Fix.** `JobMarkers`. No attempt creates a marker. A job that 0.4.0 has started continues with its plan as the marker, which no attempt creates again.

**Cost.** A start needs one write, and gets 503 if that fails. A job that 0.4.0 started, and whose plan was not yet stored, retries until it is cancelled or times out.

**Test.** `SharedStorageJobTest.anOwnerWithoutItsMountWritesNoSecondPlan` failed when attempts could create the marker.
