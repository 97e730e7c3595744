package org.nunatak.placement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;

/** What the leader believes about the size and the read load of one range. */
final class RangeEstimate {

  final long creationNanos;
  long byteCount;

  /** Read work per second over all replicas. */
  final SustainedRate readWork = new SustainedRate();

  /** Whether a replica has reported exactly this span. */
  boolean isMeasured;

  /** Whether the values are measured or inherited from measured ones. */
  boolean isKnown;

  @Nullable Key middleKey;
  List<Key> readSamples = List.of();

  /** When balancing may move the range again. */
  long nextMoveNanos;

  RangeEstimate(long creationNanos) {
    this.creationNanos = creationNanos;
    nextMoveNanos = creationNanos;
  }
}
