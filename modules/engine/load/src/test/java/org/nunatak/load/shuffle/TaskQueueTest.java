package org.nunatak.load.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

class TaskQueueTest {
  private static final Span SPO = Span.ofAll(Keyspace.SPO);
  private static final Span POS = Span.ofAll(Keyspace.POS);
  private static final long MIN_OVERDUE_NANOS = TaskQueue.MIN_OVERDUE_DURATION.toNanos();

  private final AtomicLong nanoTime = new AtomicLong();
  private final TaskQueue queue =
      new TaskQueue(List.of(SPO, POS), span -> Set.of(span.equals(POS) ? 1L : 4L), nanoTime::get);

  @Test
  void aNodePrefersTheSpansThatItStores() {
    assertThat(queue.pollSpan(1)).isEqualTo(POS);
    assertThat(queue.pollSpan(1)).isEqualTo(SPO);
    assertThat(queue.pollSpan(2)).isNull();
  }

  /** Returns {@code spanCount} spans of SPO on node 1, and as many of POS on node 4. */
  private TaskQueue createQueue(int spanCount) {
    List<Span> spans = new ArrayList<>();
    for (int index = 0; index < spanCount; index++) {
      for (Keyspace keyspace : List.of(Keyspace.SPO, Keyspace.POS)) {
        spans.add(Span.of(keyspace, new Key(index, 0, 0, 0), new Key(index + 1, 0, 0, 0)));
      }
    }
    return new TaskQueue(
        spans, span -> Set.of(span.keyspace() == Keyspace.SPO ? 1L : 4L), nanoTime::get);
  }

  @Test
  void aGroupWithoutWorkersKeepsPace() {
    TaskQueue largeQueue = createQueue(100);
    assertThat(
            Stream.generate(() -> largeQueue.pollSpan(1))
                .limit(100)
                .filter(span -> span.keyspace() == Keyspace.POS)
                .count())
        .isBetween(44L, 46L);
  }

  @Test
  void fewSpansOfASlowGroupGetASecondAttempt() {
    TaskQueue largeQueue = createQueue(32);
    Stream.generate(() -> largeQueue.pollSpan(1)).limit(64).toList().stream()
        .filter(span -> span.keyspace() == Keyspace.SPO)
        .forEach(span -> largeQueue.recordResult(span, List.of()));
    nanoTime.set(2 * MIN_OVERDUE_NANOS);
    assertThat(Stream.generate(() -> largeQueue.pollSpan(2)).takeWhile(Objects::nonNull))
        .hasSize(2);
  }

  @Test
  void anOverdueSpanGoesToOneOtherNodeAndTheFirstResultCounts() {
    assertThat(queue.pollSpan(2)).isEqualTo(SPO);
    assertThat(queue.pollSpan(1)).isEqualTo(POS);
    nanoTime.set(MIN_OVERDUE_NANOS);
    queue.recordResult(POS, List.of());
    nanoTime.set(2 * MIN_OVERDUE_NANOS);
    assertThat(queue.pollSpan(1)).isNull();

    nanoTime.incrementAndGet();
    assertThat(queue.pollSpan(2)).isNull();
    assertThat(queue.pollSpan(1)).isEqualTo(SPO);
    assertThat(queue.pollSpan(3)).isNull();
    assertThat(queue.isComplete()).isFalse();

    List<ReceiptSequence> first = List.of(new ReceiptSequence(10, 1, SPO, List.of()));
    queue.recordResult(SPO, first);
    queue.recordResult(SPO, List.of(new ReceiptSequence(20, 1, SPO, List.of())));
    assertThat(queue.listReceipts()).isEqualTo(first);
  }
}
