package org.nunatak.query.access;

import org.nunatak.storage.key.Key;

/**
 * Tells a replica that a scan needs one statement of each run with equal leading key columns.
 *
 * @param columnCount the number of those columns, at most {@link #MAX_COLUMN_COUNT}
 * @param graphs the graphs in which that statement must be; the graph is the last key column
 */
public record RunFilter(int columnCount, GraphSet graphs) {
  public static final int MAX_COLUMN_COUNT = 2;

  /** Returns the first key after the run of {@code key}. */
  Key getRunEnd(Key key) {
    return columnCount == 1
        ? new Key(key.first() + 1, 0, 0, 0)
        : new Key(key.first(), key.second() + 1, 0, 0);
  }
}
