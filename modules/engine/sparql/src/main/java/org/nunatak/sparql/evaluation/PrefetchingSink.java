package org.nunatak.sparql.evaluation;

import com.google.common.base.Suppliers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.ResultSink;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.term.TermIds;

/**
 * Delays the rows of a large result until their remote terms have arrived. The terms of one window
 * of rows are read while the previous window is written. Without memory for a window, rows pass
 * directly. See journal/remote-terms.md.
 */
final class PrefetchingSink implements ResultSink, AutoCloseable {
  /** The expected bytes of the rows and terms of one window. */
  private static final long MAX_WINDOW_BYTES = 16 << 20;

  /** A window is at most this part of the request's limit. All windows reserve eight such parts. */
  private static final long WINDOW_LIMIT_DIVISOR = 64;

  /** The first cells pass directly, so a short result pays nothing and fills the term caches. */
  private static final int DIRECT_CELL_COUNT = 4096;

  /** The same holds for a window with fewer remote terms. */
  private static final int MIN_TERM_COUNT = 1024;

  private static final int INITIAL_TERM_BYTES = 200;
  private static final int MIN_TERM_BYTES = 32;

  /** The hash table entry, the lists and the offset of one ID. */
  private static final long BYTES_PER_ID = 64;

  private static final long BYTES_PER_ARRAY = 32;

  private record Rows(long[][] columns, int rowCount) {}

  private record Window(List<Rows> batches, TermWindow terms, MemoryAccount memory) {}

  private final ResultSink sink;
  private final PrefetchedDictionary dictionary;
  private final TermWindow.TermFetcher fetcher;
  private final Supplier<BitSet> localShards;
  private final Deadline deadline;

  /** Newest first. Other threads may still be writing the last rows of the older one. */
  private final Deque<Window> writtenWindows = new ArrayDeque<>(2);

  private @Nullable Window fillingWindow;
  private @Nullable Window requestedWindow;
  private long cellCount;
  private int termBytes = INITIAL_TERM_BYTES;
  private boolean needsRows = true;

  /** {@code sink} decodes through {@code dictionary}. */
  PrefetchingSink(
      ResultSink sink,
      PrefetchedDictionary dictionary,
      TermWindow.TermFetcher fetcher,
      Supplier<BitSet> localShards,
      Deadline deadline) {
    this.sink = sink;
    this.dictionary = dictionary;
    this.fetcher = fetcher;
    this.localShards = Suppliers.memoize(localShards::get);
    this.deadline = deadline;
  }

  @Override
  public void startRows(RunningQuery query) {
    sink.startRows(query);
  }

  @Override
  public boolean acceptRows(long[][] columns, int rowCount) {
    cellCount += (long) rowCount * columns.length;
    if (cellCount <= DIRECT_CELL_COUNT
        || localShards.get().cardinality() == TermIds.SHARD_COUNT
        || !tryBufferRows(columns, rowCount)) {
      flushWindows();
      needsRows = needsRows && sink.acceptRows(columns, rowCount);
    }
    return needsRows;
  }

  @Override
  public void finishRows() {
    flushWindows();
    sink.finishRows();
  }

  @Override
  public void abortRows() {
    sink.abortRows();
  }

  @Override
  public void close() {
    dictionary.setWindows(List.of());
    writtenWindows.forEach(window -> window.memory.close());
    Stream.concat(Stream.ofNullable(fillingWindow), Stream.ofNullable(requestedWindow))
        .forEach(window -> window.memory.close());
  }

  private boolean tryBufferRows(long[][] columns, int rowCount) {
    if (fillingWindow == null) {
      fillingWindow =
          new Window(
              new ArrayList<>(),
              new TermWindow(termBytes),
              deadline.getMemory().openChild("the terms of its result"));
    }
    Window window = fillingWindow;
    long maxIdCount = (long) rowCount * columns.length;
    if (!window.memory.tryReserveBytes(
        maxIdCount * (Long.BYTES + BYTES_PER_ID) + BYTES_PER_ARRAY * (2L + columns.length))) {
      return false;
    }
    int oldIdCount = window.terms.getIdCount();
    BitSet shards = localShards.get();
    long[][] copies = new long[columns.length][];
    Arrays.setAll(copies, column -> Arrays.copyOf(columns[column], rowCount));
    for (long[] ids : copies) {
      for (long id : ids) {
        if (TermIds.isMinted(id) && !shards.get(TermIds.getShard(id))) {
          window.terms.addId(id);
        }
      }
    }
    window.batches.add(new Rows(copies, rowCount));
    long idCount = window.terms.getIdCount();
    window.memory.releaseBytes(BYTES_PER_ID * (oldIdCount + maxIdCount - idCount));
    if (window.memory.getUsedBytes() + idCount * termBytes
        >= Math.min(MAX_WINDOW_BYTES, window.memory.getLimitBytes() / WINDOW_LIMIT_DIVISOR)) {
      advanceWindows();
    }
    return true;
  }

  private void flushWindows() {
    while (fillingWindow != null || requestedWindow != null) {
      advanceWindows();
    }
  }

  /** Requests the terms of the filling window, and writes the one that was requested before. */
  private void advanceWindows() {
    if (needsRows && fillingWindow != null && fillingWindow.terms.getIdCount() >= MIN_TERM_COUNT) {
      fillingWindow.terms.startReads(fetcher, fillingWindow.memory);
    }
    Window previous = requestedWindow;
    requestedWindow = fillingWindow;
    fillingWindow = null;
    if (previous != null) {
      writeWindow(previous);
    }
  }

  private void writeWindow(Window window) {
    if (writtenWindows.size() == 2) {
      writtenWindows.removeLast().memory.close();
    }
    writtenWindows.addFirst(window);
    window.terms.awaitTerms(deadline, window.memory);
    if (window.terms.getMeanTermBytes() > 0) {
      termBytes = Math.max(MIN_TERM_BYTES, window.terms.getMeanTermBytes());
    }
    dictionary.setWindows(writtenWindows.stream().map(Window::terms).toList());
    for (Rows rows : window.batches) {
      deadline.checkActive();
      needsRows = needsRows && sink.acceptRows(rows.columns, rows.rowCount);
    }
    window.batches.clear();
  }
}
