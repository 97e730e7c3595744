package org.nunatak.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.Gap;
import org.nunatak.cluster.NodeInfo;
import org.nunatak.cluster.Range;
import org.nunatak.cluster.Span;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;
import org.nunatak.term.TermBatch;

/**
 * Copies the data of gaps from peers, one range at a time. Statement versions are a set, so they
 * can arrive in any order relative to the log. A lexicon shard is a sequence, so it is copied to a
 * position and then continued from the log. Confined to the apply loop.
 */
final class GapFiller {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WATERMARK_POLL_INTERVAL = Duration.ofMillis(20);

  private final ReplicaContext context;
  private final RecordApplier applier;
  private boolean isCopying;
  private boolean isImporting;

  /** Varies the gap and the source after a failure, so that neither blocks the others. */
  private int failureCount;

  GapFiller(ReplicaContext context) {
    this.context = context;
    applier = context.storage().applier;
  }

  /** Returns whether versions are being added to the store asynchronously. */
  boolean isImporting() {
    return isImporting;
  }

  /** Starts the next copy, unless one is running. */
  void startCopy() {
    AppliedState state = applier.getState();
    List<Gap> gaps = state.coverage().gaps();
    if (isCopying || gaps.isEmpty() || context.writer().isFull()) {
      return;
    }
    Gap gap = gaps.get(Math.floorMod(failureCount, gaps.size()));
    List<Range> ranges = state.cluster().getRangeMap().findRanges(gap.span());
    Range range = ranges.get(context.environment().getRandom().nextInt(ranges.size()));
    Peer source = chooseSource(range, state.cluster());
    if (source == null) {
      failureCount++;
      return;
    }
    isCopying = true;
    Gap part = gap.withSpan(gap.span().intersect(range.span()));
    if (part.span().isLexicon()) {
      copyTerms(part, source);
    } else {
      copyVersions(part, part.span().getStart(), source);
    }
  }

  private @Nullable Peer chooseSource(Range range, ClusterState cluster) {
    List<Peer> sources = new ArrayList<>();
    for (long nodeId : range.getFilledReplicas()) {
      NodeInfo node = cluster.findNode(nodeId);
      if (node != null
          && nodeId != context.self().nodeId()
          && !context.leaderTracker().isSuspected(nodeId)) {
        sources.add(node.peer());
      }
    }
    return sources.isEmpty()
        ? null
        : sources.get(context.environment().getRandom().nextInt(sources.size()));
  }

  private void copyVersions(Gap part, Key start, Peer source) {
    Span remainder = Span.of(part.span().keyspace(), start, part.span().getEnd());
    Futures.onCompletion(
        context
            .transport()
            .call(source, ReplicaMethods.COPY_VERSIONS, part.withSpan(remainder), CALL_TIMEOUT),
        context.loop(),
        copied -> importVersions(part, source, copied),
        failure -> {
          // The source may have collected retractions that the local versions still need.
          if (StoreException.from(failure).getCode() == StoreException.Code.SNAPSHOT_COLLECTED
              && isOpen(part)) {
            applier.restartStatementGap(part.span());
            context.writer().publishProgress();
          }
          abandonCopy();
        });
  }

  private void importVersions(Gap part, Peer source, ReplicaMethods.CopiedVersions copied) {
    if (!isOpen(part)) {
      abandonCopy();
      return;
    }
    isImporting = true;
    IndexOrder order = part.span().keyspace().getOrder();
    Futures.onCompletion(
        context.storage().store.importVersions(order, copied.chunk().data()),
        context.loop(),
        _ -> {
          isImporting = false;
          Key end = copied.chunk().end();
          if (end.compareTo(part.span().getEnd()) < 0) {
            copyVersions(part, end, source);
          } else {
            finishVersions(part, copied.watermark());
          }
        },
        context.environment()::halt);
  }

  /**
   * The copy is exact only from the source's watermark on, so older reads must be refused first.
   */
  private void finishVersions(Gap part, long sourceWatermark) {
    if (applier.getState().cluster().getWatermark() < sourceWatermark) {
      context.loop().schedule(WATERMARK_POLL_INTERVAL, () -> finishVersions(part, sourceWatermark));
      return;
    }
    if (isOpen(part)) {
      applier.closeStatementGap(part);
      context.writer().addUnsavedGap(part);
    }
    continueWithNextGap();
  }

  private void copyTerms(Gap part, Peer source) {
    Lexicon lexicon = context.storage().lexicon;
    long[] firstIndexes = part.span().getShards().mapToLong(lexicon::getTermCount).toArray();
    ReplicaMethods.TermCopy request =
        new ReplicaMethods.TermCopy(part.span(), firstIndexes, applier.getState().position());
    applier.startTermRecording();
    Futures.onCompletion(
        context.transport().call(source, ReplicaMethods.COPY_TERMS, request, CALL_TIMEOUT),
        context.loop(),
        copied -> {
          List<TermBatch> laterBatches = applier.stopTermRecording();
          if (isOpen(part)) {
            lexicon.intern(copied.terms());
            if (copied.isComplete() && laterBatches != null) {
              applier.closeLexiconGap(part.span(), laterBatches);
              context.writer().addUnsavedGap(part);
            }
          }
          continueWithNextGap();
        },
        _ -> {
          applier.stopTermRecording();
          abandonCopy();
        });
  }

  private boolean isOpen(Gap part) {
    return applier.getState().coverage().isOpen(part);
  }

  private void continueWithNextGap() {
    isCopying = false;
    startCopy();
  }

  /** The next tick tries again. */
  private void abandonCopy() {
    isCopying = false;
    failureCount++;
  }
}
