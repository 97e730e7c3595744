package org.nunatak.readcopy;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import org.nunatak.gateway.context.Column;

/**
 * Columns that some nodes copy together, and the query shapes that go to those nodes. Not
 * thread-safe.
 */
final class Profile {
  /** One node for a query, and another one for its hedge. */
  static final int MIN_NODE_COUNT = 2;

  /** A decision is reversed only at this many times less demand than led to it. */
  static final int HYSTERESIS_FACTOR = 4;

  private static final Duration MIN_LIFETIME = Duration.ofMinutes(5);

  final long id;
  final Set<Column> columns = new TreeSet<>();

  /** The newest node is the last. */
  final List<Long> nodeIds = new ArrayList<>();

  final Set<ShapeDemand> shapes = new LinkedHashSet<>();

  /** The estimated size of {@link #columns} at the end of the last packing. */
  long byteCount;

  /** The last time at which the queries justified all {@link #nodeIds}. */
  long surplusStartNanos;

  private final long createdNanos;

  Profile(long id, long createdNanos) {
    this.id = id;
    this.createdNanos = createdNanos;
    surplusStartNanos = createdNanos;
  }

  boolean isMature(long nowNanos) {
    return nowNanos - createdNanos > MIN_LIFETIME.toNanos();
  }

  /** Returns each column as often as a shape uses it. */
  Multiset<Column> countUsedColumns() {
    Multiset<Column> used = TreeMultiset.create();
    shapes.forEach(shape -> used.addAll(shape.placedColumns));
    return used;
  }

  double sumShapes(ToDoubleFunction<ShapeDemand> getValue) {
    return shapes.stream().mapToDouble(getValue).sum();
  }
}
