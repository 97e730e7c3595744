package org.nunatak.load.shuffle;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Span;

/**
 * Hands out the spans of a shuffle as nodes become free. When none is left, it gives a span that is
 * overdue to a second node, and the first result counts. Thread-safe.
 */
final class TaskQueue {
  /** A task is overdue after this multiple of the mean duration of the completed ones. */
  private static final int OVERDUE_FACTOR = 2;

  /** Below this duration, a second attempt cannot save much. */
  static final Duration MIN_OVERDUE_DURATION = Duration.ofMillis(500);

  private record Attempt(long nodeId, long startNanos) {}

  private final LongSupplier nanoClock;
  private final BiPredicate<Long, Span> isStoredOn;
  private final int spanCount;
  private final List<Span> pendingSpans;
  private final ListMultimap<Span, Attempt> attemptsBySpan =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();
  private final Map<Span, List<ReceiptSequence>> receiptsBySpan = new TreeMap<>(Span.START_ORDER);
  private long totalDurationNanos;

  /** A node prefers the spans for which {@code isStoredOn} holds, since it sends one copy fewer. */
  TaskQueue(List<Span> spans, BiPredicate<Long, Span> isStoredOn, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.isStoredOn = isStoredOn;
    spanCount = spans.size();
    pendingSpans = new ArrayList<>(spans);
  }

  /** Returns the next span for a node, or null if there is none now. */
  synchronized @Nullable Span pollSpan(long nodeId) {
    Span span =
        pendingSpans.isEmpty()
            ? findOverdueSpan(nodeId)
            : pendingSpans.remove(
                Math.max(
                    0,
                    Iterables.indexOf(pendingSpans, pending -> isStoredOn.test(nodeId, pending))));
    if (span != null) {
      attemptsBySpan.put(span, new Attempt(nodeId, nanoClock.getAsLong()));
    }
    return span;
  }

  private @Nullable Span findOverdueSpan(long nodeId) {
    if (receiptsBySpan.isEmpty()) {
      return null;
    }
    long overdueNanos =
        Math.max(
            MIN_OVERDUE_DURATION.toNanos(),
            OVERDUE_FACTOR * totalDurationNanos / receiptsBySpan.size());
    for (Map.Entry<Span, Attempt> entry : attemptsBySpan.entries()) {
      if (entry.getValue().nodeId() != nodeId
          && nanoClock.getAsLong() - entry.getValue().startNanos() > overdueNanos
          && attemptsBySpan.get(entry.getKey()).size() == 1) {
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
    return receiptsBySpan.size() == spanCount;
  }

  synchronized List<ReceiptSequence> listReceipts() {
    checkState(isComplete(), "%s of %s spans are staged", receiptsBySpan.size(), spanCount);
    return receiptsBySpan.values().stream().flatMap(List::stream).toList();
  }
}
