package org.nunatak.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.row.VersionBatch;
import org.nunatak.storage.segment.SegmentEncoder;

/** Conversions between keys and the array interfaces of a store. */
public final class StoreReads {
  private StoreReads() {}

  static List<Key> readKeys(StatementCursor cursor, KeyInterval interval, int batchSize) {
    cursor.seek(interval.start().toArray(), interval.end().toArray());
    long[][] columns = new long[4][batchSize + 1];
    List<Key> keys = new ArrayList<>();
    for (int rowCount = batchSize; rowCount == batchSize; ) {
      rowCount = cursor.read(columns, 1, batchSize);
      for (int row = 1; row <= rowCount; row++) {
        keys.add(getKey(columns, row));
      }
    }
    return keys;
  }

  static Key getKey(long[][] columns, int row) {
    return new Key(columns[0][row], columns[1][row], columns[2][row], columns[3][row]);
  }

  static long[] flattenKeys(Collection<Key> keys) {
    return keys.stream().flatMapToLong(key -> Arrays.stream(key.toArray())).toArray();
  }

  /** Returns one version of each of {@code keys}, which are in the column order of the index. */
  public static VersionBatch createBatch(
      IndexOrder order, long[] keys, long timestamp, boolean isRetraction) {
    VersionBatch batch = new VersionBatch();
    long[] quad = new long[IndexOrder.COLUMN_COUNT];
    for (int offset = 0; offset < keys.length; offset += quad.length) {
      for (int column = 0; column < quad.length; column++) {
        quad[order.getQuadColumn(column)] = keys[offset + column];
      }
      batch.addVersion(order, quad, 0, timestamp, isRetraction);
    }
    return batch;
  }

  public static byte[] encodeLoadSegment(Collection<Key> keys, boolean isRetraction) {
    SegmentEncoder encoder = new SegmentEncoder();
    for (Key key : new TreeSet<>(keys)) {
      encoder.add(key.first(), key.second(), key.third(), key.fourth(), isRetraction);
    }
    return encoder.finish();
  }
}
