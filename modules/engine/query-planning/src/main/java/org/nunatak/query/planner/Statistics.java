package org.nunatak.query.planner;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.nunatak.protocol.Futures;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.Keys;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * Counts and join sizes of triple patterns, measured on the live indexes and cached for all
 * queries. A join size comes from looking up a sample of one pattern in the other, so it reflects
 * skew and the correlation between the two. Thread-safe.
 */
public final class Statistics {
  private static final int SAMPLE_SIZE = 64;
  private static final int MAX_GRAPH_SAMPLE_COUNT = 4;

  /** The estimate if the samples do not find all graphs. */
  static final int ASSUMED_GRAPH_COUNT = 1000;

  private static final int COLUMN_BYTES = 96;

  private static final int MIN_EFFECTIVE_SAMPLE_SIZE = 16;

  private static final int MIN_PREDICTING_MATCH_COUNT = 2;

  private static final Duration MIN_LIFETIME = Duration.ofMinutes(10);
  private static final int LIFETIME_SPREAD = 6;
  private static final TriplePattern ALL_STATEMENTS = new TriplePattern(0, 0, 0);

  /** The matches assumed in a sample that has none. */
  private static final double MIN_SAMPLE_MATCH_COUNT = 0.3;

  /** The statements that a guess assumes for a subject or object with all predicates. */
  private static final int ASSUMED_DEGREE = 16;

  /** A pattern whose size changes by a factor of 2 gets new samples. */
  private record Column(TriplePattern pattern, int sizeClass, int position) {}

  private record JoinKey(Column smaller, Column larger) {}

  private final RowCounts rowCounts;
  private final AccountedCache<Column, long[]> samples;
  private final AccountedCache<JoinKey, Double> selectivities;
  private final AccountedCache<Column, Double> distinctCounts;
  private final AccountedCache<Long, Double> rowsPerObjectByPredicate;

  public Statistics(NodeMemory memory) {
    rowsPerObjectByPredicate = createCache(memory, 1 << 20, 0);
    rowCounts = new RowCounts(memory);
    samples = createCache(memory, 3 << 20, COLUMN_BYTES + SAMPLE_SIZE * Long.BYTES);
    selectivities = createCache(memory, 10 << 20, 2 * COLUMN_BYTES);
    distinctCounts = createCache(memory, 2 << 20, COLUMN_BYTES);
  }

  /** Returns a recent estimate of the statements that match {@code pattern}. */
  long getRowCount(StatementSource source, TriplePattern pattern) {
    return Futures.await(requestRowCount(source, pattern));
  }

  /** Replaces the cached count of {@code pattern} with a current one. */
  void refreshRowCount(StatementSource source, TriplePattern pattern) {
    Futures.await(rowCounts.measureRowCount(source, pattern, false));
  }

  /** Returns a recent estimate of the statements in the named graph {@code graph}. */
  long getGraphRowCount(StatementSource source, long graph) {
    RowCounts.KeySet keys = getGraphKeys(graph);
    return source.isLocal()
        ? source.estimateRowCount(keys.order(), keys.intervals())
        : Futures.await(rowCounts.requestRowCount(source, keys, false));
  }

  Prefetch startPrefetch(StatementSource source) {
    return new Prefetch(source);
  }

  /** Collects the statistics that are not cached and depend on no other, for one round. */
  final class Prefetch {
    private final Map<Object, Consumer<StatementSource>> measurementsByKey = new HashMap<>();

    /** These cache results together with row counts, once those have arrived too. */
    private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();

    private final StatementSource source;

    private Prefetch(StatementSource source) {
      this.source = source;
    }

    void addRowCount(TriplePattern pattern) {
      if (!pattern.isUnsatisfiable() && rowCounts.findRowCount(source, pattern) < 0) {
        measurementsByKey.put(pattern, _ -> getRowCount(source, pattern));
      }
    }

    void addGraphRowCount(long graph) {
      if (rowCounts.findRowCount(source, getGraphKeys(graph)) < 0) {
        measurementsByKey.put(getGraphKeys(graph), _ -> getGraphRowCount(source, graph));
      }
    }

