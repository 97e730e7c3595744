package org.nunatak.readcopy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.nunatak.gateway.context.Column;

/**
 * Columns that some nodes copy together, and the query shapes that go to those nodes. Not
 * thread-safe.
 */
final class Profile {
  final long id;
  final long createdNanos;
  final Set<Column> columns = new TreeSet<>();

  /** The newest node is the last. */
  final List<Long> nodeIds = new ArrayList<>();

  /** The columns that a node must serve to get each shape's queries. */
  final Map<ShapeDemand, Set<Column>> columnsByShape = new LinkedHashMap<>();

  Profile(long id, long createdNanos) {
    this.id = id;
    this.createdNanos = createdNanos;
  }

  Set<Column> listUsedColumns() {
    Set<Column> used = new TreeSet<>();
    columnsByShape.values().forEach(used::addAll);
    return used;
  }

  double getSavedNanos(long nowNanos) {
    return columnsByShape.keySet().stream()
        .mapToDouble(shape -> shape.getSavedNanos(nowNanos))
        .sum();
  }

  double getWorkNanos(long nowNanos) {
    return columnsByShape.keySet().stream()
        .mapToDouble(shape -> shape.getWorkNanos(nowNanos))
        .sum();
  }
}
