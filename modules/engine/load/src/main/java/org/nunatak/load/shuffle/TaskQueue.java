package org.nunatak.load.shuffle;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Span;

/**
 * Hands out the spans of a shuffle as nodes become free, so that all replica groups receive their
 * segments at the same pace. When none is left, it gives a span that is overdue to a second node,
 * and the first result counts. Thread-safe.
 */
final class TaskQueue {
  /** A task is overdue after this multiple of the mean duration of the completed ones. */
  private static final int OVERDUE_FACTOR = 2;

  /** Below this duration, a second attempt cannot save much. */
  static final Duration MIN_OVERDUE_DURATION = Duration.ofMillis(500);

  /**
   * One of this many spans of a replica group may get a second attempt. The segments of both stay
   * on disk until the seal, and the spans of a slow group are overdue on any node.
   */
  private static final int SPANS_PER_SECOND_ATTEMPT = 16;

  /** A node prefers its own group while that is at most this fraction ahead of every other. */
  private static final double MAX_LEAD_FRACTION = 0.1;

  private record Attempt(long nodeId, long startNanos) {}

  /** The spans that have the same replicas. */
  private static final class Group {
    final Set<Long> nodeIds;
    final Queue<Span> pendingSpans = new ArrayDeque<>();
    int spanCount;
    int secondAttemptCount;

    Group(Set<Long> nodeIds) {
      this.nodeIds = nodeIds;
    }

    /** A node that stores the spans sends one copy fewer. */
    double computePriority(long nodeId) {
      return (double) pendingSpans.size() / spanCount
          + (nodeIds.contains(nodeId) ? MAX_LEAD_FRACTION : 0);
    }
  }

  private final LongSupplier nanoClock;
  private final Map<Set<Long>, Group> groupsByNodeIds = new LinkedHashMap<>();
  private final Map<Span, Group> groupsBySpan = new HashMap<>();
  private final ListMultimap<Span, Attempt> attemptsBySpan =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();
  private final Map<Span, List<ReceiptSequence>> receiptsBySpan = new TreeMap<>(Span.START_ORDER);
  private long totalDurationNanos;

  TaskQueue(List<Span> spans, Function<Span, Set<Long>> findReplicas, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    for (Span span : spans) {
      Group group = groupsByNodeIds.computeIfAbsent(findReplicas.apply(span), Group::new);
      group.pendingSpans.add(span);
      group.spanCount++;
      groupsBySpan.put(span, group);
    }
  }

  /** Returns the next span for a node, or null if there is none now. */
  synchronized @Nullable Span pollSpan(long nodeId) {
    Group next =
        groupsByNodeIds.values().stream()
            .filter(group -> !group.pendingSpans.isEmpty())
            .max(Comparator.comparingDouble(group -> group.computePriority(nodeId)))
            .orElse(null);
    Span span = next == null ? pollOverdueSpan(nodeId) : next.pendingSpans.remove();
    if (span != null) {
      attemptsBySpan.put(span, new Attempt(nodeId, nanoClock.getAsLong()));
    }
    return span;
  }

  private @Nullable Span pollOverdueSpan(long nodeId) {
    if (receiptsBySpan.isEmpty()) {
      return null;
    }
    long overdueNanos =
        Math.max(
            MIN_OVERDUE_DURATION.toNanos(),
            OVERDUE_FACTOR * totalDurationNanos / receiptsBySpan.size());
    for (Map.Entry<Span, Attempt> entry : attemptsBySpan.entries()) {
      Group group = requireNonNull(groupsBySpan.get(entry.getKey()));
      if (entry.getValue().nodeId() != nodeId
          && group.secondAttemptCount * SPANS_PER_SECOND_ATTEMPT < group.spanCount
          && nanoClock.getAsLong() - entry.getValue().startNanos() > overdueNanos
          && attemptsBySpan.get(entry.getKey()).size() == 1) {
        group.secondAttemptCount++;
        return entry.getKey();
      }
    }
    return null;
  }

  /** Ignores a second result for {@code span}, whose segments the seal discards. */
  synchronized void recordResult(Span span, List<ReceiptSequence> receipts) {
    if (receiptsBySpan.putIfAbsent(span, receipts) == null) {
      totalDurationNanos +=
          nanoClock.getAsLong() - attemptsBySpan.removeAll(span).getFirst().startNanos();
    }
  }

  synchronized boolean isComplete() {
    return receiptsBySpan.size() == groupsBySpan.size();
  }

  synchronized List<ReceiptSequence> listReceipts() {
    checkState(
        isComplete(), "%s of %s spans are staged", receiptsBySpan.size(), groupsBySpan.size());
    return receiptsBySpan.values().stream().flatMap(List::stream).toList();
  }
}
