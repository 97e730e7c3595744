package org.nunatak.gateway.bulk;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.runtime.EventLoop;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.staging.OrderInterval;
import org.nunatak.storage.staging.Replacement;
import org.nunatak.storage.staging.SealCoverage;
import org.nunatak.storage.staging.StagedSegments;

/**
 * One attempt to seal a load on its replicas. It asks them what they have and first copies the
 * segments that one has missed from another, so a load outlasts any sequence of failures that
 * leaves one copy of each segment. Once each range has a majority, slower nodes get a limited time,
 * and otherwise copy the load after its publication.
 */
final class LoadSealer {
  private static final SpanSet ALL_STATEMENTS =
      SpanSet.of(
          Stream.of(IndexOrder.values()).map(order -> Span.ofAll(Keyspace.of(order))).toList());

  private static final int COPIES_PER_NODE = 4;
  private static final Duration MIN_STRAGGLER_TIMEOUT = Duration.ofSeconds(2);

  /** A node that is left out copies all its segments later, at about this time for each. */
  private static final Duration STRAGGLER_TIMEOUT_PER_SEGMENT = Duration.ofMillis(10);

  /** The segments of the load that overlap a range. */
  private record RangeSegments(Range range, List<Receipt> receipts) {}

  /** What a node has. The sealer's lock guards each set while copies run. */
  private record Inventory(StagedSegments listed, LongSet segmentIds) {
    Inventory(StagedSegments listed) {
      this(listed, new LongAVLTreeSet(listed.segmentIds()));
    }
  }

  private final StagingClient staging;
  private final RangeMap rangeMap;
  private final long loadId;
  private final List<Receipt> receipts;
  private final boolean isReplacement;
  private final Map<Span, RangeSegments> segmentsByRange = new TreeMap<>(Span.START_ORDER);
  private final Map<Long, Inventory> inventoriesByNode = new ConcurrentSkipListMap<>();
  private final LongSet segmentIds = new LongAVLTreeSet();

  /** Counts the phases of copying that have ended. A copy of such a phase changes no inventory. */
  private int endedCopyPhaseCount;

  LoadSealer(
      StagingClient staging,
      RangeMap rangeMap,
      long loadId,
      List<Receipt> receipts,
      boolean isReplacement) {
    this.isReplacement = isReplacement;
    this.staging = staging;
    this.loadId = loadId;
    this.receipts = receipts;
    this.rangeMap = rangeMap;
  }

  private void groupReceipts() {
    for (Receipt receipt : receipts) {
      segmentIds.add(receipt.segmentId());
      for (Range range : rangeMap.findRanges(receipt.span())) {
        segmentsByRange
            .computeIfAbsent(range.span(), _ -> new RangeSegments(range, new ArrayList<>()))
            .receipts
            .add(receipt);
      }
    }
  }

  /** Returns, for each range that the load changes, the nodes that have sealed all its segments. */
  CompletableFuture<List<LogRecord.StagedSpan>> sealLoad() {
    // A large load has too many receipts to process on a thread that serves requests.
    Executor executor = staging.getBackgroundExecutor();
    return CompletableFuture.runAsync(this::groupReceipts, executor)
        .thenCompose(_ -> listAllSegments())
        .thenComposeAsync(_ -> copyToNodes(false), executor)
        // Extending a seal repeats its merge, so that is the last resort, and no node is sealed
        // while a majority may still need more segments on it.
        .thenComposeAsync(_ -> copyToNodes(true), executor)
        .thenComposeAsync(_ -> isStagedOnMajorities() ? sealNodes() : forgetNodes(), executor)
        .thenApplyAsync(
            _ ->
                segmentsByRange.values().stream()
                    .map(segments ->
                        new LogRecord.StagedSpan(
                            segments.range.span(), findCompleteNodes(segments)))
                    .toList(),
            executor);
  }

  private CompletableFuture<List<Void>> listAllSegments() {
    Set<Long> nodeIds = new TreeSet<>();
    receipts.forEach(receipt -> nodeIds.addAll(receipt.nodeIds()));
    segmentsByRange.values().forEach(segments -> nodeIds.addAll(segments.range.getReplicas()));
    return Futures.collect(nodeIds.stream().map(this::listSegments).toList());
  }

  private CompletableFuture<Void> listSegments(long nodeId) {
    return staging
        .listSegments(nodeId, loadId)
        .thenAccept(response ->
            response.ifPresent(listed -> inventoriesByNode.put(nodeId, new Inventory(listed))));
  }

