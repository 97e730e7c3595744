package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The statements of remote subjects that one query has fetched, by subject and predicate. */
final class StarCache {
  private static final int MAX_ROW_COUNT = 65_536;

  /**
   * All statements of a subject that have one of {@code predicates}: rows {@code start} to {@code
   * end} of key columns in SPO order.
   */
  record Star(long[] predicates, long[][] columns, int start, int end) {}

  private final Long2ObjectOpenHashMap<List<Star>> starsBySubject = new Long2ObjectOpenHashMap<>();
  private int rowCount;

  synchronized @Nullable Star findStar(long subject, long predicate) {
    for (Star star : starsBySubject.getOrDefault(subject, List.of())) {
      if (Arrays.binarySearch(star.predicates, predicate) >= 0) {
        return star;
      }
    }
    return null;
  }

  /** Adds a star, after discarding all others if the cache is full. */
  synchronized void addStar(long subject, Star star) {
    if (rowCount > MAX_ROW_COUNT) {
      starsBySubject.clear();
      rowCount = 0;
    }
    rowCount += 1 + star.end - star.start;
    starsBySubject.computeIfAbsent(subject, _ -> new ArrayList<>(1)).add(star);
  }
}
