package org.nunatak.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Gap;
import org.nunatak.cluster.NodeInfo;
import org.nunatak.cluster.Range;
import org.nunatak.cluster.Span;
import org.nunatak.rpc.Peer;

/**
 * Decides which gaps are copied from which peers, and when each copy fetches its next chunk. Copies
 * are throttled unless they are urgent. Confined to the apply loop.
 */
final class GapFiller {
  private static final int MAX_COPY_COUNT = 4;

  private final ReplicaContext context;
  private final RangeCopy.Shared shared;

  /** In the order of their last fetches, so that they take turns at the throttle. */
  private final List<RangeCopy> copies = new ArrayList<>();

  /** After a failure no copy starts until the next tick. */
  private boolean hasRecentFailure;

  GapFiller(ReplicaContext context, CopyLimits limits) {
    this.context = context;
    shared =
        new RangeCopy.Shared(
            context,
            limits,
            new CopyThrottle(context.loop()::getNanoTime, limits.bytesPerSecond()),
            this::advanceCopies);
  }

  /** Resumes copying after a failure, backpressure or the throttle's delay. */
  void tick() {
    hasRecentFailure = false;
    copies.removeIf(RangeCopy::hasEnded);
    advanceCopies();
  }

  private void advanceCopies() {
    hasRecentFailure |= copies.stream().anyMatch(RangeCopy::hasFailed);
    copies.removeIf(RangeCopy::hasEnded);
    if (context.getState().coverage().gaps().isEmpty() || context.writer().isFull()) {
      return;
    }
    if (!hasRecentFailure) {
      startCopies();
    }
    // An urgent gap may be waiting for one of the running copies to end.
    boolean isUrgent = context.getState().coverage().gaps().stream().anyMatch(this::isUrgent);
    for (RangeCopy copy : List.copyOf(copies)) {
      boolean isThrottled = !isUrgent && !copy.isCatchingUp();
      if (copy.canFetchChunk() && (!isThrottled || shared.throttle().getDelayNanos() == 0)) {
        copies.remove(copy);
        copies.add(copy);
        copy.fetchChunk(isThrottled);
      }
    }
  }

  /**
   * Starts urgent copies first, and otherwise random ones, so that no failing one blocks others.
   */
  private void startCopies() {
    if (copies.size() >= MAX_COPY_COUNT) {
      return;
    }
    List<Gap> parts = new ArrayList<>();
    for (Gap gap : context.getState().coverage().gaps()) {
      findRanges(gap).forEach(range -> parts.add(gap.withSpan(gap.span().intersect(range.span()))));
    }
    Collections.shuffle(parts, context.environment().getRandom());
    // Only one lexicon copy runs at a time, so those start early.
    parts.sort(
        Comparator.comparing((Gap part) -> !isUrgent(part))
            .thenComparing(part -> !part.span().isLexicon()));
    for (Gap part : parts) {
      Peer source = canStartCopy(part.span()) ? chooseSource(findRanges(part).getFirst()) : null;
      if (source != null) {
        copies.add(
            part.span().isLexicon()
                ? new LexiconCopy(shared, part, source)
                : new StatementCopy(shared, part, source));
      }
    }
  }

  private boolean canStartCopy(Span span) {
    return copies.size() < MAX_COPY_COUNT
        && copies.stream()
            .map(copy -> copy.part.span())
            .noneMatch(other -> other.overlaps(span) || (other.isLexicon() && span.isLexicon()));
  }

  /**
   * Returns whether commits to {@code gap} may be waiting for the copy: its voters lack a reachable
   * majority, or this node is one of them and cannot tell whether the others have gaps too.
   */
  private boolean isUrgent(Gap gap) {
    return findRanges(gap).stream()
        .anyMatch(range ->
            range.voters().contains(context.self().nodeId())
                || !range.hasMajority(nodeId -> !context.leaderTracker().isSuspected(nodeId)));
  }

  private List<Range> findRanges(Gap gap) {
    return context.getState().cluster().getRangeMap().findRanges(gap.span());
  }

  private @Nullable Peer chooseSource(Range range) {
    List<Peer> sources = new ArrayList<>();
    for (long nodeId : range.getFilledReplicas()) {
      NodeInfo node = context.getState().cluster().findNode(nodeId);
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
}