  /** Completes all ranges on the unsealed nodes, or those without a majority on the sealed ones. */
  private synchronized CompletableFuture<Void> copyToNodes(boolean areSealed) {
    List<RangeSegments> ranges =
        segmentsByRange.values().stream()
            .filter(segments -> !areSealed || !isStagedOnMajority(segments))
            .toList();
    List<CompletableFuture<?>> copies = new ArrayList<>();
    inventoriesByNode.forEach((nodeId, inventory) -> {
      if (inventory.listed.isSealed() == areSealed) {
        List<Receipt> missingReceipts = listMissingSegments(nodeId, inventory, ranges);
        copies.add(
            Futures.collect(
                Lists.partition(
                        missingReceipts,
                        Math.max(1, Math.ceilDiv(missingReceipts.size(), COPIES_PER_NODE)))
                    .stream()
                    .map(part -> copySegments(nodeId, inventory, part, endedCopyPhaseCount))
                    .toList()));
      }
    });
    return awaitMajorities(copies, this::isStagedOnMajorities).thenRun(this::endCopyPhase);
  }

  private synchronized void endCopyPhase() {
    endedCopyPhaseCount++;
  }

  /** Returns whether copying may continue. */
  private synchronized boolean recordCopy(Inventory inventory, Receipt receipt, int phaseIndex) {
    return phaseIndex == endedCopyPhaseCount && inventory.segmentIds.add(receipt.segmentId());
  }

  /**
   * Completes when all {@code operations} have, or a limited time after {@code hasMajorities}
   * holds.
   */
  private CompletableFuture<Void> awaitMajorities(
      List<CompletableFuture<?>> operations, BooleanSupplier hasMajorities) {
    EventLoop loop = staging.getLoop();
    long startNanos = loop.getNanoTime();
    Duration copyDuration =
        STRAGGLER_TIMEOUT_PER_SEGMENT.multipliedBy(
            inventoriesByNode.values().stream()
                .mapToInt(inventory -> inventory.listed.segmentIds().length)
                .max()
                .orElse(0));
    CompletableFuture<Void> all =
        CompletableFuture.allOf(operations.toArray(CompletableFuture<?>[]::new));
    CompletableFuture<Void> majorities = new CompletableFuture<>();
    all.whenComplete((_, _) -> majorities.complete(null));
    operations.forEach(operation ->
        operation.thenRunAsync(
            () -> {
              if (!majorities.isDone() && hasMajorities.getAsBoolean()) {
                majorities.complete(null);
              }
            },
            staging.getBackgroundExecutor()));
    return majorities
        .thenCompose(_ ->
            Futures.waitAtMost(
                loop,
                all,
                MIN_STRAGGLER_TIMEOUT
                    .plus(copyDuration)
                    .plusNanos(loop.getNanoTime() - startNanos)))
        .thenCompose(_ -> all.isDone() ? all : CompletableFuture.completedFuture(null));
  }

  private static List<Receipt> listMissingSegments(
      long nodeId, Inventory inventory, List<RangeSegments> ranges) {
    return ranges.stream()
        .filter(segments -> segments.range.isStoredOn(nodeId))
        .flatMap(segments -> segments.receipts.stream())
        .filter(receipt -> !inventory.segmentIds.contains(receipt.segmentId()))
        .distinct()
        .toList();
  }

  /** Copies one segment at a time, and stops at the first that {@code nodeId} does not get. */
  private CompletableFuture<Boolean> copySegments(
      long nodeId, Inventory inventory, List<Receipt> missingReceipts, int phaseIndex) {
    CompletableFuture<Boolean> isCopied = CompletableFuture.completedFuture(true);
    for (Receipt receipt : missingReceipts) {
      List<Long> sourceIds = findSources(receipt.segmentId());
      if (!sourceIds.isEmpty()) {
        isCopied =
            isCopied.thenCompose(mayContinue ->
                mayContinue
                    ? copySegment(receipt, sourceIds, nodeId)
                        .thenApply(
                            isStored -> isStored && recordCopy(inventory, receipt, phaseIndex))
                    : CompletableFuture.completedFuture(false));
      }
    }
    return isCopied;
  }

  private List<Long> findSources(long segmentId) {
    return inventoriesByNode.entrySet().stream()
        .filter(entry -> entry.getValue().listed.hasSegment(segmentId))
        .map(Map.Entry::getKey)
        .toList();
  }

