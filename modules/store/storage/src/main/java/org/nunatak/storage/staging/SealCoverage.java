package org.nunatak.storage.staging;

import java.util.List;
import java.util.stream.Stream;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * The keys for which a seal includes every segment of its load. A store that loses a seal may be
 * sealed again with fewer segments, while an earlier attempt's publication still names it.
 *
 * @param intervals maximal, so no two are adjacent
 */
public record SealCoverage(List<OrderInterval> intervals) {
  public static final SealCoverage ALL =
      new SealCoverage(
          Stream.of(IndexOrder.values())
              .map(order -> new OrderInterval(order, KeyInterval.ALL))
              .toList());

  public boolean encloses(IndexOrder order, KeyInterval interval) {
    return intervals.stream()
        .anyMatch(covered -> covered.order() == order && covered.interval().encloses(interval));
  }
}
