package org.nunatak.simulation;

import java.util.List;
import org.nunatak.storage.Key;

/**
 * A commit or a load, as its client submitted it.
 *
 * @param adds the added quads, of which the first is unique to this change
 */
record Change(long baseSnapshot, List<Key> adds, List<Key> retractions) {
  Key getMarker() {
    return adds.getFirst();
  }

  @Override
  public String toString() {
    return "change %s (base %d, %d adds, %d retractions)"
        .formatted(getMarker(), baseSnapshot, adds.size(), retractions.size());
  }
}
