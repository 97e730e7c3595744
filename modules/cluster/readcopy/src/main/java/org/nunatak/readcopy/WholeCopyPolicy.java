package org.nunatak.readcopy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.nunatak.protocol.Keyspace;
import org.nunatak.storage.key.IndexOrder;

/**
 * Decides whether this node copies whole index orders and the lexicon: if they fit, and its own
 * lookups pay for them. Confined to the copy loop, apart from {@link #recordLookup}.
 */
final class WholeCopyPolicy {
  private static final List<IndexOrder> ORDERS = List.of(IndexOrder.values());
  private static final Duration SHORT_LIFETIME = Duration.ofSeconds(10);
  private static final Duration LONG_LIFETIME = Duration.ofMinutes(7);

  /** Fewer recent lookups are no workload. */
  private static final double START_LOOKUP_COUNT = 500;

  /**
   * The CPU time of a lookup: a round of a query, which has about two calls where a graph is this
   * small. See journal/column-copies.md for this and the following costs.
   */
  private static final double LOOKUP_NANOS = 1_200_000;

  /** Receiving one log record and applying it to the copies. */
  private static final double RECORD_NANOS = 35_000;

  /** Copying one byte, on both nodes. */
  private static final double BYTE_NANOS = 20;

  /** A copy must save the cost of its bytes within this time. */
  private static final Duration AMORTIZATION_PERIOD = Duration.ofMinutes(10);

  /** An order is copied from this fraction of all lookups on. */
  private static final double MIN_ORDER_FRACTION = 0.01;

  /** What is copied stays until it falls this many times below what made it worth copying. */
  private static final double HYSTERESIS_FACTOR = 10;

  /** A copy starts only within this fraction of the budget, so that it does not soon outgrow it. */
  private static final double ADMISSION_FRACTION = 0.9;

  private final List<LongAdder> newLookups =
      Stream.generate(LongAdder::new).limit(ORDERS.size()).toList();
  private final List<DecayingSum> lookupsByOrder =
      Stream.generate(() -> new DecayingSum(LONG_LIFETIME)).limit(ORDERS.size()).toList();
  private final DecayingSum records = new DecayingSum(LONG_LIFETIME);
  private final DecayingSum recentLookups = new DecayingSum(SHORT_LIFETIME);
  private final DecayingSum recentRecords = new DecayingSum(SHORT_LIFETIME);
  private List<Keyspace> keyspaces = List.of();
  private double lookupCount;
  private long lastPosition = Long.MAX_VALUE;

  void recordLookup(IndexOrder order) {
    newLookups.get(order.ordinal()).increment();
  }

  /** Returns whether the decision depends on the sizes of the keyspaces. */
  boolean needsSizes() {
    return lookupCount >= (keyspaces.isEmpty() ? START_LOOKUP_COUNT : 1);
  }

  /** Returns what to copy. {@code bytesByKeyspace} is empty while the sizes are unknown. */
  List<Keyspace> chooseKeyspaces(
      List<Long> bytesByKeyspace, long budgetBytes, long logPosition, long nowNanos) {
    lookupCount = 0;
    for (IndexOrder order : ORDERS) {
      double count = (double) newLookups.get(order.ordinal()).sumThenReset();
      recentLookups.addValue(count, nowNanos);
      lookupsByOrder.get(order.ordinal()).addValue(count, nowNanos);
      lookupCount += lookupsByOrder.get(order.ordinal()).getSum(nowNanos);
    }
    double recordCount = (double) Math.max(0, logPosition - lastPosition);
    records.addValue(recordCount, nowNanos);
    recentRecords.addValue(recordCount, nowNanos);
    lastPosition = logPosition;

    List<Keyspace> used = listUsedKeyspaces(nowNanos);
    if (!needsSizes() || bytesByKeyspace.isEmpty()) {
      keyspaces = List.of();
    } else if (keyspaces.containsAll(used)
        || isWorthCopying(sumBytes(used, bytesByKeyspace), budgetBytes, nowNanos)) {
      keyspaces = used;
    }
    boolean paysUpkeep =
        HYSTERESIS_FACTOR * lookupCount * LOOKUP_NANOS >= records.getSum(nowNanos) * RECORD_NANOS
            || isWorthCopying(0, budgetBytes, nowNanos);
    if (!paysUpkeep || budgetBytes == 0 || sumBytes(keyspaces, bytesByKeyspace) > budgetBytes) {
      keyspaces = List.of();
    }
    return keyspaces;
  }

  private boolean isWorthCopying(long byteCount, long budgetBytes, long nowNanos) {
    return (double) byteCount <= ADMISSION_FRACTION * (double) budgetBytes
        && recentLookups.getRatePerSecond(nowNanos) * LOOKUP_NANOS
            >= (double) byteCount * BYTE_NANOS / (double) AMORTIZATION_PERIOD.toSeconds()
                + recentRecords.getRatePerSecond(nowNanos) * RECORD_NANOS;
  }

  private List<Keyspace> listUsedKeyspaces(long nowNanos) {
    List<Keyspace> used = new ArrayList<>();
    for (IndexOrder order : ORDERS) {
      double factor = keyspaces.contains(Keyspace.of(order)) ? HYSTERESIS_FACTOR : 1;
      if (factor * lookupsByOrder.get(order.ordinal()).getSum(nowNanos)
          >= MIN_ORDER_FRACTION * lookupCount) {
        used.add(Keyspace.of(order));
      }
    }
    used.add(Keyspace.LEXICON);
    return used;
  }

  private static long sumBytes(List<Keyspace> keyspaces, List<Long> bytesByKeyspace) {
    return keyspaces.stream().mapToLong(keyspace -> bytesByKeyspace.get(keyspace.ordinal())).sum();
  }
}