    /** Adds what {@link #guessDistinctCount} needs for the objects of {@code pattern}. */
    void addObjectCount(TriplePattern pattern) {
      if (isWholePredicate(pattern)
          && rowsPerObjectByPredicate.findValue(pattern.predicate()) == null) {
        measurementsByKey.put(
            pattern.predicate(),
            _ -> {
              long objectCount = source.estimateObjectCount(pattern.predicate());
              completions.add(() -> getRowsPerObject(source, pattern, () -> objectCount));
            });
      }
    }

    void addSample(TriplePattern pattern, int position) {
      long rowCount = rowCounts.findRowCount(source, pattern);
      Column column = new Column(pattern, getSizeClass(rowCount), position);
      if (!pattern.isUnsatisfiable() && samples.findValue(column) == null) {
        measurementsByKey.put(
            column,
            _ -> {
              long[] sample = measureSample(source, pattern, position);
              completions.add(
                  () -> samples.putValue(createColumn(source, pattern, position), sample));
            });
      }
    }

    boolean isEmpty() {
      return measurementsByKey.isEmpty();
    }

    void runMeasurements() {
      MeasurementRunner.runConcurrently(List.copyOf(measurementsByKey.values()), source);
      completions.forEach(Runnable::run);
    }
  }

  private static RowCounts.KeySet getGraphKeys(long graph) {
    return new RowCounts.Intervals(
        IndexOrder.GSPO, List.of(Prefixes.createInterval(new long[] {graph})));
  }

  private static boolean isWholePredicate(TriplePattern pattern) {
    return pattern.getConstantMask() == 1 << Pattern.Quad.PREDICATE && !pattern.isUnsatisfiable();
  }

  private double getRowsPerObject(
      StatementSource source, TriplePattern pattern, LongSupplier objectCount) {
    return rowsPerObjectByPredicate.getValue(
        pattern.predicate(),
        () ->
            Math.max(
                1, getRowCount(source, pattern) / (double) Math.max(1, objectCount.getAsLong())));
  }

  /** Stands in for {@link #getDistinctCount}, and sends no message after a {@link Prefetch}. */
  double guessDistinctCount(StatementSource source, TriplePattern pattern, int position) {
    Double measured = distinctCounts.findValue(createColumn(source, pattern, position));
    if (measured != null) {
      return measured;
    }
    if (position == Pattern.Quad.PREDICATE || position == Pattern.Quad.GRAPH) {
      return 1;
    }
    double rowsPerValue =
        position == Pattern.Quad.OBJECT && isWholePredicate(pattern)
            ? getRowsPerObject(
                source, pattern, () -> source.estimateObjectCount(pattern.predicate()))
            : pattern.getConstantMask() == 0 ? ASSUMED_DEGREE : 1;
    return Math.max(1, getRowCount(source, pattern) / rowsPerValue);
  }

  boolean hasDistinctCount(StatementSource source, TriplePattern pattern, int position) {
    return distinctCounts.findValue(createColumn(source, pattern, position)) != null;
  }

  boolean hasJoinSelectivity(
      StatementSource source,
      TriplePattern left,
      int leftPosition,
      TriplePattern right,
      int rightPosition) {
    return selectivities.findValue(
            createJoinKey(
                left,
                leftPosition,
                getRowCount(source, left),
                right,
                rightPosition,
                getRowCount(source, right)))
        != null;
  }

  private Column createColumn(StatementSource source, TriplePattern pattern, int position) {
    return new Column(pattern, getSizeClass(getRowCount(source, pattern)), position);
  }

  private static JoinKey createJoinKey(
      TriplePattern left,
      int leftPosition,
      long leftCount,
      TriplePattern right,
      int rightPosition,
      long rightCount) {
    Column leftColumn = new Column(left, getSizeClass(leftCount), leftPosition);
    Column rightColumn = new Column(right, getSizeClass(rightCount), rightPosition);
    return leftCount <= rightCount
        ? new JoinKey(leftColumn, rightColumn)
        : new JoinKey(rightColumn, leftColumn);
  }

