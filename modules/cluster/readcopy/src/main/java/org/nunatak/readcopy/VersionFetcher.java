package org.nunatak.readcopy;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TransferTimeouts;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.storage.read.TransferChunk;

/**
 * Brings the copied statements in line with a plan, and fills their gaps. Confined to the copy
 * loop.
 */
final class VersionFetcher {

  /** After data did not fit, nothing is added for this long unless the plan changes. */
  private static final Duration BUDGET_RETRY_DELAY = Duration.ofMinutes(1);

  /** A reply takes about 0.1 s of CPU time. Sources with a long queue would hold all fetches. */
  private static final Duration SLOW_REPLY_LATENCY = Duration.ofSeconds(2);

  /** The read of a part of a gap. It is void once any of its keys has been dropped. */
  private static final class Fetch {
    final Gap part;
    boolean isCancelled;

    Fetch(Gap part) {
      this.part = part;
    }
  }

  private final CopyContext context;
  private final TransferTimeouts timeouts;
  private final CopySources sources;
  private final StatementCopies copies;
  private final WorkAccount workAccount;
  private final FailureDelay failureDelay;
  private final CopyBudget budget;

  private final List<Fetch> fetches = new ArrayList<>();

  /** The planned chunks that were not stored when the plan arrived, in random order. */
  private final Deque<Span> missingChunks = new ArrayDeque<>();

  /** Failed and slow nodes, which are avoided until some range has no other source. */
  private final Set<Long> avoidedSourceIds = new HashSet<>();

  private CopyPlan plan = CopyPlan.EMPTY;
  private long nextAdditionNanos;

  VersionFetcher(
      CopyContext context,
      CopySources sources,
      StatementCopies copies,
      WorkAccount workAccount,
      CopyBudget budget) {
    this.budget = budget;
    this.context = context;
    timeouts = context.createTransferTimeouts();
    this.sources = sources;
    this.copies = copies;
    this.workAccount = workAccount;
    failureDelay = new FailureDelay(context.loop()::getNanoTime);
  }

  /**
   * Drops what {@code newPlan} lacks. If {@code mayAdd}, the log delivers all changes that it
   * needs.
   */
  void setPlan(CopyPlan newPlan, boolean mayAdd) {
    long nowNanos = context.loop().getNanoTime();
    if (!newPlan.equals(plan)) {
      plan = newPlan;
      nextAdditionNanos = nowNanos;
    }
    SpanSet spans = plan.getStatementSpans();
    SpanSet stored = copies.getCoverage().stored();
    copies.dropSpans(stored.subtract(spans).getSpans());
    missingChunks.clear();
    if (mayAdd && nowNanos - nextAdditionNanos >= 0 && copies.getPosition() > 0) {
      List<Span> chunks = new ArrayList<>();
      spans.subtract(stored).getSpans().forEach(span -> chunks.addAll(cutAtRanges(span)));
      Collections.shuffle(chunks, context.environment().getRandom());
      missingChunks.addAll(chunks);
    }
  }

  /** Returns whether all statements of the plan are served. */
  boolean isComplete() {
    return copies.getCoverage().served().containsAll(plan.getStatementSpans().getSpans());
  }

  void cancelFetches(Span dropped) {
    fetches.forEach(fetch -> fetch.isCancelled |= fetch.part.span().overlaps(dropped));
  }

  /** Fills gaps. If {@code mayAddChunks}, it also opens gaps for further data. */
  void startFetches(boolean mayAddChunks) {
    while (fetches.size() < context.getFetchLimit() && canFetch() && !copies.getStore().isFull()) {
      Fetch fetch = findUnfetchedPart();
      if (fetch != null) {
        startFetch(fetch);
      } else if (mayAddChunks && !missingChunks.isEmpty()) {
        copies.addSpans(List.of(missingChunks.removeFirst()));
      } else {
        return;
      }
    }
  }

