package org.nunatak.query.distributed;

/**
 * The measurements of one stage.
 *
 * @param byteCount the size of its output
 * @param elapsedNanos the time until its last node had finished
 * @param meanTaskNanos the mean time on one node, which is much less if the work is uneven
 * @param callCount the calls that started its tasks and that pulled their input
 * @param roundCount the sequential round trips from the start of the fragment to the end of the
 *     stage
 */
public record StageReport(
    int nodeCount,
    long byteCount,
    long callCount,
    int roundCount,
    long elapsedNanos,
    long meanTaskNanos,
    long processedRowCount) {}
