package org.nunatak.replica;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.LostBatchMethods;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a lexicon gap that no peer can fill, if the leader shows that nothing depends on its
 * batch. The other replicas then copy from this one. Confined to the apply loop.
 */
final class LostBatchRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostBatchRepairer.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

  private final ReplicaContext context;
  private List<Gap> previousParts = List.of();

  LostBatchRepairer(ReplicaContext context) {
    this.context = context;
  }

  /** Repairs the gaps that have outlasted an interval, and schedules the next check. */
  void checkGaps() {
    AppliedState state = context.getState();
    List<Gap> parts =
        state.coverage().gaps().stream()
            .filter(gap -> gap.span().isLexicon() && gap.afterTimestamp() > 0)
            .filter(gap -> gap.afterTimestamp() == gap.throughPosition() - 1)
            .flatMap(gap ->
                state.cluster().getRangeMap().findRanges(gap.span()).stream()
                    .map(range -> gap.withSpan(gap.span().intersect(range.span()))))
            .toList();
    Peer leader = context.leaderTracker().getLeader();
    List<CompletableFuture<Void>> repairs =
        leader == null
            ? List.of()
            : parts.stream()
                .filter(previousParts::contains)
                .map(part -> repairGap(leader, part))
                .toList();
    previousParts = parts;
    Futures.collect(repairs)
        .thenRun(() -> context.loop().schedule(CHECK_INTERVAL, this::checkGaps));
  }

  private CompletableFuture<Void> repairGap(Peer leader, Gap part) {
    long[] termCounts =
        part.span().getShards().mapToLong(context.storage().lexicon::getTermCount).toArray();
    CompletableFuture<Void> handled = new CompletableFuture<>();
    Futures.onCompletion(
        context
            .transport()
            .call(
                leader,
                LostBatchMethods.READ_LATER_TERMS,
                new LostBatchMethods.Query(part, termCounts),
                LostBatchMethods.TIMEOUT),
        context.loop(),
        terms -> {
          closeGap(part, terms);
          handled.complete(null);
        },
        failure -> {
          LOGGER.debug("keeping {}: {}", part, StoreException.from(failure).getMessage());
          handled.complete(null);
        });
    return handled;
  }

  private void closeGap(Gap part, LostBatchMethods.LaterTerms terms) {
    AppliedState state = context.getState();
    if (state.position() > terms.lastPosition()
        || !state.coverage().isOpen(part)
        || !state.coverage().findGaps(part.span()).stream().allMatch(part::hasSameCause)) {
      return;
    }
    LOGGER.warn(
        "no replica of {} has the terms that position {} refers to; continuing without them, since no statement uses them",
        part.span(),
        part.throughPosition());
    List<TermBatch> batches =
        terms.batches().stream()
            .filter(batch -> batch.position() <= state.position())
            .map(LostBatchMethods.LoggedBatch::terms)
            .toList();
    context
        .writer()
        .addUnsavedGaps(context.storage().applier.closeLexiconGaps(part.span(), batches));
  }
}