  /**
   * Estimates the statements of {@code pattern} in {@code intervals}, which restrict its first
   * variable in key order. Only a selective restriction costs a message, if {@code mayMeasure}.
   */
  long predictRowCount(
      StatementSource source,
      TriplePattern pattern,
      AccessPath path,
      List<KeyInterval> intervals,
      boolean mayMeasure) {
    long rowCount = getRowCount(source, pattern);
    long[] sample =
        getSample(source, new Column(pattern, getSizeClass(rowCount), path.getNextPosition()));
    Prefixes prefix = path.createPrefix(pattern.getValues());
    int matchCount = 0;
    for (long value : sample) {
      matchCount +=
          intervals.stream().anyMatch(prefix.getInterval(value, value + 1)::overlaps) ? 1 : 0;
    }
    return matchCount >= MIN_PREDICTING_MATCH_COUNT || !mayMeasure
        ? Math.ceilDiv(rowCount * Math.max(1, matchCount), Math.max(1, sample.length))
        : Futures.await(
            rowCounts.requestRowCount(
                source, new RowCounts.Intervals(path.order(), intervals), true));
  }

  private CompletableFuture<Long> requestRowCount(StatementSource source, TriplePattern pattern) {
    // An empty pattern may be one whose load is about to commit.
    boolean cachesZero = (pattern.subject() | pattern.object()) != 0;
    return pattern.isUnsatisfiable()
        ? CompletableFuture.completedFuture(0L)
        : rowCounts.requestRowCount(source, pattern, cachesZero);
  }

  /**
   * Estimates the statements that match {@code pattern} without a message for each constant in
   * {@code position}: a constant that is not frequent in the sample gets the average.
   */
  long predictRowCount(StatementSource source, TriplePattern pattern, int position) {
    long cachedCount = rowCounts.findRowCount(source, pattern);
    if (cachedCount > 0) {
      return cachedCount;
    }
    TriplePattern general = pattern.removeConstants(1 << position);
    long generalCount = getRowCount(source, general);
    long[] sample = getSample(source, new Column(general, getSizeClass(generalCount), position));
    long value = pattern.getValues()[position];
    int matchCount = 0;
    for (long sampled : sample) {
      matchCount += sampled == value ? 1 : 0;
    }
    return matchCount >= MIN_PREDICTING_MATCH_COUNT
        ? generalCount * matchCount / sample.length
        : (long) Math.ceil(generalCount / guessDistinctCount(source, general, position));
  }

  static long measureRowCount(StatementSource source, TriplePattern pattern) {
    return pattern.isUnsatisfiable()
        ? 0
        : source.estimateRowCount(pattern.order(), pattern.intervals());
  }

  /** Returns the fraction of all pairs of rows of two patterns that agree in the two positions. */
  double getJoinSelectivity(
      StatementSource source,
      TriplePattern left,
      int leftPosition,
      TriplePattern right,
      int rightPosition) {
    long leftCount = getRowCount(source, left);
    long rightCount = getRowCount(source, right);
    JoinKey key = createJoinKey(left, leftPosition, leftCount, right, rightPosition, rightCount);
    Column smaller = key.smaller;
    Column larger = key.larger;
    return selectivities.getValue(
        key,
        () -> {
          long[] counts = countMatches(source, getSample(source, smaller), larger);
          double selectivity = getMean(counts) / Math.max(1, Math.max(leftCount, rightCount));
          if (getEffectiveSize(counts) >= MIN_EFFECTIVE_SAMPLE_SIZE) {
            return Math.min(1, selectivity);
          }
          // A few rows of the smaller pattern may account for most matches of the larger one.
          long[] reverseCounts = countMatches(source, getSample(source, larger), smaller);
          return Math.min(
              1,
              getEffectiveSize(reverseCounts) > getEffectiveSize(counts)
                  ? getMean(reverseCounts) / Math.max(1, Math.min(leftCount, rightCount))
                  : selectivity);
        });
  }

  private static double getMean(long[] counts) {
    return Math.max(MIN_SAMPLE_MATCH_COUNT, (double) Arrays.stream(counts).sum())
        / Math.max(1, counts.length);
  }

  /** Returns the number of equal counts whose mean would be as reliable as that of these. */
  private static double getEffectiveSize(long[] counts) {
    double sum = Arrays.stream(counts).asDoubleStream().sum();
    return sum * sum / Math.max(1, Arrays.stream(counts).asDoubleStream().map(c -> c * c).sum());
  }

