package org.nunatak.storage.staging;

import java.util.List;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * Marks a load all of whose retractions name present statements. A statement that it both retracts
 * and adds then stays as it is, and gets no new version.
 *
 * @param incompleteKeys where the store lacks segments of the load. It keeps no rows there, since a
 *     retraction whose add it lacks would outlast the copy from a complete replica
 */
public record Replacement(List<OrderInterval> incompleteKeys) {
  List<KeyInterval> findIncompleteIntervals(IndexOrder order, KeyInterval bounds) {
    return incompleteKeys.stream()
        .filter(keys -> keys.order() == order && keys.interval().overlaps(bounds))
        .map(OrderInterval::interval)
        .toList();
  }
}
