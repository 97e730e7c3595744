package org.nunatak.gateway;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.ChangeScope;
import org.nunatak.cluster.IdempotencyKey;
import org.nunatak.cluster.KeySample;
import org.nunatak.cluster.Span;

/**
 * Commits any number of rows atomically through staged segments. Thread-safe. Any node can make any
 * call for a load, and a load outlives the node that began it.
 */
public interface BulkCommits {
  /** The nodes that stored a segment. The publishing node needs the receipts of all segments. */
  record Receipt(long segmentId, Span span, List<Long> nodeIds) {}

  /**
   * The condition under which a load with retractions commits.
   *
   * @param baseSnapshot the snapshot since which the retracted statements must be unchanged
   * @param scope includes the graph and predicate of every retracted statement
   */
  record RetractionCheck(long baseSnapshot, ChangeScope scope) {}

  /** Begins a load and returns its ID. */
  CompletableFuture<Long> begin();

  /**
   * Must be called every few seconds on some node, or the load is aborted. Fails with {@code
   * CANCELLED} if the load is not open.
   */
  CompletableFuture<Void> keepAlive(long loadId);

  /**
   * Pre-splits and scatters ranges for the sampled data, and then pauses balancing. Each loader
   * calls it once before it stages.
   */
  CompletableFuture<Void> prepareRanges(long loadId, List<KeySample> samples);

  /**
   * Stores an encoded segment, whose keys are all in {@code span}, on the replicas of that span.
   * Segments should end at the range boundaries of {@link Gateway#getClusterState}.
   */
  CompletableFuture<Receipt> stage(long loadId, Span span, byte[] segment);

  /** Commits exactly the segments of {@code receipts} and returns the commit timestamp. */
  CompletableFuture<Long> publish(
      long loadId,
      List<Receipt> receipts,
      @Nullable RetractionCheck check,
      @Nullable IdempotencyKey idempotencyKey);

  /** Aborts the load, unless it is published. */
  CompletableFuture<Void> abort(long loadId);
}