  /** Estimates the distinct values in one position of {@code pattern}; at least 1. */
  double getDistinctCount(StatementSource source, TriplePattern pattern, int position) {
    long rowCount = getRowCount(source, pattern);
    Column column = new Column(pattern, getSizeClass(rowCount), position);
    return distinctCounts.getValue(
        column,
        () -> {
          long[] sample = getSample(source, column);
          if (position == Pattern.Quad.GRAPH) {
            long graphCount = Arrays.stream(sample).distinct().count();
            return Math.max(
                1.0, graphCount > SAMPLE_SIZE / 2 ? rowCount / 2.0 : (double) graphCount);
          }
          // A value with n rows is sampled n times as often, so it counts as 1/n.
          return Math.max(
              1,
              rowCount
                  * Arrays.stream(countMatches(source, sample, column))
                      .mapToDouble(count -> 1.0 / Math.max(1, count))
                      .average()
                      .orElse(0));
        });
  }

  boolean hasGraphCount(StatementSource source) {
    long rowCount = rowCounts.findRowCount(source, ALL_STATEMENTS);
    return rowCount >= 0
        && distinctCounts.findValue(
                new Column(ALL_STATEMENTS, getSizeClass(rowCount), AccessPath.NO_POSITION))
            != null;
  }

  /** Estimates the number of named graphs; at least 1. */
  double getGraphCount(StatementSource source) {
    return distinctCounts.getValue(
        createColumn(source, ALL_STATEMENTS, AccessPath.NO_POSITION),
        () -> {
          DistinctValues graphs =
              DistinctValues.sampleValues(
                  source, IndexOrder.GSPO, Prefixes.EMPTY_PREFIX, MAX_GRAPH_SAMPLE_COUNT);
          return graphs.isComplete() ? Math.max(1.0, graphs.values().size()) : ASSUMED_GRAPH_COUNT;
        });
  }

  /** Returns the sorted values of {@code column} in evenly spaced rows. */
  private long[] getSample(StatementSource source, Column column) {
    return samples.getValue(column, () -> measureSample(source, column.pattern, column.position));
  }

  long[] getSample(StatementSource source, TriplePattern pattern, int position) {
    return getSample(source, createColumn(source, pattern, position));
  }

  private static long[] measureSample(StatementSource source, TriplePattern pattern, int position) {
    IndexOrder order = pattern.order();
    int keyColumn =
        IntStream.range(0, IndexOrder.COLUMN_COUNT)
            .filter(i -> order.getQuadColumn(i) == position)
            .sum();
    return source.sampleKeys(order, pattern.intervals(), SAMPLE_SIZE).stream()
        .mapToLong(key -> Keys.getValue(key, keyColumn))
        .sorted()
        .toArray();
  }

  /** Estimates, for each of the sorted {@code values}, the rows that have it in {@code column}. */
  private static long[] countMatches(StatementSource source, long[] values, Column column) {
    long[] distinctValues = Arrays.stream(values).distinct().toArray();
    AccessPath path =
        AccessPath.choosePath(
            column.pattern.getConstantMask() | 1 << column.position, 0, AccessPath.NO_POSITION);
    long[][] prefixColumns = new long[path.prefixLength()][];
    for (int i = 0; i < prefixColumns.length; i++) {
      int position = path.order().getQuadColumn(i);
      prefixColumns[i] = distinctValues.clone();
      if (position != column.position) {
        Arrays.fill(prefixColumns[i], column.pattern.getValues()[position]);
      }
    }
    long[] counts =
        source.estimateRowCounts(
            path.order(), new Prefixes(prefixColumns, prefixColumns.length, distinctValues.length));
    return Arrays.stream(values).map(v -> counts[Arrays.binarySearch(distinctValues, v)]).toArray();
  }

  private static int getSizeClass(long rowCount) {
    return Long.SIZE - Long.numberOfLeadingZeros(rowCount);
  }

  /** Lifetimes are random, so that the queries that measure again do not come all at once. */
  private static <K, V> AccountedCache<K, V> createCache(
      NodeMemory memory, long limitBytes, int entryBytes) {
    return new AccountedCache<>(
        memory,
        "statistics",
        limitBytes,
        (_, _) -> entryBytes,
        Caffeine.newBuilder()
            .expireAfter(
                Expiry.creating((_, _) ->
                    Duration.ofSeconds(
                        ThreadLocalRandom.current()
                            .nextLong(
                                MIN_LIFETIME.toSeconds(),
                                LIFETIME_SPREAD * MIN_LIFETIME.toSeconds())))));
  }
}
