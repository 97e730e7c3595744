package org.nunatak.query.text;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.RangeMap;
import org.nunatak.runtime.DerivedSpace;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.WorkClass;
import org.nunatak.runtime.memory.MemoryAccount;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's {@link TextIndex} up to date on a background thread, so that neither commits
 * nor loads wait for it. Thread-safe.
 */
final class IndexMaintainer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexMaintainer.class);
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(30);

  /** Fewer new terms are left for each search to read, until {@link #MAX_SEGMENT_INTERVAL} ends. */
  private static final int MIN_SEGMENT_TERM_COUNT = 1024;

  private static final Duration MAX_SEGMENT_INTERVAL = Duration.ofSeconds(5);

  /** While a load is parsed, segments are this far apart: merging costs as much as building. */
  private static final Duration LOAD_SEGMENT_INTERVAL = Duration.ofSeconds(15);

  /** In a large cluster, all parsers of a node can wait this long for the lexicon. */
  private static final Duration MAX_PARSER_PAUSE = Duration.ofSeconds(3);

  /** The fsyncs of a Lucene commit compete with those of the log, so they are rare. */
  private static final Duration COMMIT_INTERVAL = Duration.ofMinutes(1);

  private static final int MIN_COMMIT_TERM_COUNT = 32_768;

  private static final Duration MIN_STEP_DURATION = Duration.ofMillis(10);

  /**
   * A primary that lacks this many terms of one standby's shards builds their segments for both.
   */
  private static final int MIN_SHARED_TERM_COUNT = 32_768;

  private static final long MIN_SPARE_BYTES = 64 << 20;

  /** Standby shards are indexed only if this multiple of the resulting size fits. */
  private static final double STANDBY_SPACE_FACTOR = 1.25;

  private static final int HEAP_BYTES_PER_BATCH_BYTE = 100;

  private final Gateway gateway;
  private final MemoryAccount memory;
  private final TextIndex index;
  private final IndexPacer pacer;
  private final SegmentExchange exchange;
  private final Thread thread;

  /** Exceeds a new segment, so that it is not deleted at once. */
  private final long spareBytes;

  /** The most terms in a new segment. */
  private final int batchTermCount;

  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private final Set<Integer> suspectedShards = ConcurrentHashMap.newKeySet();
  private volatile @Nullable IndexAssignment cachedAssignment;
  private volatile boolean isDamaged;
  private volatile boolean isEnabled = true;
  private volatile boolean canGrow = true;
  private final LongAdder copiedTermCount = new LongAdder();
  private volatile long parsingEndNanos = System.nanoTime();
  private long parsingStartNanos = parsingEndNanos;
  private boolean isUpdating;
  private boolean isShrinking;
  private long retryNanos = System.nanoTime();
  private long lastSegmentNanos = System.nanoTime();
  private long lastCommitNanos = System.nanoTime();

  IndexMaintainer(
      Gateway gateway, Path directory, int coreCount, BooleanSupplier hasRunningQueries) {
    this.gateway = gateway;
    pacer =
        new IndexPacer(
            System::nanoTime,
            gateway.getBackgroundScheduler().getAccount(WorkClass.TEXT_INDEX),
            coreCount,
            hasRunningQueries,
            this::isLoading);
    memory = gateway.getMemory().getSystemAccount().openChild("the text index");
    int batchBytes =
        Math.clamp(
            gateway.getMemory().getHeapBytes() / HEAP_BYTES_PER_BATCH_BYTE, 1 << 19, 1 << 26);
    batchTermCount = batchBytes / IndexBatch.MIN_MEAN_TERM_BYTES;
    spareBytes = Math.max(MIN_SPARE_BYTES, 2L * batchBytes);
    index =
        new TextIndex(gateway.getLocalLexicon(), directory, batchBytes, memory, this::finishStep);
    exchange = new SegmentExchange(gateway, this::isBuildingFor);
    thread = ThreadClass.BACKGROUND.createDaemonFactory("text-index-").newThread(this::runUpdates);
    thread.start();
  }

  TextIndex getIndex() {
    return index;
  }

  IndexAssignment getAssignment() {
    RangeMap rangeMap = gateway.getClusterState().getRangeMap();
    IndexAssignment assignment = cachedAssignment;
    if (assignment == null || !assignment.rangeMap().equals(rangeMap)) {
      assignment = IndexAssignment.assignRanges(rangeMap);
      cachedAssignment = assignment;
    }
    return assignment;
  }

  BitSet findOwnShards(boolean includesStandby) {
    return getAssignment().findShards(gateway.getNodeId(), includesStandby);
  }

  /**
   * Returns the number of terms that this node has not indexed itself, but copied from their
   * primary.
   */
  long getCopiedTermCount() {
    return copiedTermCount.sum();
  }

  boolean isEnabled() {
    return isEnabled;
  }

  void setEnabled(boolean enabled) {
    isEnabled = enabled;
  }

  /** Requests that {@code shards} are indexed again if they still differ from the lexicon. */
  void reportInvalidShards(BitSet shards) {
    shards.stream().forEach(suspectedShards::add);
  }

  /** Requests that the whole index is built again. */
  void reportDamage(Throwable failure) {
    LOGGER.warn("rebuilding the text index, which cannot be read: {}", failure.toString());
    isDamaged = true;
  }

  private void runUpdates() {
    Duration delay = Duration.ZERO;
    while (!Uninterruptibles.awaitUninterruptibly(closeSignal, delay.plus(UPDATE_INTERVAL))) {
      delay = Duration.ZERO;
      try {
        isUpdating = true;
        updateIndex();
      } catch (IOException | RuntimeException | InternalError failure) {
        canGrow = false;
        index.closeFiles();
        if (CheckedDirectory.isDamage(failure)) {
          reportDamage(failure);
        } else if (closeSignal.getCount() > 0) {
          LOGGER.warn("cannot extend the text index, so searches scan: {}", failure.toString());
          // Reopening deletes the files of a failed merge, so only a repeated failure delays it.
          delay = isAwaitingRetry() ? RETRY_INTERVAL : Duration.ZERO;
          retryNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
        }
      } finally {
        isUpdating = false;
        isShrinking = false;
      }
    }
    try {
      index.commitVersion();
    } catch (IOException failure) {
      LOGGER.info("cannot save the newest terms of the text index: {}", failure.toString());
    } finally {
      index.closeFiles();
    }
  }

  private void updateIndex() throws IOException {
    exchange.removeExpiredOffers();
    pacer.startStep();
    do {
      if (isDamaged) {
        index.deleteFiles();
        isDamaged = false;
      }
      index.openStoredFiles();
      BitSet shards = new BitSet();
      Iterables.consumingIterable(suspectedShards).forEach(shards::set);
      index.removeInvalidShards(shards);
      if (System.nanoTime() - lastCommitNanos >= COMMIT_INTERVAL.toNanos()) {
        index.retainShards(findOwnShards(/* includesStandby= */ true));
        if (index.countUncommittedTerms() >= MIN_COMMIT_TERM_COUNT) {
          index.commitVersion();
        }
        lastCommitNanos = System.nanoTime();
      }
    } while (closeSignal.getCount() > 0 && resizeIndex());
  }

  /** Shrinks the index to its disk limit or adds a segment. Returns whether it added one. */
  private boolean resizeIndex() throws IOException {
    observeParsing();
    BitSet primaryShards = findOwnShards(/* includesStandby= */ false);
    long byteLimit =
        gateway.getDerivedSpace().updateLimit(DerivedSpace.Kind.TEXT_INDEX, index.getFileBytes());
    canGrow = !isAwaitingRetry() && index.getFileBytes() + spareBytes <= byteLimit;
    if (index.getFileBytes() + spareBytes > byteLimit) {
      // Other data may be waiting for the disk space.
      isShrinking = true;
      index.shrinkFiles(primaryShards, byteLimit);
      return false;
    }
    if (!isEnabled || !canGrow) {
      return false;
    }
    BitSet allShards = findOwnShards(/* includesStandby= */ true);
    boolean hasStandbySpace =
        STANDBY_SPACE_FACTOR * index.estimateFileBytes(allShards) + spareBytes <= byteLimit;
    if (hasStandbySpace && copySegment(allShards)) {
      chargeStep();
      return true;
    }
    // Small segments would have to be merged, and their offers would expire before they are copied.
    if (isParsingLoad()
        && System.nanoTime() - Math.max(lastSegmentNanos, parsingStartNanos)
            < LOAD_SEGMENT_INTERVAL.toNanos()
        && index.countUnindexedTerms(primaryShards) < 2L * batchTermCount) {
      return false;
    }
    if (addSharedSegment()) {
      chargeStep();
      lastSegmentNanos = System.nanoTime();
      return true;
    }
    boolean includesStandby =
        hasStandbySpace
            && !isReceivingLoad()
            && index.countUnindexedTerms(primaryShards) < MIN_SEGMENT_TERM_COUNT;
    return addSegment(includesStandby ? allShards : primaryShards);
  }

  /**
   * Copies one segment from a primary, or indexes the terms before it, and returns whether it did.
   * Clears those of {@code shards} whose segments are about to be offered.
   */
  private boolean copySegment(BitSet shards) throws IOException {
    for (Map.Entry<Long, BitSet> group :
        getAssignment()
            .groupShardsByPartner(gateway.getNodeId(), /* isPrimary= */ false)
            .entrySet()) {
      if (index.countUnindexedTerms(group.getValue()) < MIN_SHARED_TERM_COUNT) {
        continue;
      }
      SegmentExchange.Answer answer = exchange.findSegment(group.getKey(), index.getTermCounts());
      SharedSegment.Description offer = answer.segment();
      long precedingCount = offer == null ? 0 : offer.countPrecedingTerms(index.getTermCounts());
      // An index that is far behind would never reach the offers, which expire.
      if (offer == null ? !answer.isBuilding() : precedingCount > 2 * offer.countTerms()) {
        continue;
      }
      if (offer != null
          && (precedingCount > 0
              ? index.addSegment(offer.getShardSet(), shard -> offer.start().termCounts()[shard])
              : importSegment(group.getKey(), offer))) {
        return true;
      }
      if (answer.isBuilding()) {
        shards.andNot(group.getValue());
      }
    }
    return false;
  }

  private boolean importSegment(long primaryId, SharedSegment.Description offer)
      throws IOException {
    SharedSegment segment =
        index.canImportSegment(offer)
            ? exchange.fetchSegment(primaryId, offer, this::finishStep)
            : null;
    if (segment == null || !index.importSegment(segment)) {
      return false;
    }
    copiedTermCount.add(offer.countTerms());
    return true;
  }

  /** Builds a segment for the standby whose shards lack the most terms each, if those are many. */
  private boolean addSharedSegment() throws IOException {
    Map.Entry<Long, BitSet> group =
        getAssignment()
            .groupShardsByPartner(gateway.getNodeId(), /* isPrimary= */ true)
            .entrySet()
            .stream()
            .filter(entry -> index.countUnindexedTerms(entry.getValue()) >= MIN_SHARED_TERM_COUNT)
            .max(
                Comparator.comparingLong(entry ->
                    index.countUnindexedTerms(entry.getValue()) / entry.getValue().cardinality()))
            .orElse(null);
    if (group != null) {
      index.addSharedSegment(
          group.getValue(), segment -> exchange.offerSegment(group.getKey(), segment));
    }
    return group != null;
  }

  private boolean isBuildingFor(long standbyId) {
    BitSet shards =
        getAssignment()
            .groupShardsByPartner(gateway.getNodeId(), /* isPrimary= */ true)
            .get(standbyId);
    return isEnabled
        && canGrow
        && shards != null
        && (isParsingLoad() || index.countUnindexedTerms(shards) >= MIN_SHARED_TERM_COUNT);
  }

  private boolean addSegment(BitSet shards) throws IOException {
    // No query can match the new terms of a load before it is published.
    int minTermCount =
        System.nanoTime() - lastSegmentNanos >= MAX_SEGMENT_INTERVAL.toNanos()
            ? MIN_SEGMENT_TERM_COUNT / 16
            : isReceivingLoad() ? 2 * MIN_SHARED_TERM_COUNT : MIN_SEGMENT_TERM_COUNT;
    if (index.countUnindexedTerms(shards) < minTermCount || !index.addSegment(shards)) {
      return false;
    }
    chargeStep();
    lastSegmentNanos = System.nanoTime();
    return true;
  }

  private void finishStep() {
    if (isUpdating && pacer.getElapsedNanos() >= MIN_STEP_DURATION.toNanos()) {
      if (!isShrinking) {
        chargeStep();
      }
      if (closeSignal.getCount() == 0) {
        throw new CancellationException("the text index is closing");
      }
    }
  }

  /** Charges the time since the previous step, and waits until the next one may start. */
  private void chargeStep() {
    observeParsing();
    pacer.finishStep();
    long delayNanos;
    do {
      delayNanos = Math.min(pacer.computeDelayNanos(), UPDATE_INTERVAL.toNanos());
    } while (delayNanos > 0
        && !Uninterruptibles.awaitUninterruptibly(closeSignal, Duration.ofNanos(delayNanos)));
    pacer.startStep();
  }

  private boolean isAwaitingRetry() {
    return System.nanoTime() - retryNanos < 0;
  }

  /** Unlike {@link #isLoading}, this includes the parsing, during which the terms arrive. */
  private boolean isReceivingLoad() {
    return isLoading() || isParsingLoad();
  }

  private boolean isParsingLoad() {
    return System.nanoTime() - parsingEndNanos < 0;
  }

  private void observeParsing() {
    long nowNanos = System.nanoTime();
    if (isLoading()) {
      parsingEndNanos = nowNanos;
    } else if (gateway.getBackgroundScheduler().getAccount(WorkClass.LOAD).isActive()) {
      parsingStartNanos = isParsingLoad() ? parsingStartNanos : nowNanos;
      parsingEndNanos = nowNanos + MAX_PARSER_PAUSE.toNanos();
    }
  }

  private boolean isLoading() {
    return !gateway.getClusterState().getLoads().isEmpty();
  }

  /** Waits for the thread, which may be writing to a directory that the caller will delete. */
  @Override
  public void close() {
    closeSignal.countDown();
    Uninterruptibles.joinUninterruptibly(thread);
    exchange.close();
    memory.close();
  }
}
