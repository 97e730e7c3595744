package org.nunatak.gateway.read;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Since;

/** Reads pages of the quads of a snapshot, of a sealed load, or of a difference. Thread-safe. */
public interface QuadPages {
  /** Which quads to read. */
  sealed interface Source {}

  /** The statements of the snapshot. */
  record Stored() implements Source {}

  /** The changes of a sealed load. The spans must be among those that its publication names. */
  record Staged(long loadId) implements Source {}

  /** The net changes from {@code afterTimestamp} to the snapshot. */
  record Changed(long afterTimestamp) implements Source {}

  /**
   * Selects quads.
   *
   * @param graphIds in ascending order; empty for all graphs
   * @param isBulk whether the read is background work
   * @param spanRowLimit unless 0, the rows after which a page may continue with the next span
   */
  record Query(
      Source source,
      long[] graphIds,
      boolean isBulk,
      @Since(value = 6, ignorable = true) int spanRowLimit) {
    public Query(Source source, long[] graphIds, boolean isBulk) {
      this(source, graphIds, isBulk, 0);
    }
  }

  /**
   * One node's quads, as subject, predicate, object and graph, and the spans that it has not read.
   */
  record Page(long[] adds, long[] retractions, List<Span> remainingSpans) {}

  /** Reads the start of each node's part of {@code spans}, which are sorted and disjoint. */
  CompletableFuture<List<Page>> readPages(
      Query query, List<Span> spans, long snapshot, Duration timeout);
}
