package org.nunatak.readcopy;

import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.nunatak.gateway.context.Column;

/** The recent queries of one shape in the whole cluster. Not thread-safe. */
final class ShapeDemand {
  private static final Duration SHORT_LIFETIME = Duration.ofSeconds(10);
  private static final Duration LONG_LIFETIME = Duration.ofMinutes(5);

  private static final Duration DURATION_LIFETIME = Duration.ofSeconds(30);
  private static final int MIN_FREQUENT_COUNT = 16;
  private static final double MIN_RATE = 0.01;

  /**
   * The estimate of the execution time starts from this many queries of {@link #PRIOR_NANOS},
   * because the first ones run before their code is compiled.
   */
  private static final double PRIOR_QUERY_COUNT = 20_000;

  private static final double PRIOR_NANOS = 1_000_000;

  /** The work of a query beside its execution: the call and its parsing. */
  private static final double QUERY_OVERHEAD_NANOS = 500_000;

  /** Assumed for a shape that has only been seen on nodes with its columns. */
  private static final double DEFAULT_CALL_COUNT = 4;

  final long key;
  final Set<Column> columns = new TreeSet<>();

  /** The part of {@link #columns} that the shape's last profile had. */
  Set<Column> placedColumns = Set.of();

  private final long firstReportNanos;
  private final DecayingSum recentQueries = new DecayingSum(SHORT_LIFETIME);
  private final DecayingSum queries = new DecayingSum(LONG_LIFETIME);
  private final DecayingSum remoteQueries = new DecayingSum(LONG_LIFETIME);
  private final DecayingSum remoteCalls = new DecayingSum(LONG_LIFETIME);
  private final DecayingSum holderQueries = new DecayingSum(LONG_LIFETIME);
  private final DecayingSum holderCalls = new DecayingSum(LONG_LIFETIME);
  private final DecayingSum timedQueries = new DecayingSum(DURATION_LIFETIME);
  private final DecayingSum holderNanos = new DecayingSum(DURATION_LIFETIME);
  private int columnCountAtPlacement;
  private double callsPerQuery = DEFAULT_CALL_COUNT;
  private double nanosPerQuery = PRIOR_NANOS;
  private double holderCallsPerQuery;

  ShapeDemand(long key, long firstReportNanos) {
    this.firstReportNanos = firstReportNanos;
    this.key = key;
  }

  /** Adds queries that ran on a node with {@code servedColumns}. */
  void addQueries(ProfileMessages.Demand demand, Set<Column> servedColumns, long nowNanos) {
    columns.addAll(demand.columns());
    double queryCount = (double) demand.queryCount();
    recentQueries.addValue(queryCount, nowNanos);
    queries.addValue(queryCount, nowNanos);
    if (servedColumns.containsAll(placedColumns.isEmpty() ? columns : placedColumns)) {
      holderQueries.addValue(queryCount, nowNanos);
      holderNanos.addValue((double) demand.elapsedNanos(), nowNanos);
      timedQueries.addValue(queryCount, nowNanos);
      nanosPerQuery =
          (holderNanos.getSum(nowNanos) + PRIOR_QUERY_COUNT * PRIOR_NANOS)
              / (timedQueries.getSum(nowNanos) + PRIOR_QUERY_COUNT);
      holderCalls.addValue((double) demand.callCount(), nowNanos);
      holderCallsPerQuery = holderCalls.getSum(nowNanos) / holderQueries.getSum(nowNanos);
    } else {
      remoteQueries.addValue(queryCount, nowNanos);
      remoteCalls.addValue((double) demand.callCount(), nowNanos);
      callsPerQuery = remoteCalls.getSum(nowNanos) / remoteQueries.getSum(nowNanos);
    }
  }

  /** Returns queries per second. It follows a rise within seconds, and a fall within minutes. */
  double getRate(long nowNanos) {
    return Math.max(getRecentRate(nowNanos), queries.getRatePerSecond(nowNanos));
  }

  /** Returns the CPU time per second that forwarding saves, which itself takes one call. */
  double getSavedNanos(long nowNanos) {
    // Only a shape that was placed in part keeps making calls on its holders.
    double remainingCallCount =
        placedColumns.isEmpty() || placedColumns.equals(columns) ? 0 : holderCallsPerQuery;
    return getRate(nowNanos)
        * Math.max(0, callsPerQuery - remainingCallCount - 1)
        * CopyCosts.CALL_NANOS;
  }

  /** Returns the time that one query takes on a node with its columns. */
  double getQueryNanos() {
    return QUERY_OVERHEAD_NANOS + nanosPerQuery;
  }

  /** Returns queries per second. It follows both a rise and a fall within seconds. */
  double getRecentRate(long nowNanos) {
    double rate = recentQueries.getRatePerSecond(nowNanos);
    // The sum of a new shape has not reached its limit yet, and its first placement lasts.
    double age =
        (double) (nowNanos - firstReportNanos + ProfileClient.REPORT_INTERVAL.toNanos())
            / (double) SHORT_LIFETIME.toNanos();
    return isFrequent(nowNanos) ? rate / -StrictMath.expm1(-age) : rate;
  }

  /** Returns whether the shape has had more than a few queries in the last minutes. */
  boolean isFrequent(long nowNanos) {
    return queries.getSum(nowNanos) >= MIN_FREQUENT_COUNT;
  }

  boolean hasExpired(long nowNanos) {
    return getRate(nowNanos) < MIN_RATE;
  }

  void setPlacedColumns(Set<Column> newColumns) {
    placedColumns = new TreeSet<>(newColumns);
    columnCountAtPlacement = columns.size();
  }

  boolean hasGainedColumns() {
    return columns.size() > columnCountAtPlacement;
  }
}
