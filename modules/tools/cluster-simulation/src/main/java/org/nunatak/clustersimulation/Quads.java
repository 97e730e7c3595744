package org.nunatak.clustersimulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** Converts between flat arrays of quads or keys and {@link Key} values. A quad is its SPO key. */
final class Quads {
  private Quads() {}

  static long[] flatten(Collection<Key> keys) {
    return keys.stream()
        .flatMapToLong(key -> LongStream.of(key.first(), key.second(), key.third(), key.fourth()))
        .toArray();
  }

  static List<Key> toKeys(long[] columns) {
    List<Key> keys = new ArrayList<>();
    for (int offset = 0; offset < columns.length; offset += IndexOrder.COLUMN_COUNT) {
      keys.add(IndexOrder.SPO.getKey(columns, offset));
    }
    return keys;
  }

  /** Returns the key of {@code quad} in each order that holds it. */
  static Map<IndexOrder, Key> getKeysByOrder(Key quad) {
    long[] columns = {quad.first(), quad.second(), quad.third(), quad.fourth()};
    Map<IndexOrder, Key> keys = new EnumMap<>(IndexOrder.class);
    for (IndexOrder order : IndexOrder.values()) {
      if (order.includesGraph(quad.fourth())) {
        keys.put(order, order.getKey(columns, 0));
      }
    }
    return keys;
  }
}
