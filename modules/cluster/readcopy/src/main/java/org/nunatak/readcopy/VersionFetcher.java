package org.nunatak.readcopy;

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
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TransferTimeouts;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.read.TransferChunk;

/**
 * Brings the copied statements in line with a plan, and fills their gaps. Confined to the copy
 * loop.
 */
final class VersionFetcher {
  private static final int MAX_FETCH_COUNT = 3;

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
  private final TransferPacer pacer;
  private final CopyBudget budget;
  private final List<Fetch> fetches = new ArrayList<>();

  /** The planned chunks that were not stored when the plan arrived, the most useful first. */
  private final Deque<Span> missingChunks = new ArrayDeque<>();

  /** The nodes that are avoided until some range has no other source. */
  private final Set<Long> failedSourceIds = new HashSet<>();

  private int undemandedChunkCount;

  VersionFetcher(
      CopyContext context,
      CopySources sources,
      StatementCopies copies,
      TransferPacer pacer,
      CopyBudget budget) {
    this.budget = budget;
    this.context = context;
    timeouts = context.createTransferTimeouts();
    this.sources = sources;
    this.copies = copies;
    this.pacer = pacer;
  }

  void setPlan(CopyPlan plan) {
    copies.dropSpans(copies.getCoverage().stored().subtract(plan.statements()).getSpans());
    SpanSet stored = copies.getCoverage().stored();
    missingChunks.clear();
    undemandedChunkCount = 0;
    for (int index = 0; index < plan.chunks().size(); index++) {
      if (!stored.contains(plan.chunks().get(index))) {
        missingChunks.add(plan.chunks().get(index));
        undemandedChunkCount += index < plan.demandedChunkCount() ? 0 : 1;
      }
    }
  }

  /** Returns whether chunks that queries look up are still to be fetched. */
  boolean hasDemandedChunks() {
    return missingChunks.size() > undemandedChunkCount;
  }

  boolean isIdle() {
    return missingChunks.isEmpty() && copies.getCoverage().gaps().isEmpty();
  }

  void cancelFetches(Span dropped) {
    fetches.forEach(fetch -> fetch.isCancelled |= fetch.part.span().overlaps(dropped));
  }

  /** Fills gaps and, if {@code mayAddChunks}, then opens gaps for further chunks. */
  void startFetches(boolean mayAddChunks) {
    while (fetches.size() < MAX_FETCH_COUNT && pacer.isReady() && !copies.getStore().isFull()) {
      Gap part = findUnfetchedPart();
      if (part != null) {
        startFetch(new Fetch(part));
      } else if (mayAddChunks && !missingChunks.isEmpty() && copies.getPosition() > 0) {
        SpanSet chunk = SpanSet.of(List.of(missingChunks.removeFirst()));
        copies.addSpans(chunk.subtract(copies.getCoverage().stored()).getSpans());
      } else {
        return;
      }
    }
  }

  /**
   * Returns a random part of a gap within one range, so that nodes read from different replicas.
   */
  private @Nullable Gap findUnfetchedPart() {
    List<Gap> gaps = copies.getCoverage().gaps();
    RandomGenerator random = context.environment().getRandom();
    RangeMap rangeMap = context.getState().getRangeMap();
    int firstGapIndex = gaps.isEmpty() ? 0 : random.nextInt(gaps.size());
    for (int gapOffset = 0; gapOffset < gaps.size(); gapOffset++) {
      Gap gap = gaps.get((firstGapIndex + gapOffset) % gaps.size());
      List<Range> ranges = new ArrayList<>(rangeMap.findRanges(gap.span()));
      Collections.shuffle(ranges, random);
      for (Range range : ranges) {
        Span span = gap.span().intersect(range.span());
        if (fetches.stream().noneMatch(fetch -> fetch.part.span().overlaps(span))) {
          return gap.withSpan(span);
        }
      }
    }
    return null;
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
            range.voters().stream().filter(nodeId -> !failedSourceIds.contains(nodeId)).toList());
    if (source == null) {
      failedSourceIds.clear();
      pacer.handleFailure();
      return;
    }

    fetches.add(fetch);
    Futures.onCompletion(
        timeouts.startCall(
            source,
            timeout ->
                sources.versions.readFrom(
                    source, part.throughPosition(), List.of(part.span()), request, timeout)),
        context.loop(),
        reply -> importVersions(fetch, reply),
        failure -> {
          failedSourceIds.add(source.nodeId());
          handleFailure(fetch, StoreException.from(failure));
        });
  }

  private void importVersions(Fetch fetch, CopySources.Versions reply) {
    TransferChunk chunk = reply.chunk();
    Span span = fetch.part.span();
    pacer.chargeBytes(chunk.getByteCount());
    if (fetch.isCancelled) {
      fetches.remove(fetch);
      return;
    }
    if (!budget.tryReserve(chunk.getByteCount())) {
      fetches.remove(fetch);
      missingChunks.clear();
      undemandedChunkCount = 0;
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
          startFetches(hasDemandedChunks());
        },
        context.environment()::halt);
  }

  private void handleFailure(Fetch fetch, StoreException failure) {
    fetches.remove(fetch);
    pacer.handleFailure();
    // The replica has collected retractions that the copied versions need.
    if (failure.getCode() == StoreException.Code.SNAPSHOT_COLLECTED && !fetch.isCancelled) {
      copies.dropSpans(List.of(fetch.part.span()));
    }
  }
}
