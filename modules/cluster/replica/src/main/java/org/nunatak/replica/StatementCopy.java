package org.nunatak.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.StatementStore;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.row.Retention;

/**
 * Copies statement versions. They are a set, so they can arrive in any order relative to the log. A
 * copy only adds versions, so the node keeps everything that it had, whether or not the copy ends.
 */
final class StatementCopy extends RangeCopy {
  private static final int MAX_IMPORT_COUNT = 2;
  private static final Duration WATERMARK_POLL_INTERVAL = Duration.ofMillis(20);

  /** The end of the last gap that overlapped the part when the copy began. */
  private final long lastMissingPosition;

  /** The keys and timestamps of the fetched chunks, whose gaps are not closed yet. */
  private final List<Gap> fetchedParts = new ArrayList<>();

  private Key nextKey;
  private long sourceWatermark;
  private int importCount;

  StatementCopy(Shared shared, Gap part, Peer source) {
    super(shared, part, source);
    nextKey = part.span().getStart();
    lastMissingPosition =
        applier.getState().coverage().findGaps(part.span()).stream()
            .mapToLong(Gap::throughPosition)
            .max()
            .orElseThrow();
  }

  @Override
  void fetchChunk(CopyPriority priority) {
    Span remainder = Span.of(part.span().keyspace(), nextKey, part.span().getEnd());
    ReplicaMethods.ChunkLimit limit =
        new ReplicaMethods.ChunkLimit(shared.limits().fileChunkBytes(), priority);
    // A retraction that is collected here must not be missing from the chunk that has its add.
    long pin = applier.pinWatermark();
    // Only with a gap from timestamp 0 may this node have collected versions that the gap changes.
    Retention localRetention =
        applier.getState().coverage().findGaps(remainder).stream()
                .anyMatch(gap -> gap.afterTimestamp() == 0)
            ? applier.getState().cluster().getRetention()
            : Retention.ALL;
    List<CompletableFuture<Void>> imports = new ArrayList<>();
    callSource(
            ReplicaMethods.COPY_VERSIONS,
            new ReplicaMethods.VersionCopy(
                context.leaderTracker().getKnownPoint(),
                part.withSpan(remainder),
                Math.max(lastMissingPosition, pin),
                limit),
            limit,
            copied -> imports.add(importVersions(copied, localRetention)))
        .thenCompose(_ -> Futures.collect(imports))
        .whenCompleteAsync((_, _) -> applier.unpinWatermark(pin), context.loop());
  }

  @Override
  boolean isCatchingUp() {
    return false;
  }

  @Override
  boolean hasCapacityForChunk() {
    return importCount < MAX_IMPORT_COUNT && !isFetchedCompletely();
  }

  @Override
  boolean isStoring() {
    return importCount > 0 || (!fetchedParts.isEmpty() && isOpen());
  }

  /** Another source may have only the remaining keys, so the copied ones leave the gap. */
  @Override
  void handleFailure(StoreException failure) {
    closeFetchedParts();
  }

  private boolean isFetchedCompletely() {
    return nextKey.compareTo(part.span().getEnd()) >= 0;
  }

  /** If the span is dropped while an import runs, the store discards that import's versions. */
  private CompletableFuture<Void> importVersions(
      ReplicaMethods.CopiedVersions copied, Retention localRetention) {
    Span span = Span.of(part.span().keyspace(), nextKey, copied.chunk().end());
    addFetchedPart(
        copied.isFullCopy() ? new Gap(span, 0, lastMissingPosition) : part.withSpan(span));
    nextKey = span.getEnd();
    sourceWatermark = Math.max(sourceWatermark, copied.watermark());
    importCount++;
    IndexOrder order = span.keyspace().getOrder();
    StatementStore store = context.storage().store;
    CompletableFuture<Void> imported =
        copied.isFullCopy()
            ? store.reconcileVersions(
                order, span.getStart(), copied.chunk().limitRetention(localRetention))
            : store.importVersions(order, copied.chunk());
    Futures.onCompletion(
        imported,
        context.loop(),
        _ -> {
          importCount--;
          closeFetchedParts();
          shared.progressListener().run();
        },
        failure -> {
          importCount--;
          handleLocalFailure(failure);
        });
    return imported;
  }

  private void addFetchedPart(Gap fetched) {
    if (!fetchedParts.isEmpty() && fetchedParts.getLast().hasSameCause(fetched)) {
      Span previous = fetchedParts.removeLast().span();
      fetchedParts.add(
          fetched.withSpan(
              Span.of(previous.keyspace(), previous.getStart(), fetched.span().getEnd())));
    } else {
      fetchedParts.add(fetched);
    }
  }

  /**
   * The copy is exact only from the source's watermark on, so older reads must be refused first.
   */
  private void closeFetchedParts() {
    if (importCount > 0 || !(isFetchedCompletely() || hasFailed()) || !isStoring()) {
      return;
    }
    if (applier.getState().cluster().getWatermark() < sourceWatermark) {
      context.loop().schedule(WATERMARK_POLL_INTERVAL, this::closeFetchedParts);
      return;
    }
    for (Gap fetched : fetchedParts) {
      context.writer().addUnsavedGaps(applier.closeStatementGaps(fetched));
    }
    fetchedParts.clear();
  }
}
