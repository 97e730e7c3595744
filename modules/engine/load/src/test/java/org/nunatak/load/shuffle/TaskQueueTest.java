package org.nunatak.load.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;

class TaskQueueTest {
  private static final Span SPO = Span.ofAll(Keyspace.SPO);
  private static final Span POS = Span.ofAll(Keyspace.POS);
  private static final long MIN_OVERDUE_NANOS = TaskQueue.MIN_OVERDUE_DURATION.toNanos();

  private final AtomicLong nanoTime = new AtomicLong();
  private final TaskQueue queue =
      new TaskQueue(
          List.of(SPO, POS), (nodeId, span) -> nodeId == 1 && span.equals(POS), nanoTime::get);

  @Test
  void aNodePrefersTheSpansThatItStores() {
    assertThat(queue.pollSpan(1)).isEqualTo(POS);
    assertThat(queue.pollSpan(1)).isEqualTo(SPO);
    assertThat(queue.pollSpan(2)).isNull();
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
