package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.Span;
import org.nunatak.cluster.SpanSet;
import org.nunatak.gateway.RowTerms;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;
import org.nunatak.storage.StatementCursor;
import org.nunatak.term.TermIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the cache of the terms that this node attaches to its replies, on a background thread. It
 * fetches the terms that replies lacked. While they lack any and the cache has room, it also reads
 * ahead through the node's SPO ranges, which costs far fewer messages per term. Thread-safe.
 */
final class RowTermLoader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowTermLoader.class);

  /** A fetch reaches every replica group, so missing terms are collected for this long. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_FETCHED_ID_COUNT = 32_768;
  private static final int SCAN_BATCH_ROW_COUNT = 8192;

  /** The ranges are scanned again once they have grown by this factor. */
  private static final double RESCAN_GROWTH = 1.25;

  private final RowTerms terms;

  private final Thread thread;

  // Guarded by this.
  private LongOpenHashSet missingIds = new LongOpenHashSet();

  // Only the thread accesses these.
  private SpanSet scannedSpans = SpanSet.EMPTY;
  private long rowCountAtScanStart;

  RowTermLoader(RowTerms terms) {
    this.terms = terms;

    thread =
        ThreadClass.BACKGROUND
            .createFactory(Thread.ofPlatform().name("row-term-loader").daemon())
            .newThread(this::loadUntilClosed);
    thread.start();
  }

  /** Requests terms for later replies. The request is dropped if too many are pending. */
  synchronized void requestTerms(LongCollection ids) {
    if (missingIds.size() < MAX_FETCHED_ID_COUNT) {
      missingIds.addAll(ids);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private synchronized LongOpenHashSet takeMissingIds() {
    LongOpenHashSet taken = missingIds;
    missingIds = new LongOpenHashSet();
    return taken;
  }

  private void loadUntilClosed() {
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        LongOpenHashSet ids = takeMissingIds();
        if (!ids.isEmpty()) {
          loadTerms(ids);
          readAhead();
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Scans for at most one interval, so that it leaves half of the time to other work. */
  private void readAhead() throws InterruptedException {
    long endNanos = System.nanoTime() + INTERVAL.toNanos();
    while (!terms.isFull() && System.nanoTime() - endNanos < 0) {
      LongOpenHashSet ids = new LongOpenHashSet(2 * MAX_FETCHED_ID_COUNT);
      try (LocalRead read = terms.openStoredRows()) {
        Span span = findUnscannedSpan(read);
        if (span == null) {
          return;
        }
        Span scanned = Span.of(Keyspace.SPO, span.getStart(), collectIds(read, span, ids));
        scannedSpans =
            SpanSet.of(
                Stream.concat(scannedSpans.getSpans().stream(), Stream.of(scanned)).toList());
      } catch (StoreException failure) {
        LOGGER.debug("cannot scan the stored rows for terms", failure);
        return;
      }
      loadTerms(ids);
    }
  }

  private @Nullable Span findUnscannedSpan(LocalRead read) {
    List<Span> served = read.getServedSpans().intersect(Span.ofAll(Keyspace.SPO));
    long rowCount =
        new LocalSource(read)
            .estimateRowCount(IndexOrder.SPO, served.stream().map(Span::interval).toList());
    if (rowCount > RESCAN_GROWTH * rowCountAtScanStart) {
      rowCountAtScanStart = rowCount;
      scannedSpans = SpanSet.EMPTY;
    }
    List<Span> unscanned = SpanSet.of(served).subtract(scannedSpans).getSpans();
    return unscanned.isEmpty() ? null : unscanned.getFirst();
  }

  /** Adds the minted subjects and literals of the first rows of {@code span}; returns their end. */
  private static Key collectIds(LocalRead read, Span span, LongOpenHashSet ids) {
    // The view's own cursor does not count as read load for the balancer.
    StatementCursor cursor = read.getView().openCursor(IndexOrder.SPO, read.getTimestamp());
    Keys.seekInterval(cursor, span.interval());
    long[][] columns = new long[IndexOrder.COLUMN_COUNT][SCAN_BATCH_ROW_COUNT];
    while (true) {
      int rowCount = cursor.read(columns, 0, SCAN_BATCH_ROW_COUNT);
      for (int row = 0; row < rowCount; row++) {
        if (TermIds.isMinted(columns[0][row])) {
          ids.add(columns[0][row]);
        }
        if (TermIds.isMinted(columns[2][row]) && TermIds.isLiteral(columns[2][row])) {
          ids.add(columns[2][row]);
        }
      }
      if (rowCount < SCAN_BATCH_ROW_COUNT) {
        return span.getEnd();
      }
      if (ids.size() >= MAX_FETCHED_ID_COUNT) {
        return Keys.getSuccessor(Keys.readKey(columns, rowCount - 1));
      }
    }
  }

  /** After a failure the queries read the terms from the lexicon, and request them again. */
  private void loadTerms(LongCollection ids) throws InterruptedException {
    try {
      terms.loadTerms(ids).get();
    } catch (ExecutionException | StoreException failure) {
      LOGGER.debug("cannot fetch {} terms of stored rows", ids.size(), failure);
    }
  }
}
