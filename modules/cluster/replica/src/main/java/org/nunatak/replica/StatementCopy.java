package org.nunatak.replica;

import java.time.Duration;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * Copies statement versions. They are a set, so they can arrive in any order relative to the log.
 */
final class StatementCopy extends RangeCopy {
  private static final int MAX_IMPORT_COUNT = 2;
  private static final Duration WATERMARK_POLL_INTERVAL = Duration.ofMillis(20);

  private Key nextKey;
  private long sourceWatermark;
  private int importCount;

  StatementCopy(Shared shared, Gap part, Peer source) {
    super(shared, part, source);
    nextKey = part.span().getStart();
  }

  @Override
  void fetchChunk(CopyPriority priority) {
    Span remainder = Span.of(part.span().keyspace(), nextKey, part.span().getEnd());
    ReplicaMethods.ChunkLimit limit =
        new ReplicaMethods.ChunkLimit(shared.limits().versionChunkBytes(), priority);
    callSource(
        ReplicaMethods.COPY_VERSIONS,
        new ReplicaMethods.VersionCopy(part.withSpan(remainder), limit),
        limit,
        this::importVersions);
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
    return importCount > 0;
  }

  @Override
  void handleFailure(StoreException failure) {
    // The source may have collected retractions that the local versions still need.
    if (failure.getCode() == StoreException.Code.SNAPSHOT_COLLECTED && isOpen()) {
      applier.restartStatementGap(part.span());
      context.writer().publishProgress();
    }
  }

  private boolean isFetchedCompletely() {
    return nextKey.compareTo(part.span().getEnd()) >= 0;
  }

  /** If the span is dropped while an import runs, the store discards that import's versions. */
  private void importVersions(ReplicaMethods.CopiedVersions copied) {
    nextKey = copied.chunk().end();
    sourceWatermark = Math.max(sourceWatermark, copied.watermark());
    importCount++;
    IndexOrder order = part.span().keyspace().getOrder();
    Futures.onCompletion(
        context.storage().store.importVersions(order, copied.chunk()),
        context.loop(),
        _ -> {
          if (--importCount == 0 && isFetchedCompletely()) {
            closeGap();
          }
          shared.progressListener().run();
        },
        context.environment()::halt);
  }

  /**
   * The copy is exact only from the source's watermark on, so older reads must be refused first.
   */
  private void closeGap() {
    if (!isOpen()) {
      return;
    }
    if (applier.getState().cluster().getWatermark() < sourceWatermark) {
      context.loop().schedule(WATERMARK_POLL_INTERVAL, this::closeGap);
    } else {
      applier.closeStatementGap(part);
      context.writer().addUnsavedGap(part);
    }
  }
}
