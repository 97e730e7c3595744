package org.nunatak.replica;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.ExtractChunk;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.SegmentImport;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Lineage;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;

/**
 * Copies lexicon shards. A shard is a sequence, so it is copied to a position and then continued
 * from the log. The applier records the log's terms for one such copy at a time. Stored terms
 * arrive as extracts of the source's files, and the remainder decoded.
 */
final class LexiconCopy extends RangeCopy {
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_WRITE_COUNT = 2;

  private final Lexicon lexicon;

  /** Interned one per task, so that the log's records are applied in between. */
  private final Deque<TermBatch> fetchedBatches = new ArrayDeque<>();

  private long[] nextIndexes;
  private int lastBatchCount;

  /** The number of terms in the source's shards at the first response. */
  private long initialTermCount = Long.MAX_VALUE;

  /** Whether the fetched terms and the recorded ones are together complete. */
  private boolean isFetchedCompletely;

  /** Whether the local terms are known to be those with which the source's shards begin. */
  private boolean isPrefixChecked;

  private boolean isCheckingPrefix;

  /** Null once the copy has gone over to decoded terms. */
  private ExtractChunk.@Nullable Position extractPosition = ExtractChunk.Position.START;

  private @Nullable SegmentImport segmentImport;
  private int writeCount;
  private boolean isVerifyingImport;

  LexiconCopy(Shared shared, Gap part, Peer source) {
    super(shared, part, source);
    lexicon = context.storage().lexicon;
    nextIndexes = part.span().getShards().mapToLong(lexicon::getTermCount).toArray();
    isPrefixChecked = Arrays.stream(nextIndexes).sum() == 0;
  }

  @Override
  void fetchChunk(CopyPriority priority) {
    ReplicaMethods.ChunkLimit limit =
        new ReplicaMethods.ChunkLimit(shared.limits().termChunkBytes(), priority);
    applier.startTermRecording();
    callSource(
        ReplicaMethods.COPY_TERMS,
        new ReplicaMethods.TermCopy(
            context.leaderTracker().getKnownPoint(),
            part.span(),
            nextIndexes,
            !isPrefixChecked,
            applier.getState().position(),
            limit,
            extractPosition == null
                ? null
                : new ReplicaMethods.ExtractRequest(
                    extractPosition, shared.limits().fileChunkBytes())),
        limit,
        isPrefixChecked ? this::addTerms : this::checkPrefix);
  }

  /**
   * Waits until this node has applied the entries that minted the terms. If the cluster then loses
   * those, this node counts as diverged too. See journal/lineage.md.
   */
  @Override
  CompletableFuture<Void> confirmChunk(ReplicaMethods.CopiedChunk chunk) {
    ReplicaMethods.CopiedTerms copied = (ReplicaMethods.CopiedTerms) chunk;
    if (copied.extractChunk() != null
        && !copied.extractChunk().isLast()
        && copied.digests().isEmpty()) {
      return super.confirmChunk(chunk);
    }
    Lineage.Point point = copied.appliedPoint();
    return Futures.waitAtMost(
            context.loop(), context.writer().waitForApplied(point.position()), APPLY_TIMEOUT)
        .thenRun(() -> {
          AppliedState state = applier.getState();
          if (state.position() < point.position() || state.contradictsPoint(point)) {
            throw new StoreException(
                StoreException.Code.UNAVAILABLE,
                "this node has not applied position %d of node %s"
                    .formatted(point.position(), source));
          }
        });
  }

  /** A load can mint terms faster than the throttle permits, so those are not throttled. */
  @Override
  boolean isCatchingUp() {
    return Arrays.stream(nextIndexes).sum() >= initialTermCount;
  }

  @Override
  boolean hasCapacityForChunk() {
    return !isCheckingPrefix
        && !isVerifyingImport
        && writeCount < MAX_WRITE_COUNT
        && !isFetchedCompletely
        && fetchedBatches.size() <= lastBatchCount;
  }

  @Override
  boolean isStoring() {
    return isCheckingPrefix || writeCount > 0 || !fetchedBatches.isEmpty();
  }

