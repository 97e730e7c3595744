package org.nunatak.admin.job;

import org.nunatak.runtime.Since;

/**
 * What a job has done.
 *
 * @param backupNumber the backup that was written or restored, or the last one verified; else 0
 * @param timestamp the snapshot that was read, or the last commit of a restore or a load
 * @param statementCount that of the snapshot, of the restored graphs, or of a load's input
 * @param byteCount the bytes that were written or verified
 * @param heldLoadId 0 unless a load is held instead of committed
 */
public record JobResult(
    int backupNumber,
    long timestamp,
    long statementCount,
    long byteCount,
    @Since(6) long heldLoadId) {
  public JobResult(int backupNumber, long timestamp, long statementCount, long byteCount) {
    this(backupNumber, timestamp, statementCount, byteCount, 0);
  }
}
