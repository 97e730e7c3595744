package org.nunatak.query.access;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.RunCounts;

/** Reads the statements of one index order in key order. Used by one thread at a time. */
public interface RowReader {
  /** Starts a read of the keys that have the prefixes from {@code firstIndex} on. */
  void seekPrefixes(Prefixes prefixes, int firstIndex);

  /** Starts a read of sorted, disjoint intervals. All of their rows have prefix index 0. */
  void seekIntervals(List<KeyInterval> intervals);

  /**
   * Like {@link #seekIntervals} with a {@code span} that encloses {@code prefixes} from {@code
   * firstIndex} on. The caller discards all rows that match none of those prefixes.
   */
  default void seekSpan(List<KeyInterval> span, Prefixes prefixes, int firstIndex) {
    seekIntervals(span);
  }

  /**
   * Copies up to {@code limit} next rows to the non-null {@code columns}, and the index of each
   * row's prefix to {@code prefixIndexes}. The same columns must be non-null until the next seek,
   * and none of those in a prefix. Returns the row count, less than {@code limit} only at the end.
   */
  int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit);

  /** Returns whether a read would scan across {@code prefixes}, and not seek for each. */
  default boolean canMerge(Prefixes prefixes) {
    return false;
  }

  /** Lets all later reads omit rows whose second key column is not {@code value}. */
  default void setFilterHint(long value) {}

  /** Lets all later reads omit rows as {@code counts} describes. Precedes the first seek. */
  default void setRunCounts(RunCounts counts) {}

  /**
   * Lets all later reads of intervals or of one prefix omit the rows that {@code filter} does not
   * need. Returns false if this reader returns them anyway.
   */
  default boolean setRunFilter(RunFilter filter) {
    return false;
  }

  /** Announces that later reads are long and run to their end, so that pages start large. */
  default void expectManyRows() {}
}
