package org.nunatak.admin.job;

/**
 * What a job has done.
 *
 * @param backupNumber the backup that was written or restored, or the last one verified; else 0
 * @param timestamp the snapshot that was read, or the last commit of a restore or a load
 * @param statementCount that of the snapshot, of the restored graphs, or of a load's input
 * @param byteCount the bytes that were written or verified
 */
public record JobResult(int backupNumber, long timestamp, long statementCount, long byteCount) {}
