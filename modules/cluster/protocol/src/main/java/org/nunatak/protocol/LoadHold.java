package org.nunatak.protocol;

import java.util.List;
import org.nunatak.runtime.StoreException;

/**
 * A sealed load that waits for its owner to publish or abort it. See journal/held-loads.md.
 *
 * @param spans the keys for which replicas have sealed it
 * @param baseSnapshot where a replacement has read its graphs, or 0 if the load retracts nothing.
 *     The watermark does not pass it
 * @param retractionScope patterns that cover the retracted statements
 * @param replacedGraphIds in ascending order
 * @param isRebasable whether all graphs were read at {@code baseSnapshot}
 */
public record LoadHold(
    String user,
    String message,
    LoadPolicy policy,
    List<Span> spans,
    long baseSnapshot,
    List<Long> retractionScope,
    List<Long> replacedGraphIds,
    boolean isRebasable) {
  /** Every checkpoint of the log repeats the holds. */
  public static final int MAX_COUNT = 16;

  public static final int MAX_GRAPH_COUNT = 1 << 16;

  public static StoreException createMissingHoldException(long loadId) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "load %d is not held: it was published or aborted, or has expired".formatted(loadId));
  }
}
