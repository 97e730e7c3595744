package org.nunatak.query.operator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.KeyInterval;

/** Reads (subject, predicate) prefixes for a lookup of a {@link LocalStar}, on one thread. */
final class LocalStarReader implements RowReader {
  private static final int PREFIX_LENGTH = 2;

  /** A page may have this many rows per prefix, and a few more. A larger one is abandoned. */
  private static final int MAX_ROWS_PER_PREFIX = 4;

  private static final int EXTRA_ROW_COUNT = 64;
  private static final int MAX_PREFIX_COUNT = 4 * Batch.MAX_ROW_COUNT;

  /**
   * All statements of sorted {@code subjects} with the star's predicates.
   *
   * @param starts the first row of each subject and predicate, and then the row count
   */
  private record Page(long[] subjects, int[] starts, long[][] columns) {}

  /** The most recent pages of one execution. Thread-safe. */
  static final class Pages {
    private static final int PAGE_COUNT = 16;

    private final long[] predicates;
    private final AtomicReferenceArray<@Nullable Page> recent =
        new AtomicReferenceArray<>(PAGE_COUNT);
    private final AtomicInteger addedCount = new AtomicInteger();

    /** {@code predicates} are sorted and distinct. */
    Pages(long[] predicates) {
      this.predicates = predicates;
    }
  }

  private final Pages pages;
  private final Supplier<RowReader> readerFactory;
  private @Nullable RowReader reader;
  private boolean readsPages;

  /**
   * The prefixes for which {@link #page} was chosen; it is null if the plain reader serves them.
   */
  private Prefixes prefixes = Prefixes.EMPTY_PREFIX;

  private @Nullable Page page;

  /** For each prefix, its index in the starts of the page. */
  private int[] entries = Buffers.NO_INTS;

  private int prefixIndex;
  private int rowOffset;

  LocalStarReader(Pages pages, boolean isFirstLookup, Supplier<RowReader> readerFactory) {
    this.pages = pages;
    this.readsPages = isFirstLookup;
    this.readerFactory = readerFactory;
  }

  /** Returns whether an earlier lookup has read the statements of {@code newPrefixes}. */
  @SuppressWarnings("ReferenceEquality") // Each batch has an object of its own.
  boolean findPage(Prefixes newPrefixes) {
    if (newPrefixes != prefixes) {
      prefixes = newPrefixes;
      page = null;
      int addedCount =
          readsPages || newPrefixes.length() != PREFIX_LENGTH ? 0 : pages.addedCount.get();
      for (int age = 1; age <= Math.min(addedCount, Pages.PAGE_COUNT) && page == null; age++) {
        Page candidate = pages.recent.get((addedCount - age) % Pages.PAGE_COUNT);
        page = candidate != null && findEntries(candidate) ? candidate : null;
      }
    }
    return page != null;
  }

  @Override
  public boolean canMerge(Prefixes newPrefixes) {
    return getReader().canMerge(newPrefixes);
  }

  @Override
  public void seekPrefixes(Prefixes newPrefixes, int firstIndex) {
    prefixIndex = firstIndex;
    rowOffset = 0;
    if (!findPage(newPrefixes)
        && readsPages
        && newPrefixes.length() == PREFIX_LENGTH
        && newPrefixes.count() * pages.predicates.length <= MAX_PREFIX_COUNT) {
      page = readPage();
      readsPages = page != null;
    }
    if (page == null) {
      getReader().seekPrefixes(newPrefixes, firstIndex);
    }
  }

  @Override
  public void seekIntervals(List<KeyInterval> intervals) {
    prefixes = Prefixes.EMPTY_PREFIX;
    page = null;
    getReader().seekIntervals(intervals);
  }

  @Override
  public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
    if (page == null) {
      return getReader().readRows(columns, prefixIndexes, limit);
    }
    long[] objects = columns[PREFIX_LENGTH];
    long[] graphs = columns[PREFIX_LENGTH + 1];
    int rowCount = 0;
    for (; prefixIndex < prefixes.count(); prefixIndex++, rowOffset = 0) {
      int entry = entries[prefixIndex];
      for (int row = page.starts[entry] + rowOffset;
          row < page.starts[entry + 1];
          row++, rowOffset++) {
        if (rowCount == limit) {
          return rowCount;
        }
        if (objects != null) {
          objects[rowCount] = page.columns[PREFIX_LENGTH][row];
        }
        if (graphs != null) {
          graphs[rowCount] = page.columns[PREFIX_LENGTH + 1][row];
        }
        prefixIndexes[rowCount++] = prefixIndex;
      }
    }
    return rowCount;
  }

  private RowReader getReader() {
    reader = reader == null ? readerFactory.get() : reader;
    return reader;
  }

  /** Fills {@link #entries}, unless {@code candidate} lacks a subject. */
  private boolean findEntries(Page candidate) {
    long[] subjects = prefixes.columns()[0];
    long[] known = candidate.subjects;
    int predicateIndex = Arrays.binarySearch(pages.predicates, prefixes.columns()[1][0]);
    entries = Buffers.ensureLength(entries, prefixes.count());
    for (int i = 0, next = 0; i < prefixes.count(); i++, next++) {
      if (next >= known.length || known[next] != subjects[i]) {
        next = Arrays.binarySearch(known, next, known.length, subjects[i]);
        if (next < 0) {
          return false;
        }
      }
      entries[i] = next * pages.predicates.length + predicateIndex;
    }
    return true;
  }

  /** Reads and publishes the page of the current prefixes, or returns null if it is too large. */
  private @Nullable Page readPage() {
    long[] subjects = Arrays.copyOf(prefixes.columns()[0], prefixes.count());
    int count = subjects.length * pages.predicates.length;
    long[][] keys = new long[PREFIX_LENGTH][count];
    int index = 0;
    for (long subject : subjects) {
      for (long predicate : pages.predicates) {
        keys[0][index] = subject;
        keys[1][index++] = predicate;
      }
    }
    getReader().seekPrefixes(new Prefixes(keys, PREFIX_LENGTH, count), 0);
    int[] starts = new int[count + 1];
    long[][] columns = {null, null, Buffers.NO_LONGS, Buffers.NO_LONGS};
    int rowCount = 0;
    for (int limit = count + 1, readCount = limit; readCount == limit; rowCount += readCount) {
      if (rowCount > count * MAX_ROWS_PER_PREFIX + EXTRA_ROW_COUNT) {
        return null;
      }
      long[][] part = {null, null, new long[limit], new long[limit]};
      int[] rowPrefixes = new int[limit];
      readCount = getReader().readRows(part, rowPrefixes, limit);
      for (int row = 0; row < readCount; row++) {
        starts[rowPrefixes[row] + 1]++;
      }
      for (int column = PREFIX_LENGTH; column < columns.length; column++) {
        columns[column] =
            rowCount == 0 ? part[column] : Longs.concat(columns[column], part[column]);
      }
    }
    for (int entry = 0; entry < count; entry++) {
      starts[entry + 1] += starts[entry];
    }
    Page result = new Page(subjects, starts, columns);
    pages.recent.set(pages.addedCount.getAndIncrement() % Pages.PAGE_COUNT, result);
    checkState(findEntries(result));
    return result;
  }
}