  private CompletableFuture<Boolean> copySegment(
      Receipt receipt, List<Long> sourceIds, long targetId) {
    if (sourceIds.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    return staging
        .readSegment(
            sourceIds.getFirst(), new ReplicaMethods.SegmentName(loadId, receipt.segmentId()))
        .thenCompose(data ->
            data.isEmpty()
                ? copySegment(receipt, sourceIds.subList(1, sourceIds.size()), targetId)
                : staging.stageSegment(
                    targetId,
                    new ReplicaMethods.Segment(
                        loadId,
                        receipt.segmentId(),
                        receipt.span().keyspace().getOrder(),
                        data.get(),
                        StagedSegments.NO_RUN_ID)));
  }

  private synchronized boolean isStagedOnMajorities() {
    return segmentsByRange.values().stream().allMatch(this::isStagedOnMajority);
  }

  private boolean isStagedOnMajority(RangeSegments segments) {
    return segments.range.hasMajority(findCompleteNodes(segments)::contains);
  }

  private List<Long> findCompleteNodes(RangeSegments segments) {
    return inventoriesByNode.entrySet().stream()
        .filter(entry ->
            segments.receipts.stream()
                .allMatch(receipt -> entry.getValue().segmentIds.contains(receipt.segmentId())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Keeps only the inventories of the nodes that seal the load. */
  private CompletableFuture<Void> sealNodes() {
    List<CompletableFuture<?>> seals = new ArrayList<>();
    Set<Long> sealedNodeIds = ConcurrentHashMap.newKeySet();
    // Sorting once makes the span sets of each node linear in the number of receipts.
    List<Receipt> sortedReceipts =
        receipts.stream().sorted(Comparator.comparing(Receipt::span, Span.START_ORDER)).toList();
    inventoriesByNode.forEach((nodeId, inventory) -> {
      // Abandoned attempts have left segments without a receipt, which must not be published.
      long[] sealedIds = inventory.segmentIds.longStream().filter(segmentIds::contains).toArray();
      if (sealedIds.length > 0) {
        seals.add(
            staging
                .sealLoad(nodeId, createSeal(inventory, sealedIds, sortedReceipts))
                .thenAccept(isSealed -> {
                  if (isSealed) {
                    sealedNodeIds.add(nodeId);
                  }
                }));
      }
    });
    return awaitMajorities(seals, () -> isSealedOnMajorities(sealedNodeIds))
        .thenRun(() -> inventoriesByNode.keySet().retainAll(sealedNodeIds));
  }

  private boolean isSealedOnMajorities(Set<Long> sealedNodeIds) {
    return segmentsByRange.values().stream()
        .allMatch(segments -> {
          List<Long> completeNodeIds = findCompleteNodes(segments);
          return segments.range.hasMajority(
              nodeId -> sealedNodeIds.contains(nodeId) && completeNodeIds.contains(nodeId));
        });
  }

  /** Depends only on the node's segments, so that every attempt describes them alike. */
  private ReplicaMethods.Seal createSeal(
      Inventory inventory, long[] sealedIds, List<Receipt> sortedReceipts) {
    List<Span> heldSpans = new ArrayList<>();
    List<Span> missingSpans = new ArrayList<>();
    for (Receipt receipt : sortedReceipts) {
      (inventory.segmentIds.contains(receipt.segmentId()) ? heldSpans : missingSpans)
          .add(receipt.span());
    }
    SpanSet held = SpanSet.of(heldSpans);
    SpanSet missing = SpanSet.of(missingSpans);
    // No publication names the node for a span without any of its segments.
    List<Span> completeSpans =
        ALL_STATEMENTS.subtract(missing).getSpans().stream()
            .filter(span -> !held.intersect(span).isEmpty())
            .toList();
    return new ReplicaMethods.Seal(
        loadId,
        sealedIds,
        new SealCoverage(toIntervals(completeSpans)),
        isReplacement ? new Replacement(toIntervals(held.intersect(missing))) : null);
  }

  private static List<OrderInterval> toIntervals(List<Span> spans) {
    return spans.stream()
        .map(span -> new OrderInterval(span.keyspace().getOrder(), span.interval()))
        .toList();
  }

  /** The leader then refuses the publication, or answers that it has already happened. */
  private CompletableFuture<Void> forgetNodes() {
    inventoriesByNode.clear();
    return CompletableFuture.completedFuture(null);
  }
}
