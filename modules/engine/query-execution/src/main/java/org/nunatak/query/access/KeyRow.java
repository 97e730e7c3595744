package org.nunatak.query.access;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** One row of a {@link RowReader}, with its whole key. */
record KeyRow(Key key, int prefixIndex) {
  /** Reads up to {@code limit} rows of a {@code reader} that has sought {@code prefixes}. */
  static List<KeyRow> readRows(RowReader reader, Prefixes prefixes, int limit) {
    long[][] keys = new long[IndexOrder.COLUMN_COUNT][];
    for (int column = prefixes.length(); column < keys.length; column++) {
      keys[column] = new long[limit];
    }
    int[] indexes = new int[limit];
    int rowCount = reader.readRows(keys, indexes, limit);
    for (int column = 0; column < prefixes.length(); column++) {
      keys[column] = new long[rowCount];
      Buffers.gatherValues(prefixes.columns()[column], indexes, rowCount, keys[column], 0);
    }
    return IntStream.range(0, rowCount)
        .mapToObj(row -> new KeyRow(Keys.readKey(keys, row), indexes[row]))
        .toList();
  }

  /** Writes this row at {@code rowIndex}, as {@link RowReader#readRows} does. */
  void copyTo(long[] @Nullable [] columns, int[] prefixIndexes, int rowIndex) {
    prefixIndexes[rowIndex] = prefixIndex;
    for (int column = 0; column < columns.length; column++) {
      if (columns[column] != null) {
        columns[column][rowIndex] = Keys.getValue(key, column);
      }
    }
  }
}
