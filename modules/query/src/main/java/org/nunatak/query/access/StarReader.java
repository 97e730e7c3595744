package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.StarCache.Star;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.KeyInterval;

/**
 * Looks up subjects in the SPO order. When it must ask another node, it fetches every predicate
 * that the plan reads from the same variable, so a whole subject star costs one message per node.
 */
final class StarReader implements RowReader {
  /** A larger batch amortizes its messages, and later filters may discard most of its subjects. */
  private static final int MAX_PREFIX_COUNT = 2048;

  private static final int PREDICATE_COLUMN = 1;

  private final ClusterReader reader;
  private final StarCache cache;
  private final long[] predicates;
  private Prefixes prefixes = Prefixes.EMPTY_PREFIX;

  /** The star of each prefix; null while {@link #reader} serves the read. */
  private Star @Nullable [] stars;

  private int prefixIndex;
  private int rowOffset;

  /** Set once a star proved too large for one page. */
  private boolean isDisabled;

  /** {@code predicates} is sorted and distinct, and includes the predicate of every prefix. */
  StarReader(ClusterReader reader, StarCache cache, long[] predicates) {
    this.reader = reader;
    this.cache = cache;
    this.predicates = predicates;
  }

  @Override
  public void seekPrefixes(Prefixes newPrefixes, int firstIndex) {
    prefixes = newPrefixes;
    prefixIndex = firstIndex;
    rowOffset = 0;
    boolean isApplicable =
        !isDisabled
            && newPrefixes.length() > PREDICATE_COLUMN
            && newPrefixes.count() <= MAX_PREFIX_COUNT
            && !reader.servesPrefixes(newPrefixes, firstIndex);
    stars = isApplicable ? findStars() : null;
    if (stars == null) {
      reader.seekPrefixes(newPrefixes, firstIndex);
    }
  }

  @Override
  public void seekIntervals(List<KeyInterval> intervals) {
    stars = null;
    reader.seekIntervals(intervals);
  }

  @Override
  public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
    if (stars == null) {
      return reader.readRows(columns, prefixIndexes, limit);
    }
    int rowCount = 0;
    for (; prefixIndex < prefixes.count(); prefixIndex++, rowOffset = 0) {
      Star star = stars[prefixIndex];
      for (; star.start() + rowOffset < star.end(); rowOffset++) {
        if (rowCount == limit) {
          return rowCount;
        }
        int row = star.start() + rowOffset;
        if (hasPrefix(star.columns(), row)) {
          for (int column = prefixes.length(); column < columns.length; column++) {
            if (columns[column] != null) {
              columns[column][rowCount] = star.columns()[column][row];
            }
          }
          prefixIndexes[rowCount++] = prefixIndex;
        }
      }
    }
    return rowCount;
  }

  private boolean hasPrefix(long[][] starColumns, int row) {
    for (int column = PREDICATE_COLUMN; column < prefixes.length(); column++) {
      if (starColumns[column][row] != prefixes.columns()[column][prefixIndex]) {
        return false;
      }
    }
    return true;
  }

  /** Returns the star of each prefix, fetching those that are not cached, or null if too large. */
  private Star @Nullable [] findStars() {
    long[] subjects = prefixes.columns()[0];
    Star[] found = new Star[prefixes.count()];
    LongArrayList missingSubjects = new LongArrayList();
    for (int i = prefixIndex; i < found.length; i++) {
      found[i] = cache.findStar(subjects[i], prefixes.columns()[PREDICATE_COLUMN][i]);
      if (found[i] == null
          && (missingSubjects.isEmpty() || missingSubjects.topLong() != subjects[i])) {
        missingSubjects.add(subjects[i]);
      }
    }
    if (missingSubjects.isEmpty()) {
      return found;
    }
    long[] fetchedSubjects = missingSubjects.toLongArray();
    Star[] fetched = fetchStars(fetchedSubjects);
    if (fetched == null) {
      isDisabled = true;
      return null;
    }
    for (int i = prefixIndex; i < found.length; i++) {
      if (found[i] == null) {
        found[i] = fetched[Arrays.binarySearch(fetchedSubjects, subjects[i])];
      }
    }
    return found;
  }

  private Star @Nullable [] fetchStars(long[] subjects) {
    int probeCount = subjects.length * predicates.length;
    long[][] probes = new long[2][probeCount];
    for (int i = 0; i < probeCount; i++) {
      probes[0][i] = subjects[i / predicates.length];
      probes[PREDICATE_COLUMN][i] = predicates[i % predicates.length];
    }
    List<SpanMessages.Page> pages = reader.readInOneRound(new Prefixes(probes, 2, probeCount));
    if (pages == null) {
      return null;
    }
    int rowCount = 0;
    for (SpanMessages.Page page : pages) {
      rowCount += page.rowCount();
    }
    int[] probeIndexes = new int[rowCount];
    long[][] columns = {null, null, new long[rowCount], new long[rowCount]};
    int offset = 0;
    for (SpanMessages.Page page : pages) {
      page.copyRows(0, page.rowCount(), columns, probeIndexes, offset);
      offset += page.rowCount();
    }
    columns[PREDICATE_COLUMN] = new long[probeIndexes.length];
    Buffers.gatherValues(
        probes[PREDICATE_COLUMN], probeIndexes, probeIndexes.length, columns[PREDICATE_COLUMN], 0);
    Star[] fetched = new Star[subjects.length];
    for (int i = 0, row = 0; i < subjects.length; i++) {
      int start = row;
      while (row < probeIndexes.length && probeIndexes[row] < (i + 1) * predicates.length) {
        row++;
      }
      fetched[i] = new Star(predicates, columns, start, row);
      cache.addStar(subjects[i], fetched[i]);
    }
    return fetched;
  }
}
