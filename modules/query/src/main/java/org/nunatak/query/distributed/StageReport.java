package org.nunatak.query.distributed;

/**
 * The measurements of one stage.
 *
 * @param byteCount the size of its output
 * @param elapsedNanos the time until its last node had finished
 */
public record StageReport(int nodeCount, long byteCount, long elapsedNanos) {}
