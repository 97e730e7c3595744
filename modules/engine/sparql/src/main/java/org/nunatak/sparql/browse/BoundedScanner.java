package org.nunatak.sparql.browse;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.access.RunFilter;
import org.nunatak.query.access.StatementSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Reads a bounded number of keys from sorted, disjoint intervals. A run is a sequence of keys whose
 * first {@code columnCount} columns are equal.
 *
 * @param graphs includes all graphs of {@code source}; replicas skip the statements of others
 */
record BoundedScanner(StatementSource source, GraphSet graphs, Deadline deadline) {
  /** Reading this many rows costs about as much as a local seek. */
  private static final int CHUNK_ROW_COUNT = 32;

  /** A reader requests few intervals per round, so groups of them are read concurrently. */
  private static final int GROUP_INTERVAL_COUNT = 32;

  private static final int CONCURRENT_GROUP_COUNT = 16;
  private static final int SCAN_ROW_COUNT = 4096;

  /** Returns the first key of each run, for at most {@code keyLimit} runs. */
  List<Key> readRunHeads(
      IndexOrder order, List<KeyInterval> intervals, int columnCount, int keyLimit) {
    List<List<KeyInterval>> groups = Lists.partition(intervals, GROUP_INTERVAL_COUNT);
    return groups.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_GROUP_COUNT,
                group -> readRuns(order, group, columnCount, 1, keyLimit / groups.size())))
        .flatMap(List::stream)
        .toList();
  }

  /** Visits all keys, however many there are. */
  void visitKeys(IndexOrder order, List<KeyInterval> intervals, Consumer<Key> visitor) {
    RowReader reader = source.openReader(order);
    reader.expectManyRows();
    reader.seekIntervals(intervals);
    long[][] columns = new long[IndexOrder.COLUMN_COUNT][SCAN_ROW_COUNT];
    int[] prefixIndexes = new int[SCAN_ROW_COUNT];
    int rowCount;
    do {
      deadline.checkActive();
      rowCount = reader.readRows(columns, prefixIndexes, SCAN_ROW_COUNT);
      for (int row = 0; row < rowCount; row++) {
        visitor.accept(new Key(columns[0][row], columns[1][row], columns[2][row], columns[3][row]));
      }
    } while (rowCount == SCAN_ROW_COUNT);
  }

  private static Key getRunEnd(Key key, int columnCount) {
    return Prefixes.createInterval(Arrays.copyOf(key.toArray(), columnCount)).end();
  }

  /** Returns the parts of {@code intervals} from {@code start} on. */
  private static List<KeyInterval> skipKeys(List<KeyInterval> intervals, Key start) {
    KeyInterval remainder = new KeyInterval(start, Key.MAX);
    return intervals.stream().filter(remainder::overlaps).map(remainder::intersect).toList();
  }

  /** Returns the first {@code keyLimit} keys. */
  List<Key> readKeys(IndexOrder order, List<KeyInterval> intervals, int keyLimit) {
    return readRuns(order, intervals, 1, keyLimit, keyLimit);
  }

  /** Returns the first {@code runKeyLimit} keys of each run, and at most {@code keyLimit} keys. */
  List<Key> readRuns(
      IndexOrder order,
      List<KeyInterval> intervals,
      int columnCount,
      int runKeyLimit,
      int keyLimit) {
    RowReader reader = source.openReader(order);
    if (runKeyLimit == 1 && columnCount <= RunFilter.MAX_COLUMN_COUNT) {
      reader.setRunFilter(new RunFilter(columnCount, graphs));
    }
    reader.seekIntervals(intervals);
    long[][] columns = new long[IndexOrder.COLUMN_COUNT][CHUNK_ROW_COUNT];
    int[] prefixIndexes = new int[CHUNK_ROW_COUNT];
    List<Key> keys = new ArrayList<>();
    Key runEnd = Key.MIN;
    int runLength = 0;
    while (true) {
      deadline.checkActive();
      int rowCount = reader.readRows(columns, prefixIndexes, CHUNK_ROW_COUNT);
      for (int row = 0; row < rowCount && keys.size() < keyLimit; row++) {
        Key key = new Key(columns[0][row], columns[1][row], columns[2][row], columns[3][row]);
        if (key.compareTo(runEnd) >= 0) {
          runEnd = getRunEnd(key, columnCount);
          runLength = 0;
        }
        if (++runLength <= runKeyLimit) {
          keys.add(key);
        }
      }
      if (rowCount < CHUNK_ROW_COUNT || keys.size() >= keyLimit) {
        return keys;
      }
      if (runLength >= Math.max(runKeyLimit, CHUNK_ROW_COUNT)) {
        reader.seekIntervals(skipKeys(intervals, runEnd));
      }
    }
  }
}
