package org.nunatak.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.nunatak.lexicon.ExtractChunk;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.LostBatchMethods;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.term.TermBatch;

/** Serves the copies with which other nodes fill their gaps. */
final class CopyServer {
  /** The receiver interns each batch of a chunk in one task of its apply loop. */
  private static final int TERM_BATCH_BYTES = 32 << 10;

  private final ReplicaContext context;

  CopyServer(ReplicaContext context) {
    this.context = context;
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
    context
        .transport()
        .register(
            LostBatchMethods.FIND_LOST_ID,
            Runnable::run,
            query -> runAtPosition(query.throughPosition(), () -> containsLostId(query)));
  }

  private <T> CompletableFuture<T> runAtPosition(long position, Supplier<T> read) {
    return context
        .waitBrieflyForApplied(position)
        .thenApplyAsync(_ -> read.get(), context.environment().getBackgroundExecutor());
  }

  private ReplicaMethods.CopiedVersions readVersions(ReplicaMethods.VersionCopy copy) {
    context.leaderTracker().checkSharedHistory(copy.senderPoint());
    ReplicaContext.ConsistentView opened = context.openView();
    try (StoreView view = opened.view()) {
      AppliedState state = opened.state();
      Gap gap = copy.gap().withSpan(state.coverage().findUniformPrefix(copy.gap().span()));
      Span span = gap.span();
      long collectedTimestamp = view.getCollectedTimestamp();
      boolean isFullCopy = !hasEveryVersion(state, gap, collectedTimestamp);
      long afterTimestamp = gap.afterTimestamp();
      long throughTimestamp = gap.throughPosition();
      if (isFullCopy) {
        // Compaction may have merged older versions into ones as new as the collected timestamp.
        checkSource(state, span, Math.max(copy.lastMissingPosition(), collectedTimestamp));
        afterTimestamp = 0;
        throughTimestamp =
            state.coverage().findGaps(span).stream()
                .mapToLong(Gap::afterTimestamp)
                .min()
                .orElse(Long.MAX_VALUE);
      }
      TransferChunk chunk =
          view.exportRemainingVersions(
              span.keyspace().getOrder(),
              span.interval(),
              afterTimestamp,
              throughTimestamp,
              copy.limit().byteCount());
      return new ReplicaMethods.CopiedVersions(
          chunk, isFullCopy, collectedTimestamp, chargeBytes(copy.limit(), chunk.getByteCount()));
    }
  }

  /**
   * Returns whether this node has each single version that {@code gap} lacks, whatever else it
   * lacks itself. No local gap may start or end inside the span.
   */
  private static boolean hasEveryVersion(AppliedState state, Gap gap, long collectedTimestamp) {
    if (gap.afterTimestamp() == 0
        || state.position() < gap.throughPosition()
        || !state.coverage().stored().contains(gap.span())) {
      return false;
    }
    List<Gap> earlierGaps =
        state.coverage().findGaps(gap.span()).stream()
            .filter(local -> local.afterTimestamp() < gap.throughPosition())
            .toList();
    // Imports raise the collected timestamp, but nothing after a missed part of the log is
    // collected.
    return earlierGaps.stream().allMatch(local -> local.throughPosition() <= gap.afterTimestamp())
        && (collectedTimestamp <= gap.afterTimestamp()
            || earlierGaps.stream().anyMatch(local -> local.afterTimestamp() > 0));
  }

  private ReplicaMethods.CopiedTerms readTerms(ReplicaMethods.TermCopy copy) {
    context.leaderTracker().checkSharedHistory(copy.senderPoint());
    Lexicon lexicon = context.storage().lexicon;
    long dropCount = lexicon.getDropCount();
    checkSource(context.getState(), copy.span(), copy.minimumPosition());
    int[] shards = copy.span().getShards().toArray();
    long[] termCounts = Arrays.stream(shards).mapToLong(lexicon::getTermCount).toArray();
    long[] nextIndexes = copy.firstIndexes().clone();
    List<TermBatch> batches = new ArrayList<>();
    int byteLimit = copy.limit().byteCount();
    ReplicaMethods.ExtractRequest request = copy.extractRequest();
    ExtractChunk extractChunk =
        request == null
            ? null
            : lexicon.readExtract(shards, nextIndexes, request.position(), request.byteLimit());
    int byteCount = extractChunk == null ? 0 : extractChunk.bytes().length;
    boolean isComplete = extractChunk == null;
    for (int index = 0; extractChunk == null && index < shards.length; index++) {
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
    List<ShardDigest> digests =
        IntStream.range(0, copy.needsDigests() ? shards.length : 0)
            .mapToObj(index -> lexicon.computeDigest(shards[index], copy.firstIndexes()[index]))
            .toList();
    // The shards may have been dropped during the read.
    if (lexicon.getDropCount() != dropCount) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE, "the node has dropped a lexicon shard during the read");
    }
    return new ReplicaMethods.CopiedTerms(
        batches,
        extractChunk,
        digests,
        nextIndexes,
        Arrays.stream(termCounts).sum(),
        isComplete,
        context.leaderTracker().getAppliedPoint(),
        chargeBytes(copy.limit(), byteCount));
  }

  private boolean containsLostId(LostBatchMethods.StatementQuery query) {
    ReplicaContext.ConsistentView opened = context.openView();
    try (StoreView view = opened.view()) {
      Span span = query.span();
      checkSource(opened.state(), span, query.throughPosition());
      return view.containsId(
          span.keyspace().getOrder(),
          span.interval(),
          query.knownIds().query().gap().afterTimestamp(),
          query.knownIds()::isLostId);
    }
  }

  /** Returns how long the receiver must wait before its next request, in nanoseconds. */
  private long chargeBytes(ReplicaMethods.ChunkLimit limit, int byteCount) {
    return context.getCopyAccount(limit.priority()).chargeBytes(byteCount);
  }

  private static void checkSource(AppliedState state, Span span, long position) {
    if (state.position() < position || !state.coverage().isCompleteThrough(span, position)) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE,
          "the node does not have %s up to position %d".formatted(span, position));
    }
  }
}
