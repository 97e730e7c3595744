package org.nunatak.load.shuffle;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.load.protocol.LoadSummary;
import org.nunatak.load.write.SortedRuns;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** The sorted runs of one session, which the shuffles of one load may read. Thread-safe. */
public final class SharedRuns implements AutoCloseable {
  /** What the publication needs of a session, besides its rows. */
  public record Metadata(@Nullable RetractionCheck check, LoadSummary summary) {}

  /** The state of one shuffle. Cancelling {@code deadline} ends its tasks and page requests. */
  record Participation(
      long shuffleId,
      Deadline deadline,
      Map<Span, CompletableFuture<List<ReceiptSequence>>> resultsBySpan) {}

  final long loadId;
  final SortedRuns runs;
  final List<KeySample> samples;
  final Metadata metadata;
  private final long runSetId = ThreadLocalRandom.current().nextLong();
  private final LongAdder readByteCount = new LongAdder();
  private final Consumer<SharedRuns> closeListener;
  private final Set<Long> endedShuffleIds = new HashSet<>();
  private final Set<Long> completedShuffleIds = new HashSet<>();
  private @Nullable Participation current;
  private boolean isClosed;

  SharedRuns(
      long loadId,
      SortedRuns runs,
      List<KeySample> samples,
      Metadata metadata,
      Consumer<SharedRuns> closeListener) {
    this.loadId = loadId;
    this.runs = runs;
    this.samples = samples;
    this.metadata = metadata;
    this.closeListener = closeListener;
  }

  public long getRunSetId() {
    return runSetId;
  }

  /** Estimates the fraction of the rows that the current shuffle has read. */
  public double getReadFraction() {
    return Math.min(1, readByteCount.doubleValue() / Math.max(1, getByteCount()));
  }

  long getByteCount() {
    return samples.stream().mapToLong(KeySample::byteCount).sum();
  }

  void recordReadBytes(long byteCount) {
    readByteCount.add(byteCount);
  }

  /** Returns the earlier shuffles that can no longer complete. */
  synchronized Set<Long> beginShuffle(long shuffleId) {
    if (isClosed || endedShuffleIds.contains(shuffleId)) {
      throw createEndedException(shuffleId);
    }
    if (current == null || current.shuffleId() != shuffleId) {
      endCurrentShuffle();
      readByteCount.reset();
      current = new Participation(shuffleId, Deadline.createUnlimited(), new ConcurrentHashMap<>());
    }
    return Set.copyOf(Sets.difference(endedShuffleIds, completedShuffleIds));
  }

  synchronized Participation getParticipation(long shuffleId) {
    if (current == null || current.shuffleId() != shuffleId) {
      throw createEndedException(shuffleId);
    }
    return current;
  }

  synchronized void completeShuffle(long shuffleId) {
    if (!completedShuffleIds.contains(shuffleId)) {
      completedShuffleIds.add(getParticipation(shuffleId).shuffleId());
      endCurrentShuffle();
    }
  }

  synchronized void cancelShuffle(long shuffleId) {
    endedShuffleIds.add(shuffleId);
    if (current != null && current.shuffleId() == shuffleId) {
      endCurrentShuffle();
    }
  }

  private void endCurrentShuffle() {
    if (current != null) {
      endedShuffleIds.add(current.shuffleId());
      current.deadline().cancel();
      current = null;
    }
  }

  private static StoreException createEndedException(long shuffleId) {
    return new StoreException(
        StoreException.Code.CANCELLED, "shuffle %d has ended".formatted(shuffleId));
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      closeListener.accept(this);
      endCurrentShuffle();
      runs.close();
    }
  }
}
