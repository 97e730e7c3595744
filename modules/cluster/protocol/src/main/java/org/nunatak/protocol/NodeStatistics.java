package org.nunatak.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Since;
import org.nunatak.storage.key.Key;

/**
 * The size and load of one node's filled replicas, reported about once a second.
 *
 * @param stolenCpuFraction always 0; cluster version 5 encodes it
 * @param retainedBytesBySnapshot see {@code StoreView#getRetainedBytesBySnapshot}
 * @param delayNanos see {@link PeerHealth#getOwnDelay}; 0 before cluster version 6
 * @param remainingWarmUp see {@code Environment#getRemainingWarmUp}
 */
public record NodeStatistics(
    long nodeId,
    long usableDiskBytes,
    double stolenCpuFraction,
    List<RangeStatistics> ranges,
    @Since(value = 4, ignorable = true) Map<Long, Long> retainedBytesBySnapshot,
    @Since(value = 6, ignorable = true) long delayNanos,
    @Since(value = 6, ignorable = true) double remainingWarmUp) {
  public NodeStatistics withRemainingWarmUp(double fraction) {
    return new NodeStatistics(
        nodeId,
        usableDiskBytes,
        stolenCpuFraction,
        ranges,
        retainedBytesBySnapshot,
        delayNanos,
        fraction);
  }

  /**
   * One replica. Read work counts a seek as 1 and a scanned row as a fraction of that.
   *
   * @param rowCount estimates the statements; 0 for the lexicon
   * @param middleKey a key that halves the stored rows, if there are enough
   * @param readWorkPerSecond the read work on this node since the previous report
   * @param readSamples keys sampled in proportion to that work, sorted
   */
  public record RangeStatistics(
      Span span,
      long byteCount,
      long rowCount,
      @Nullable Key middleKey,
      double readWorkPerSecond,
      List<Key> readSamples) {}
}
