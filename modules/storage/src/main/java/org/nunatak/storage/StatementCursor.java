package org.nunatak.storage;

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
}
