package org.nunatak.replica;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TransferTimeouts;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.WorkClass;

/**
 * Decides which gaps are copied from which peers, and when each copy fetches its next chunk. Copies
 * are throttled unless they are urgent. Confined to the apply loop.
 */
final class GapFiller {
  private static final int MAX_COPY_COUNT = 4;
  private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(5);

  /**
   * After a zone has failed, every node sends and receives copies beside its additional requests.
   */
  private static final int MAX_REPAIR_SLOWDOWN = 3;

  private final ReplicaContext context;
  private final RangeCopy.Shared shared;

  /** In the order of their last fetches, so that they take turns. */
  private final List<RangeCopy> copies = new ArrayList<>();

  /** The sources whose last copy ended without filling its part. */
  private final Set<Long> failedSourceIds = new HashSet<>();

  /** After a failure no copy starts until the next tick. */
  private boolean hasRecentFailure;

  GapFiller(ReplicaContext context, CopyLimits limits) {
    this.context = context;
    context.getCopyAccount(CopyPriority.REPAIR).setMaxByteRate(limits.bytesPerSecond());
    context.getCopyAccount(CopyPriority.MOVE).setMaxByteRate(limits.bytesPerSecond());
    context.leaderTracker().addListener(this::updateRepairGuarantee);
    shared =
        new RangeCopy.Shared(
            context,
            limits,
            new FetchDelays(context.loop()::getNanoTime, context::getCopyAccount),
            new TransferTimeouts(context.loop()::getNanoTime, MIN_CALL_TIMEOUT),
            this::advanceCopies);
  }

  /** Resumes copying after a failure, backpressure or the scheduler's delay. */
  void tick() {
    hasRecentFailure = false;
    removeEndedCopies();
    advanceCopies();
  }

  /** Ends the running copies, because data that they have stored is about to be dropped. */
  void cancelCopies() {
    copies.forEach(RangeCopy::cancel);
  }

  /** Returns the reachable peers that store a part of {@code spans}. */
  List<Peer> listSources(ClusterState cluster, List<Span> spans) {
    return spans.stream()
        .flatMap(span -> cluster.getRangeMap().findRanges(span).stream())
        .flatMap(range -> listSources(cluster, range).stream())
        .distinct()
        .toList();
  }

  /** The failed nodes share the guaranteed rate. See journal/repair-speed.md. Thread-safe. */
  private void updateRepairGuarantee(Heartbeat heartbeat) {
    context
        .getCopyAccount(CopyPriority.REPAIR)
        .setGuaranteedCores(
            WorkClass.REPAIR.guaranteedCores
                / Math.clamp(heartbeat.suspects().size(), 1, MAX_REPAIR_SLOWDOWN));
  }

  private void removeEndedCopies() {
    for (RangeCopy copy : copies.stream().filter(RangeCopy::hasEnded).toList()) {
      copies.remove(copy);
      copy.releaseFiles();
      if (copy.applier.getState().coverage().isOpen(copy.part)) {
        failedSourceIds.add(copy.source.nodeId());
      } else {
        failedSourceIds.remove(copy.source.nodeId());
      }
    }
  }

  private void advanceCopies() {
    hasRecentFailure |= copies.stream().anyMatch(RangeCopy::hasFailed);
    removeEndedCopies();
    if (context.getState().coverage().gaps().isEmpty() || context.writer().isFull()) {
      return;
    }
    if (!hasRecentFailure) {
      startCopies();
    }
    // The most pressing gap may be waiting for any of the running copies to end.
    CopyPriority nodePriority =
        context.getState().coverage().gaps().stream()
            .map(this::findPriority)
            .min(Comparator.naturalOrder())
            .orElseThrow();
    for (RangeCopy copy : List.copyOf(copies)) {
      CopyPriority priority = copy.isCatchingUp() ? CopyPriority.URGENT : nodePriority;
      if (copy.canFetchChunk()
          && hasSpaceForChunk()
          && shared.delays().canFetch(copy.source, priority)) {
        copies.remove(copy);
        copies.add(copy);
        copy.fetchChunk(priority);
      }
    }
  }

  private boolean hasSpaceForChunk() {
    long chunkCount = 1 + copies.stream().filter(RangeCopy::isFetching).count();
    return context
        .environment()
        .getDiskSpaceMonitor()
        .hasSpareBytes(chunkCount * shared.limits().fileChunkBytes());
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
        Comparator.<Gap, CopyPriority>comparing(this::findPriority)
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

  private CopyPriority findPriority(Gap gap) {
    return Collections.min(Lists.transform(findRanges(gap), this::findRangePriority));
  }

  private CopyPriority findRangePriority(Range range) {
    LongPredicate isReachable = nodeId -> !context.leaderTracker().isSuspected(nodeId);
    // A voter with a gap cannot tell whether the other voters have gaps too.
    if (range.voters().contains(context.self().nodeId()) || !range.hasMajority(isReachable)) {
      return CopyPriority.URGENT;
    }
    return range.voters().stream().filter(isReachable::test).count() < range.targetVoters().size()
        ? CopyPriority.REPAIR
        : CopyPriority.MOVE;
  }

  private List<Range> findRanges(Gap gap) {
    return context.getState().cluster().getRangeMap().findRanges(gap.span());
  }

  /**
   * Returns a random source that is not slower than any whose last copy succeeded. One that failed
   * may lack the data, so it excludes no other.
   */
  private @Nullable Peer chooseSource(Range range) {
    List<Peer> sources = listSources(context.getState().cluster(), range);
    long minTimeoutNanos =
        sources.stream()
            .filter(source -> !failedSourceIds.contains(source.nodeId()))
            .mapToLong(shared.timeouts()::getTimeoutNanos)
            .min()
            .orElse(Long.MAX_VALUE);
    sources.removeIf(source -> shared.timeouts().getTimeoutNanos(source) > minTimeoutNanos);
    return sources.isEmpty()
        ? null
        : sources.get(context.environment().getRandom().nextInt(sources.size()));
  }

  private List<Peer> listSources(ClusterState cluster, Range range) {
    List<Peer> sources = new ArrayList<>();
    for (long nodeId : range.getFilledReplicas()) {
      NodeInfo node = cluster.findNode(nodeId);
      if (node != null
          && nodeId != context.self().nodeId()
          && !context.leaderTracker().isSuspected(nodeId)) {
        sources.add(node.peer());
      }
    }
    return sources;
  }
}