  @Override
  void handleFailure(StoreException failure) {
    applier.stopTermRecording();
  }

  @Override
  void releaseFiles() {
    if (segmentImport != null) {
      segmentImport.discardFile();
      segmentImport = null;
    }
  }

  /** Adds the terms if the shards agree so far. Otherwise one ID would name two terms. */
  private void checkPrefix(ReplicaMethods.CopiedTerms copied) {
    isCheckingPrefix = true;
    int[] shards = part.span().getShards().toArray();
    Futures.onCompletion(
        CompletableFuture.supplyAsync(
            () ->
                IntStream.range(0, shards.length)
                    .mapToObj(index ->
                        lexicon.computeDigest(
                            shards[index], copied.digests().get(index).termCount()))
                    .toList(),
            context.environment().getBackgroundExecutor()),
        context.loop(),
        digests -> {
          isCheckingPrefix = false;
          if (isOpen()) {
            compareDigests(shards, digests, copied.digests());
            isPrefixChecked = true;
            addTerms(copied);
          }
          shared.progressListener().run();
        },
        failure -> {
          isCheckingPrefix = false;
          handleLocalFailure(failure);
        });
  }

  private void compareDigests(
      int[] shards, List<ShardDigest> localDigests, List<ShardDigest> sourceDigests) {
    for (int index = 0; index < shards.length; index++) {
      if (!localDigests.get(index).equals(sourceDigests.get(index))) {
        throw new DivergenceException(
            "lexicon shard %d begins with %s here, and with %s on node %s"
                .formatted(
                    shards[index], localDigests.get(index), sourceDigests.get(index), source));
      }
    }
  }

  private void addTerms(ReplicaMethods.CopiedTerms copied) {
    nextIndexes = copied.nextIndexes();
    initialTermCount = Math.min(initialTermCount, copied.termCount());
    isFetchedCompletely = copied.isComplete();
    if (!isFetchedCompletely) {
      applier.stopTermRecording();
    }
    if (copied.extractChunk() != null) {
      writeExtractChunk(copied.extractChunk());
      return;
    }
    extractPosition = null;
    boolean isIdle = fetchedBatches.isEmpty();
    lastBatchCount = copied.batches().size();
    fetchedBatches.addAll(copied.batches());
    if (isIdle) {
      internNextBatch();
    }
  }

  private void writeExtractChunk(ExtractChunk chunk) {
    if (chunk.position().offset() == 0) {
      releaseFiles();
      segmentImport = lexicon.startImport();
    }
    extractPosition = chunk.getNextPosition();
    isVerifyingImport = chunk.isLast();
    writeCount++;
    Futures.onCompletion(
        requireNonNull(segmentImport).writeChunk(chunk),
        context.loop(),
        _ -> {
          writeCount--;
          if (chunk.isLast() && isOpen()) {
            finishImport();
          }
          shared.progressListener().run();
        },
        failure -> {
          writeCount--;
          handleLocalFailure(failure);
        });
  }

  private void finishImport() {
    isVerifyingImport = false;
    if (lexicon.addImport(requireNonNull(segmentImport))) {
      segmentImport = null;
      nextIndexes = part.span().getShards().mapToLong(lexicon::getTermCount).toArray();
    } else {
      // Decoding verifies the terms on the source, which thus learns of its damage.
      extractPosition = null;
    }
  }

  private void internNextBatch() {
    if (!isOpen()) {
      fetchedBatches.clear();
    } else if (!fetchedBatches.isEmpty()) {
      lexicon.intern(fetchedBatches.removeFirst());
    }
    if (!fetchedBatches.isEmpty()) {
      context
          .loop()
          .execute(() -> {
            internNextBatch();
            shared.progressListener().run();
          });
    } else if (isFetchedCompletely) {
      closeGap();
    }
  }

  private void closeGap() {
    isFetchedCompletely = false;
    List<TermBatch> laterBatches = applier.stopTermRecording();
    if (laterBatches != null && isOpen()) {
      context.writer().addUnsavedGaps(applier.closeLexiconGaps(part.span(), laterBatches));
    }
  }
}
