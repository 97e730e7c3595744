package org.nunatak.query.text;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.TextPredicate.Fragment;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.DerivedSpace;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.ThreadPools;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;
import org.nunatak.term.TermIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's {@link TextIndex} up to date in the background, so that neither commits nor
 * loads wait for it, and searches the indexes of all lexicon shards. Thread-safe.
 */
public final class TextSearch implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TextSearch.class);
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(30);

  /** A node's share of the matches varies, so it may return this many more. */
  private static final int MATCH_LIMIT_MARGIN = 64;

  /**
   * During a load, the index waits this multiple of each segment's time, so it takes a quarter
   * core.
   */
  private static final int PAUSE_FACTOR = 3;

  /** Exceeds a segment, so that a new one is not deleted at once. */
  private static final long MIN_SPARE_BYTES = 64 << 20;

  record Request(TextQuery query, int matchLimit) {}

  /** {@code bounds} is null if there are too many matches. */
  record Matches(long @Nullable [] bounds) {}

  private final Gateway gateway;
  private final TextIndex index;
  private final ScheduledExecutorService updateExecutor =
      Executors.newSingleThreadScheduledExecutor(
          ThreadClass.BACKGROUND.createDaemonFactory("text-index-"));
  private final ExecutorService searchExecutor =
      ThreadPools.createElasticPool(
          Runtime.getRuntime().availableProcessors(),
          Duration.ofSeconds(10),
          ThreadClass.REQUEST.createDaemonFactory("text-search-"));
  private final RangeReader.Operation<Request, Matches> operation;
  private final LongAdder searchCount = new LongAdder();
  private final AtomicBoolean needsRebuild = new AtomicBoolean();
  private volatile boolean isEnabled = true;
  private boolean hasOpenedIndex;
  private long nextUpdateNanos = System.nanoTime();

  /** Keeps the index in {@code directory}. */
  public TextSearch(Gateway gateway, Path directory) {
    this.gateway = gateway;
    index = new TextIndex(gateway.getLocalLexicon(), directory);
    operation =
        gateway
            .getRangeReader()
            .register(
                RpcMethod.ofBulk("lexicon.searchText", Request.class, Matches.class),
                searchExecutor,
                (read, spans, request) -> searchShards(read.getLexicon(), spans, request));
    var _ =
        updateExecutor.scheduleWithFixedDelay(
            this::updateIndex,
            UPDATE_INTERVAL.toMillis(),
            UPDATE_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Sets whether this node extends its index, and whether its queries search. */
  public void setEnabled(boolean enabled) {
    isEnabled = enabled;
  }

  /**
   * Returns unsorted [start, end) pairs of IDs that include every term at {@code snapshot} that has
   * all fragments of one of the {@code alternatives}. Returns null if the fragments are too short,
   * or if there are more than about {@code matchLimit} such terms.
   *
   * @param appliesToAllTerms whether IRIs and typed literals count, besides strings
   */
  public long @Nullable [] findTerms(
      List<List<Fragment>> alternatives,
      boolean appliesToAllTerms,
      int matchLimit,
      long snapshot,
      Deadline deadline) {
    TextQuery query = TextQuery.createQuery(alternatives, appliesToAllTerms);
    if (query == null || !isEnabled) {
      return null;
    }
    searchCount.increment();
    Request request = new Request(query, matchLimit);
    LongArrayList bounds = new LongArrayList(query.findInlineBounds());
    for (RangeReader.Part<Matches> part :
        Futures.await(
            operation.read(
                snapshot,
                List.of(Span.ofAll(Keyspace.LEXICON)),
                _ -> request,
                deadline.getRemaining()))) {
      long[] partBounds = part.response().bounds();
      if (partBounds == null) {
        return null;
      }
      bounds.addElements(bounds.size(), partBounds);
    }
    return bounds.toLongArray();
  }

  /** Returns the number of searches that this node's queries have made. */
  public long getSearchCount() {
    return searchCount.sum();
  }

  /** Returns the size of this node's index. */
  public long getByteCount() {
    return index.getState().getByteCount();
  }

  /** Returns the number of this node's terms that its index does not cover yet. */
  public long countUnindexedTerms() {
    return index.countUnindexedTerms();
  }

  private Matches searchShards(Lexicon lexicon, List<Span> spans, Request request) {
    BitSet shards = new BitSet(TermIds.SHARD_COUNT);
    spans.forEach(span -> shards.set(span.getFirstShard(), span.getEndShard()));
    int matchLimit =
        request.matchLimit * shards.cardinality() / TermIds.SHARD_COUNT + MATCH_LIMIT_MARGIN;
    TextIndex.State state = index.getState();
    try {
      TextIndex.Validity validity = index.validateShards(state, shards);
      if (validity != TextIndex.Validity.VALID) {
        if (validity == TextIndex.Validity.STALE && !needsRebuild.getAndSet(true)) {
          LOGGER.info("rebuilding the text index, whose terms differ from those of the lexicon");
        }
        return new Matches(null);
      }
      return new Matches(
          new ShardSearch(lexicon, state, shards, request.query, matchLimit).findMatches());
    } catch (DamagedReplicaException failure) {
      throw failure;
    } catch (CorruptDataException | InternalError failure) {
      // The JVM reports a disk error under a mapping as an InternalError.
      LOGGER.warn("rebuilding the text index, which cannot be read: {}", failure.getMessage());
      needsRebuild.set(true);
      return new Matches(null);
    } catch (IllegalStateException failure) {
      if (index.getState().segments().containsAll(state.segments())) {
        throw failure;
      }
      // A segment was unmapped during the search, so the query scans instead.
      return new Matches(null);
    }
  }

  private void updateIndex() {
    WorkAccount account = gateway.getBackgroundScheduler().getAccount(WorkClass.TEXT_INDEX);
    try {
      if (!hasOpenedIndex) {
        hasOpenedIndex = true;
        index.openStoredSegments();
      }
      if (needsRebuild.get()) {
        index.discardSegments();
        needsRebuild.set(false);
      }
      boolean hasAdded = true;
      while (hasAdded
          && !needsRebuild.get()
          && enforceDiskLimit()
          && System.nanoTime() - nextUpdateNanos >= 0
          && account.getDelayNanos() == 0
          && isEnabled
          && !updateExecutor.isShutdown()) {
        long startNanos = System.nanoTime();
        // A load needs the cores, and no query can match its new terms before it is published.
        boolean isLoading = !gateway.getClusterState().getLoads().isEmpty();
        hasAdded = isLoading ? index.addFullSegment() : index.addSegment();
        long durationNanos = System.nanoTime() - startNanos;
        if (hasAdded) {
          account.chargeNanos(durationNanos);
        }
        if (isLoading) {
          nextUpdateNanos = startNanos + (1 + PAUSE_FACTOR) * durationNanos;
        }
      }
    } catch (IOException | RuntimeException failure) {
      nextUpdateNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
      if (!updateExecutor.isShutdown()) {
        LOGGER.warn(
            "cannot extend the text index, so newer terms are scanned: {}", failure.toString());
      }
    }
  }

  /** Shrinks the index to its limit, and returns whether there is space for another segment. */
  private boolean enforceDiskLimit() throws IOException {
    long byteLimit =
        gateway.getDerivedSpace().updateLimit(DerivedSpace.Kind.TEXT_INDEX, index.getFileBytes());
    index.shrinkFiles(byteLimit);
    return index.getFileBytes() + MIN_SPARE_BYTES <= byteLimit;
  }

  @Override
  public void close() {
    // The update may be writing to a directory that the caller is about to delete.
    updateExecutor.close();
    searchExecutor.shutdown();
    index.closeSegments();
  }
}
