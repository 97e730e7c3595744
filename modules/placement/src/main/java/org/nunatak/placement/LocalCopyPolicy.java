package org.nunatak.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nunatak.cluster.Keyspace;

/**
 * In a cluster so small that each node already stores most of the data, gives every node read
 * replicas of the index orders that queries are using, and of the lexicon. A query then needs no
 * remote read, which costs far more than a local one (journal/balancing.md).
 */
final class LocalCopyPolicy {
  /** An order is in use if its read work reaches both this rate and this fraction of all work. */
  private static final double MIN_WORK_PER_SECOND = 100;

  private static final double MIN_WORK_FRACTION = 0.02;

  private static final long BUSY_DELAY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long IDLE_DELAY_NANOS = Duration.ofMinutes(2).toNanos();

  /** Copies are added below this fraction of the limit, so that growth does not soon drop them. */
  private static final double ADMISSION_FRACTION = 0.8;

  /** These hold every statement. They are never all copied, so that storage still scales out. */
  private static final ImmutableList<Keyspace> FULL_ORDERS =
      ImmutableList.of(Keyspace.SPO, Keyspace.POS, Keyspace.OSP);

  private static final class Usage {
    final Keyspace keyspace;
    long lastBusyNanos;
    long lastIdleNanos;
    double readWork;
    long byteCount;
    boolean isCopied;

    Usage(Keyspace keyspace, ClusterPlan plan) {
      this.keyspace = keyspace;
      lastBusyNanos = plan.nowNanos;
      lastIdleNanos = plan.nowNanos;
      // A new leader takes over the copies of its predecessor.
      isCopied = plan.getRanges(keyspace).stream().allMatch(range -> !range.nonVoters.isEmpty());
    }
  }

  private final long byteLimit;
  private final Map<Keyspace, Usage> usages = new EnumMap<>(Keyspace.class);

  LocalCopyPolicy(long byteLimit) {
    this.byteLimit = byteLimit;
  }

  /** Plans the missing copies and returns the key spaces that are copied. */
  Set<Keyspace> planCopies(ClusterPlan plan) {
    int nodeCount = plan.getStayingNodeCount();
    if (nodeCount <= plan.replicationFactor || nodeCount >= 2 * plan.replicationFactor) {
      usages.clear();
      return Set.of();
    }
    observeUsages(plan);
    Set<Keyspace> copied = selectKeyspaces(plan.nowNanos);
    for (RangePlan range : plan.ranges) {
      if (copied.contains(range.getSpan().keyspace()) && range.isMovable()) {
        List<NodePlan> added =
            plan.eligibleNodes.stream()
                .filter(node -> !range.isAssignedTo(node) && node.canReceive(range))
                .toList();
        range.changeReplicas(() -> range.nonVoters.addAll(added));
      }
    }
    return copied;
  }

  private void observeUsages(ClusterPlan plan) {
    double totalWork =
        plan.ranges.stream().mapToDouble(range -> range.estimate.latestReadWork).sum();
    for (Keyspace keyspace : Keyspace.values()) {
      Usage usage = usages.computeIfAbsent(keyspace, _ -> new Usage(keyspace, plan));
      List<RangePlan> ranges = plan.getRanges(keyspace);
      usage.byteCount = ranges.stream().mapToLong(RangePlan::getExpectedBytes).sum();
      usage.readWork = ranges.stream().mapToDouble(range -> range.estimate.latestReadWork).sum();
      if (usage.readWork >= Math.max(MIN_WORK_PER_SECOND, MIN_WORK_FRACTION * totalWork)) {
        usage.lastBusyNanos = plan.nowNanos;
      } else {
        usage.lastIdleNanos = plan.nowNanos;
      }
    }
  }

  /** Keeps the orders that are copied and still used, and then adds the busiest ones that fit. */
  private Set<Keyspace> selectKeyspaces(long nowNanos) {
    List<Usage> orders = new ArrayList<>(usages.values());
    orders.removeIf(usage -> usage.keyspace == Keyspace.LEXICON);
    orders.sort(
        Comparator.comparing((Usage usage) -> !usage.isCopied)
            .thenComparingDouble(usage -> -usage.readWork));
    Set<Keyspace> selected = EnumSet.noneOf(Keyspace.class);
    long byteCount = requireNonNull(usages.get(Keyspace.LEXICON)).byteCount;
    for (Usage usage : orders) {
      boolean isUsed =
          usage.isCopied
              ? nowNanos - usage.lastBusyNanos < IDLE_DELAY_NANOS
              : nowNanos - usage.lastIdleNanos >= BUSY_DELAY_NANOS;
      boolean fits =
          byteCount + usage.byteCount
              < (usage.isCopied ? byteLimit : byteLimit * ADMISSION_FRACTION);
      boolean leavesAnOrder =
          FULL_ORDERS.stream()
              .anyMatch(order -> order != usage.keyspace && !selected.contains(order));
      usage.isCopied = isUsed && fits && leavesAnOrder;
      if (usage.isCopied) {
        selected.addAll(List.of(usage.keyspace, Keyspace.LEXICON));
        byteCount += usage.byteCount;
      }
    }
    return selected;
  }
}
