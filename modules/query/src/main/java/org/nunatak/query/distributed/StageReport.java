package org.nunatak.query.distributed;

/**
 * The measurements of one stage.
 *
 * @param byteCount the size of its output
 * @param elapsedNanos the time until its last node had finished
 * @param meanTaskNanos the mean time on one node, which is much less if the work is uneven
 */
public record StageReport(
    int nodeCount, long byteCount, long elapsedNanos, long meanTaskNanos, long processedRowCount) {}
