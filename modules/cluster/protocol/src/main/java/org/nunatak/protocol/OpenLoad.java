package org.nunatak.protocol;

import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Since;

/**
 * A bulk load that is neither published nor aborted.
 *
 * @param loadId the log position at which the load began
 * @param isStaging whether replicas hold its segments, so that balancing must not move ranges
 * @param segmentDigest see {@link LogRecord.FixLoadSegments}
 * @param expiryEpochMillis when the leader aborts a load with a {@code hold}
 */
public record OpenLoad(
    long loadId,
    boolean isStaging,
    @Since(5) @Nullable String segmentDigest,
    @Since(6) @Nullable LoadHold hold,
    @Since(6) long expiryEpochMillis) {
  OpenLoad(long loadId, boolean isStaging, @Nullable String segmentDigest) {
    this(loadId, isStaging, segmentDigest, null, 0);
  }
}
