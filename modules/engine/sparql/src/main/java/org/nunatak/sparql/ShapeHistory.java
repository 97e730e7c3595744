package org.nunatak.sparql;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * What this node has learned from forwarded queries of one shape. Thread-safe; a lost update does
 * no harm.
 */
final class ShapeHistory {
  /** Permits an optimization while enough attempts succeed, and else one attempt in 25. */
  static final class Credit {
    private static final int FAILURE_LOSS = 24;
    private static final int MAX_BALANCE = 4 * FAILURE_LOSS;

    private final int successGain;
    private final AtomicInteger balance = new AtomicInteger(FAILURE_LOSS);

    Credit(int successesPerFailure) {
      successGain = FAILURE_LOSS / successesPerFailure;
    }

    boolean tryAcquire() {
      return balance.get() >= 0 || balance.getAndIncrement() >= 0;
    }

    void recordOutcome(boolean isSuccess) {
      balance.updateAndGet(value ->
          Math.clamp(
              (long) value + (isSuccess ? successGain : -FAILURE_LOSS),
              -FAILURE_LOSS,
              MAX_BALANCE));
    }
  }

  /** The histories of recent shapes. Each displaces the previous one in its slot. */
  static final class Table {
    private static final int SLOT_COUNT = 1 << 12;

    private final AtomicReferenceArray<@Nullable ShapeHistory> slots =
        new AtomicReferenceArray<>(SLOT_COUNT);

    ShapeHistory getHistory(long shapeKey) {
      int index = Math.floorMod(HashCommon.mix(shapeKey), SLOT_COUNT);
      ShapeHistory history = slots.get(index);
      if (history == null || history.shapeKey != shapeKey) {
        history = new ShapeHistory(shapeKey);
        slots.set(index, history);
      }
      return history;
    }
  }

  private static final int AVERAGE_LENGTH = 8;

  /** Fails for a query that is long, or whose result is too large to buffer. */
  final Credit forwarding = new Credit(3);

  private final long shapeKey;
  private final AtomicLong executionNanos = new AtomicLong();

  ShapeHistory(long shapeKey) {
    this.shapeKey = shapeKey;
  }

  long getExecutionNanos() {
    return executionNanos.get();
  }

  void recordExecution(long nanos) {
    executionNanos.updateAndGet(meanNanos -> meanNanos + (nanos - meanNanos) / AVERAGE_LENGTH);
  }
}
