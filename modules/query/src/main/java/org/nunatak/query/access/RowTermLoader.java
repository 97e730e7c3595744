package org.nunatak.query.access;

import com.google.common.util.concurrent.Uninterruptibles;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongIterator;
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
 * Fills the cache of the terms that this node attaches to its replies, on its own thread. It
 * fetches the terms that replies lacked. While they lack any and the cache has room, it also reads
 * ahead through the node's SPO ranges, which costs far fewer messages per term. Thread-safe.
 */
final class RowTermLoader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowTermLoader.class);

  /** A fetch reaches every replica group, so missing terms are collected for this long. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final int SCAN_BATCH_ROW_COUNT = 256;
  private static final int MAX_SCAN_BATCH_COUNT = 4096;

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

    // A background thread could be preempted for long while it holds a lock of the cache.
    thread =
        ThreadClass.REQUEST
            .createFactory(Thread.ofPlatform().name("row-term-loader").daemon())
            .newThread(this::loadUntilClosed);
    thread.start();
  }

  /** Requests terms for later replies. Those beyond the limit of one fetch are dropped. */
  synchronized void requestTerms(LongCollection ids) {
    for (LongIterator iterator = ids.iterator();
        iterator.hasNext() && missingIds.size() < terms.getFetchLimit(); ) {
      missingIds.add(iterator.nextLong());
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private synchronized LongOpenHashSet takeMissingIds() {
    LongOpenHashSet taken = missingIds;
    missingIds = new LongOpenHashSet();
    return taken;
  }

  private void loadUntilClosed() {
    try {
      for (long startNanos = System.nanoTime(); ; ) {
        Thread.sleep(INTERVAL.minusNanos(System.nanoTime() - startNanos));
        startNanos = System.nanoTime();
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

  /** Scans for one interval, half of which it leaves to other work. */
  private void readAhead() throws InterruptedException {
    long endNanos = System.nanoTime() + INTERVAL.toNanos();
    while (!terms.isFull() && System.nanoTime() - endNanos < 0) {
      long startNanos = System.nanoTime();
      LongOpenHashSet ids = new LongOpenHashSet(terms.getFetchLimit());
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
      Thread.sleep(Duration.ofNanos(System.nanoTime() - startNanos));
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
  private Key collectIds(LocalRead read, Span span, LongOpenHashSet ids) {
    StatementCursor cursor = read.openUnsampledCursor(IndexOrder.SPO);
    Keys.seekInterval(cursor, span.interval());
    long[][] columns = new long[IndexOrder.COLUMN_COUNT][SCAN_BATCH_ROW_COUNT];
    for (int batchCount = 1; ; batchCount++) {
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
      if (ids.size() >= terms.getFetchLimit() || batchCount == MAX_SCAN_BATCH_COUNT) {
        return Keys.getSuccessor(Keys.readKey(columns, rowCount - 1));
      }
    }
  }

  /** After a failure the queries read the terms from the lexicon, and request them again. */
  private void loadTerms(LongCollection ids) throws InterruptedException {
    try {
      terms.fetchTerms(ids).get().forEach(terms::addFetchedTerms);
    } catch (ExecutionException | StoreException failure) {
      LOGGER.debug("cannot fetch {} terms of stored rows", ids.size(), failure);
    }
  }
}
