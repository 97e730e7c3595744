package org.nunatak.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.term.TermBatch;

/** Serves the copies with which other nodes fill their gaps. */
final class CopyServer {
  /** The receiver interns each batch of a chunk in one task of its apply loop. */
  private static final int TERM_BATCH_BYTES = 32 << 10;

  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(200);

  private final ReplicaContext context;

  /** Shared by all receivers, each of which is told how long to wait before its next request. */
  private final CopyThrottle throttle;

  CopyServer(ReplicaContext context, CopyLimits limits) {
    this.context = context;
    throttle =
        new CopyThrottle(
            context.loop()::getNanoTime,
            limits.bytesPerSecond(),
            context.environment().getOverloadController()::isUnderPressure);
  }

  void registerHandlers() {
    context
        .transport()
        .register(
            ReplicaMethods.COPY_VERSIONS,
            Runnable::run,
            copy -> runAtPosition(copy.gap().throughPosition(), () -> readVersions(copy)));
    context
        .transport()
        .register(
            ReplicaMethods.COPY_TERMS,
            Runnable::run,
            copy -> runAtPosition(copy.minimumPosition(), () -> readTerms(copy)));
  }

  private <T> CompletableFuture<T> runAtPosition(long position, Supplier<T> read) {
    return Futures.waitAtMost(
            context.loop(), context.writer().waitForApplied(position), CATCH_UP_TIMEOUT)
        .thenApplyAsync(_ -> read.get(), context.environment().getBackgroundExecutor());
  }

  private ReplicaMethods.CopiedVersions readVersions(ReplicaMethods.VersionCopy copy) {
    Gap gap = copy.gap();
    ReplicaContext.ConsistentView opened = context.openView();
    try (StoreView view = opened.view()) {
      checkSource(opened.state(), gap.span(), gap.throughPosition());
      TransferChunk chunk = gap.exportChunk(view, copy.limit().byteCount());
      return new ReplicaMethods.CopiedVersions(
          chunk,
          context.getState().cluster().getWatermark(),
          chargeBytes(copy.limit(), chunk.getByteCount()));
    }
  }

  private ReplicaMethods.CopiedTerms readTerms(ReplicaMethods.TermCopy copy) {
    Lexicon lexicon = context.storage().lexicon;
    long dropCount = lexicon.getDropCount();
    checkSource(context.getState(), copy.span(), copy.minimumPosition());
    int[] shards = copy.span().getShards().toArray();
    long[] termCounts = Arrays.stream(shards).mapToLong(lexicon::getTermCount).toArray();
    long[] nextIndexes = copy.firstIndexes().clone();
    List<TermBatch> batches = new ArrayList<>();
    int byteLimit = copy.limit().byteCount();
    int byteCount = 0;
    boolean isComplete = true;
    for (int index = 0; index < shards.length; index++) {
      while (nextIndexes[index] < termCounts[index] && byteCount < byteLimit) {
        TermBatch batch =
            lexicon.readTerms(
                shards[index],
                nextIndexes[index],
                Math.min(TERM_BATCH_BYTES, byteLimit - byteCount));
        if (batch.getCount() == 0) {
          break;
        }
        batches.add(batch);
        nextIndexes[index] += batch.getCount();
        byteCount += batch.data().length;
      }
      isComplete &= nextIndexes[index] >= termCounts[index];
    }
    // The shards may have been dropped during the read.
    boolean isUnchanged = lexicon.getDropCount() == dropCount;
    return new ReplicaMethods.CopiedTerms(
        batches,
        nextIndexes,
        Arrays.stream(termCounts).sum(),
        isComplete && isUnchanged,
        chargeBytes(copy.limit(), byteCount));
  }

  /** Returns how long the receiver must wait before its next request, in nanoseconds. */
  private long chargeBytes(ReplicaMethods.ChunkLimit limit, int byteCount) {
    throttle.chargeBytes(byteCount, limit.priority());
    return throttle.getDelayNanos(limit.priority());
  }

  private static void checkSource(AppliedState state, Span span, long position) {
    if (state.position() < position || !state.coverage().isCompleteThrough(span, position)) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE,
          "the node does not have %s up to position %d".formatted(span, position));
    }
  }
}
