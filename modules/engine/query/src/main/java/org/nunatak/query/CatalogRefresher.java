package org.nunatak.query;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.jena.vocabulary.RDF;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.query.access.LocalSource;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.planner.Catalog;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Catalog} and the IDs of its terms in this node's caches, so that a new shape
 * sends no message before it reads. It measures after a start, after the store has changed its
 * size, and before the row counts expire.
 */
public final class CatalogRefresher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogRefresher.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(4);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Plans depend on magnitudes, which a smaller change of the store rarely alters. */
  private static final double SIGNIFICANT_CHANGE = 0.25;

  /** The gateway caches only the results of small lookups. */
  private static final int TERM_BATCH_SIZE = 512;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final Gateway gateway;
  private final QueryEngine engine;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("catalog").factory());
  private long measuredRowCount;
  private long measuredNanos;

  public CatalogRefresher(Gateway gateway, QueryEngine engine) {
    this.gateway = gateway;
    this.engine = engine;
  }

  public void start() {
    executor.execute(this::runCheck);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void runCheck() {
    Duration delay = CHECK_INTERVAL;
    try {
      refreshIfOutdated();
    } catch (StoreException failure) {
      LOGGER.debug("cannot measure the catalog", failure);
      delay = RETRY_DELAY;
    }
    if (!executor.isShutdown()) {
      executor.schedule(this::runCheck, delay.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** A node without statements forwards its queries, and one with all of them needs no message. */
  void refreshIfOutdated() {
    try (Snapshot snapshot = Futures.await(gateway.openPeerSnapshot(gateway.getKnownTimestamp()))) {
      Deadline deadline = new Deadline(TIMEOUT);
      StatementSource source = engine.openReplicaSource(snapshot, deadline);
      long rowCount = source.isLocal() ? 0 : countLocalRows(snapshot);
      if (rowCount > 0
          && (Math.abs(rowCount - measuredRowCount) > SIGNIFICANT_CHANGE * measuredRowCount
              || System.nanoTime() - measuredNanos > REFRESH_INTERVAL.toNanos())) {
        measureCatalog(source, snapshot.getTimestamp(), deadline);
        measuredRowCount = rowCount;
        measuredNanos = System.nanoTime();
      }
    }
  }

  private static long countLocalRows(Snapshot snapshot) {
    LocalSource source = new LocalSource(snapshot.getLocalRead());
    long rowCount = 0;
    for (IndexOrder order : IndexOrder.values()) {
      rowCount += source.estimateRowCount(order, List.of(KeyInterval.ALL));
    }
    return rowCount;
  }

  private void measureCatalog(StatementSource source, long timestamp, Deadline deadline) {
    QueryTerms terms = new QueryTerms(gateway.getDictionary(), timestamp, deadline);
    long typePredicate = terms.resolveNodes(List.of(RDF.Nodes.type))[0];
    long[] ids = Catalog.measureStore(engine.getStatistics(), source, typePredicate);
    for (List<Long> part : Lists.partition(Longs.asList(ids), TERM_BATCH_SIZE)) {
      TermBatch batch = terms.getTerms(Longs.toArray(part), part.size(), MAX_BATCH_BYTES);
      gateway.getDictionary().findIds(batch, timestamp);
    }
  }
}
