package org.nunatak.query.access;

import com.google.common.util.concurrent.Uninterruptibles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.gateway.dictionary.RowTerms;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.storage.key.IndexOrder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the cache of the terms that this node attaches to its replies, on its own thread. It
 * fetches the terms that replies lacked. While terms are missed and the cache has room, it also
 * reads ahead from recent lookups, which costs far fewer messages per term. Thread-safe.
 */
final class RowTermLoader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowTermLoader.class);

  /** A fetch reaches every replica group, so missing terms are collected for this long. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_LOOKUP_COUNT = 1024;
  private static final int SCANNED_ROWS_PER_FETCHED_TERM = 4;
  private static final int READ_AHEAD_TERMS_PER_MISS = 64;

  /** The ranges are scanned again once they have grown by this factor. */
  private static final double RESCAN_GROWTH = 1.25;

  private record Lookup(long subject, Star star) {}

  private final Gateway gateway;
  private final RowTerms terms;

  private final Thread thread;

  /** Recent lookups of local subjects, at random indexes. */
  private final AtomicReferenceArray<@Nullable Lookup> lookups =
      new AtomicReferenceArray<>(MAX_LOOKUP_COUNT);

  // Guarded by this.
  private LongOpenHashSet missingIds = new LongOpenHashSet();

  // Only the thread accesses these.
  private final RowTermScanner scanner = new RowTermScanner();
  private long handledMissCount;
  private long rowCountAtScanStart;

  RowTermLoader(Gateway gateway) {
    this.gateway = gateway;
    terms = gateway.getTermResolver().getRowTerms();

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

  /** Records that a query reads {@code star} from the subjects of {@code prefixes} on this node. */
  void recordLookup(Prefixes prefixes, Star star) {
    if (prefixes.length() > 0 && prefixes.count() > 0 && star.predicates().length > 0) {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      long subject = prefixes.columns()[0][random.nextInt(prefixes.count())];
      lookups.lazySet(random.nextInt(MAX_LOOKUP_COUNT), new Lookup(subject, star));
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
        long missCount = terms.getMissCount();
        long newMissCount = ids.size() + missCount - handledMissCount;
        handledMissCount = missCount;
        loadTerms(ids);
        if (newMissCount > 0 && isReadAheadUseful()) {
          readAhead(READ_AHEAD_TERMS_PER_MISS * newMissCount);
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Copies that are being filled may soon end the misses, and a local lexicon needs no cache. */
  private boolean isReadAheadUseful() {
    ReadCopies copies = gateway.getReadCopies();
    ReadCopies.Statistics statistics = copies.getStatistics();
    return !terms.isFull()
        && !(statistics.isFilling() && statistics.statementBytes() > 0)
        && !terms.isLexiconLocal();
  }

  /**
   * Loads about {@code termLimit} terms within one interval, half of which it leaves to other work.
   */
  private void readAhead(long termLimit) throws InterruptedException {
    long remainingCount = termLimit;
    try (Snapshot snapshot = gateway.openSnapshot(SNAPSHOT_TIMEOUT).get()) {
      clearScansAfterGrowth(snapshot.getLocalRead());
      long endNanos = System.nanoTime() + INTERVAL.toNanos();
      for (int index = 0;
          index < MAX_LOOKUP_COUNT
              && remainingCount > 0
              && !terms.isFull()
              && System.nanoTime() - endNanos < 0; ) {
        long startNanos = System.nanoTime();
        LongOpenHashSet ids = new LongOpenHashSet();
        while (index < MAX_LOOKUP_COUNT
            && ids.size() < Math.min(remainingCount, terms.getFetchLimit() / 2)
            && System.nanoTime() - endNanos < 0) {
          collectIds(snapshot, lookups.getAndSet(index++, null), ids);
        }
        loadTerms(ids);
        remainingCount -= ids.size();
        Thread.sleep(Duration.ofNanos(System.nanoTime() - startNanos));
      }
    } catch (ExecutionException | StoreException failure) {
      LOGGER.debug("cannot scan the stored rows for terms", failure);
    }
  }

  private void collectIds(Snapshot snapshot, @Nullable Lookup lookup, LongSet ids) {
    int rowLimit = SCANNED_ROWS_PER_FETCHED_TERM * terms.getFetchLimit();
    for (LocalRead read : Arrays.asList(snapshot.getLocalRead(), snapshot.getCopyRead())) {
      if (lookup != null && read != null) {
        scanner.collectIds(read, lookup.subject(), lookup.star(), rowLimit, ids);
      }
    }
  }

  private void clearScansAfterGrowth(LocalRead read) {
    List<Span> served = read.getServedSpans().intersect(Span.ofAll(Keyspace.SPO));
    long rowCount =
        new LocalSource(read)
            .estimateRowCount(IndexOrder.SPO, served.stream().map(Span::interval).toList());
    if (rowCount > RESCAN_GROWTH * rowCountAtScanStart) {
      rowCountAtScanStart = rowCount;
      scanner.clearScannedSpans();
    }
  }

  /** After a failure the queries read the terms from the lexicon, and request them again. */
  private void loadTerms(LongCollection ids) throws InterruptedException {
    try {
      LongArrayList list = new LongArrayList(ids);
      for (int start = 0; start < list.size(); start += terms.getFetchLimit()) {
        int end = Math.min(list.size(), start + terms.getFetchLimit());
        terms.fetchTerms(list.subList(start, end)).get().forEach(terms::addFetchedTerms);
      }
    } catch (ExecutionException | StoreException failure) {
      LOGGER.debug("cannot fetch {} terms of stored rows", ids.size(), failure);
    }
  }
}
