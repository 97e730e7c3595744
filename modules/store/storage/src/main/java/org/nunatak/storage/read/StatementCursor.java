package org.nunatak.storage.read;

import org.jspecify.annotations.Nullable;

/** Reads visible statements in key order into column arrays. Used by one thread at a time. */
public interface StatementCursor {
  /**
   * Positions the cursor on the keys from {@code start}, inclusive, to {@code end}, exclusive. Each
   * has four elements and is copied. A seek shortly ahead of the previous one is cheapest.
   */
  void seek(long[] start, long[] end);

  /**
   * Copies up to {@code limit} next rows to {@code columns[keyColumn][offset...]}, skipping null
   * columns. Returns the row count, which is less than {@code limit} only at the end.
   */
  int read(long[] @Nullable [] columns, int offset, int limit);

  /** Makes all later seeks omit the rows whose second key column is not {@code value}. */
  void setFilterHint(long value);

  /** Lets the reads after all later seeks omit rows as {@code counts} describes. */
  void setRunCounts(RunCounts counts);

  /** Consumes and counts the remaining rows. Decodes only blocks that hold invisible versions. */
  long countRemainingRows();

  /**
   * Looks up a batch of key prefixes, preferably sorted, and copies the matching rows as {@link
   * #read} does. Prefix {@code i} is {@code prefixColumns[0..prefixLength)[i]}, for {@code i} from
   * {@code from}, inclusive, to {@code to}, exclusive. Call {@link #readMatches} for the rows.
   */
  void seekPrefixes(long[][] prefixColumns, int prefixLength, int from, int to);

  /**
   * Copies up to {@code limit} next rows of the last {@link #seekPrefixes} call, and the index of
   * each row's prefix to {@code prefixIndexes[offset...]}. Returns the row count, which is less
   * than {@code limit} only at the end.
   */
  int readMatches(long[] @Nullable [] columns, int[] prefixIndexes, int offset, int limit);
}