  /**
   * Returns a random part of a gap within one range, so that nodes read from different replicas.
   */
  private @Nullable Fetch findUnfetchedPart() {
    List<Gap> gaps = copies.getCoverage().gaps();
    RandomGenerator random = context.environment().getRandom();
    int firstGapIndex = gaps.isEmpty() ? 0 : random.nextInt(gaps.size());
    for (int gapOffset = 0; gapOffset < gaps.size(); gapOffset++) {
      Gap gap = gaps.get((firstGapIndex + gapOffset) % gaps.size());
      List<Span> spans = new ArrayList<>(cutAtRanges(gap.span()));
      Collections.shuffle(spans, random);
      for (Span span : spans) {
        if (fetches.stream().noneMatch(fetch -> fetch.part.span().overlaps(span))) {
          return new Fetch(gap.withSpan(span));
        }
      }
    }
    return null;
  }

  private List<Span> cutAtRanges(Span span) {
    return Lists.transform(
        context.getState().getRangeMap().findRanges(span), range -> span.intersect(range.span()));
  }

  private void startFetch(Fetch fetch) {
    Gap part = fetch.part;
    CopySources.VersionRequest request =
        new CopySources.VersionRequest(
            part.afterTimestamp(), part.throughPosition(), 2 * context.chunkBytes());
    Range range =
        context.getState().getRangeMap().findRange(part.span().keyspace(), part.span().getStart());
    Peer source =
        context.chooseSource(
            range.voters().stream().filter(nodeId -> !avoidedSourceIds.contains(nodeId)).toList());
    if (source == null) {
      avoidedSourceIds.clear();
      failureDelay.recordFailure();
      return;
    }

    fetches.add(fetch);
    long startNanos = context.loop().getNanoTime();
    Futures.onCompletion(
        timeouts.startCall(
            source,
            timeout ->
                sources.versions.readFrom(
                    source, part.throughPosition(), List.of(part.span()), request, timeout)),
        context.loop(),
        reply -> {
          if (context.loop().getNanoTime() - startNanos > SLOW_REPLY_LATENCY.toNanos()) {
            avoidedSourceIds.add(source.nodeId());
          }
          importVersions(fetch, reply);
        },
        failure -> {
          avoidedSourceIds.add(source.nodeId());
          handleFailure(fetch, StoreException.from(failure));
        });
  }

  private void importVersions(Fetch fetch, CopySources.Versions reply) {
    TransferChunk chunk = reply.chunk();
    Span span = fetch.part.span();
    workAccount.chargeBytes(chunk.getByteCount());
    if (fetch.isCancelled) {
      fetches.remove(fetch);
      return;
    }
    if (!budget.tryReserve(chunk.getByteCount())) {
      fetches.remove(fetch);
      missingChunks.clear();
      nextAdditionNanos = context.loop().getNanoTime() + BUDGET_RETRY_DELAY.toNanos();
      copies.dropSpans(List.of(span));
      return;
    }
    copies.raiseWatermark(reply.watermark());
    Futures.onCompletion(
        copies.getStore().importVersions(span.keyspace().getOrder(), chunk),
        context.loop(),
        _ -> {
          budget.release(chunk.getByteCount());
          fetches.remove(fetch);
          if (!fetch.isCancelled) {
            copies.closeGap(
                fetch.part.withSpan(Span.of(span.keyspace(), span.getStart(), chunk.end())));
          }
          startFetches(false);
        },
        context.environment()::halt);
  }

  private void handleFailure(Fetch fetch, StoreException failure) {
    fetches.remove(fetch);
    failureDelay.recordFailure();
    // The replica has collected retractions that the copied versions need.
    if (failure.getCode() == StoreException.Code.SNAPSHOT_COLLECTED && !fetch.isCancelled) {
      copies.dropSpans(List.of(fetch.part.span()));
    }
  }

  private boolean canFetch() {
    return failureDelay.hasElapsed() && workAccount.getDelayNanos() == 0;
  }
}
