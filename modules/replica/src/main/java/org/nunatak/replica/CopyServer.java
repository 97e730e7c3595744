package org.nunatak.replica;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.Gap;
import org.nunatak.cluster.Span;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.StoreView;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/** Serves the copies with which other nodes fill their gaps. */
final class CopyServer {
  private static final int MAX_VERSION_CHUNK_BYTES = 4 << 20;

  /** Small, because the receiver interns a chunk on its apply loop. */
  private static final int MAX_TERM_CHUNK_BYTES = 256 << 10;

  private static final int MIN_CHUNKS_PER_FULL_RANGE = 8;

  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(200);

  private final ReplicaContext context;

  private final int versionChunkBytes;
  private final int termChunkBytes;

  CopyServer(ReplicaContext context, long rangeByteLimit) {
    versionChunkBytes =
        Math.clamp(rangeByteLimit / MIN_CHUNKS_PER_FULL_RANGE, 1, MAX_VERSION_CHUNK_BYTES);
    termChunkBytes = Math.min(versionChunkBytes, MAX_TERM_CHUNK_BYTES);
    this.context = context;
  }

  void registerHandlers() {
    context
        .transport()
        .register(
            ReplicaMethods.COPY_VERSIONS,
            Runnable::run,
            gap -> runAtPosition(gap.throughPosition(), () -> readVersions(gap)));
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

  private ReplicaMethods.CopiedVersions readVersions(Gap gap) {
    ReplicaContext.ConsistentView opened = context.openView();
    try (StoreView view = opened.view()) {
      checkSource(opened.state(), gap.span(), gap.throughPosition());
      // A full copy takes all versions, because compaction may have merged older into newer ones.
      long throughTimestamp = gap.afterTimestamp() == 0 ? Long.MAX_VALUE : gap.throughPosition();
      StoreView.VersionChunk chunk =
          view.exportVersions(
              gap.span().keyspace().getOrder(),
              gap.span().interval(),
              gap.afterTimestamp(),
              throughTimestamp,
              versionChunkBytes);
      return new ReplicaMethods.CopiedVersions(chunk, context.getState().cluster().getWatermark());
    }
  }

  private ReplicaMethods.CopiedTerms readTerms(ReplicaMethods.TermCopy copy) {
    AppliedState state = context.getState();
    checkSource(state, copy.span(), copy.minimumPosition());
    Lexicon lexicon = context.storage().lexicon;
    TermBatchBuilder terms = new TermBatchBuilder();
    int[] shards = copy.span().getShards().toArray();
    boolean isComplete = true;
    for (int index = 0; index < shards.length && isComplete; index++) {
      long termCount = lexicon.getTermCount(shards[index]);
      long firstIndex = copy.firstIndexes()[index];
      TermBatch shardTerms =
          lexicon.readTerms(
              shards[index], firstIndex, Math.max(1, termChunkBytes - terms.getSizeInBytes()));
      for (int termIndex = 0; termIndex < shardTerms.getCount(); termIndex++) {
        terms.addTerm(shardTerms, termIndex);
      }
      isComplete = firstIndex + shardTerms.getCount() >= termCount;
    }
    // The shards may have been dropped during the read.
    boolean isUnchanged = context.getState().coverage().stored() == state.coverage().stored();
    return new ReplicaMethods.CopiedTerms(terms.build(), isComplete && isUnchanged);
  }

  private static void checkSource(AppliedState state, Span span, long position) {
    if (state.position() < position || !state.coverage().isCompleteThrough(span, position)) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE,
          "the node does not have %s up to position %d".formatted(span, position));
    }
  }
}
