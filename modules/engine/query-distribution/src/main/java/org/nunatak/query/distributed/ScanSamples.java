package org.nunatak.query.distributed;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.ClusterSource;
import org.nunatak.query.access.Keys;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RestrictedSource;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.column.ColumnSource;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Keys at which scans are divided among replicas. Any keys give the right result, so they are kept
 * for later queries, which saves a round trip. Thread-safe.
 */
final class ScanSamples {
  private static final int KEYS_PER_RANGE = 32;
  private static final int MAX_KEY_COUNT = 512;
  private static final int CACHE_BYTES = 4 << 20;
  private static final long KEY_BYTES = 48;
  private static final int MAX_SUBJECT_KEY_COUNT = 1024;
  private static final int MIN_SUBJECT_KEYS_PER_RANGE = 3;
  private static final int MAX_SUBJECT_KEYS_PER_RANGE = 9;
  private static final Duration LIFETIME = Duration.ofMinutes(1);
  private static final int TRIPLE_SAMPLE_SIZE = 512;

  /** A sample that is not in index order gives each of 48 nodes its share within about 8%. */
  private static final int VALUE_SAMPLE_SIZE = 8192;

  private static final Duration VALUE_LIFETIME = Duration.ofMinutes(10);

  private record Column(ScanKeys keys, int position) {}

  private final AccountedCache<Column, List<Long>> valuesByColumn;
  private final AccountedCache<ScanKeys, List<Key>> triplesByScan;
  private final AccountedCache<IndexOrder, Long> statementCounts;

  /** By the number of ranges, so that a split renews them. */
  private final AccountedCache<Integer, List<Key>> subjectKeys;

  private final AccountedCache<Span, List<Key>> keysByPrefix;

  ScanSamples(NodeMemory memory) {
    valuesByColumn =
        createCache(
            memory,
            VALUE_LIFETIME,
            (column, values) -> estimateBytes(column.keys) + (long) Long.BYTES * values.size());
    triplesByScan =
        createCache(
            memory, LIFETIME, (scan, keys) -> estimateBytes(scan) + KEY_BYTES * keys.size());
    statementCounts = createCache(memory, LIFETIME, (_, _) -> 0);
    subjectKeys = createCache(memory, LIFETIME, (_, keys) -> KEY_BYTES * keys.size());
    keysByPrefix = createCache(memory, LIFETIME, (_, keys) -> KEY_BYTES * (2 + keys.size()));
  }

  private static <K, V> AccountedCache<K, V> createCache(
      NodeMemory memory, Duration lifetime, ToLongBiFunction<K, V> sizeEstimator) {
    return new AccountedCache<>(
        memory,
        "scan samples",
        CACHE_BYTES,
        sizeEstimator,
        Caffeine.newBuilder().expireAfterWrite(lifetime));
  }

  private static long estimateBytes(ScanKeys scan) {
    return 2 * KEY_BYTES * scan.intervals().size();
  }

  /** Returns the statements of the store, rounded so that plans do not change with each commit. */
  long getStatementCount(StatementSource source) {
    long count =
        statementCounts.getValue(
            IndexOrder.SPO,
            () -> source.estimateRowCount(IndexOrder.SPO, List.of(KeyInterval.ALL)));
    return count & -Long.highestOneBit(count / 2 + 1);
  }

  /** Returns sorted, evenly spaced keys of {@code scan}, none between the graphs of one triple. */
  List<Key> getTriples(StatementSource source, ScanKeys scan) {
    List<KeyInterval> intervals = scan.intervals();
    if (intervals.size() >= TRIPLE_SAMPLE_SIZE / 4) {
      return removeGraphs(Lists.transform(intervals, KeyInterval::start));
    }
    return triplesByScan.getValue(
        scan,
        () -> removeGraphs(source.sampleKeys(scan.path().order(), intervals, TRIPLE_SAMPLE_SIZE)));
  }

  private static List<Key> removeGraphs(List<Key> keys) {
    return keys.stream().map(key -> new Key(key.first(), key.second(), key.third(), 0)).toList();
  }

  /**
   * Returns quantiles of the values that the statements in {@code keys} have at {@code position}.
   */
  List<Long> getValues(StatementSource source, ScanKeys keys, int position) {
    return valuesByColumn.getValue(
        new Column(keys, position), () -> sampleValues(source, keys, position));
  }

  private static List<Long> sampleValues(StatementSource source, ScanKeys keys, int position) {
    IndexOrder order = keys.path().order();
    int column =
        IntStream.range(0, IndexOrder.COLUMN_COUNT)
            .filter(index -> order.getQuadColumn(index) == position)
            .findFirst()
            .orElseThrow();
    int count =
        keys.path().getNextPosition() == position ? MAX_SUBJECT_KEY_COUNT : VALUE_SAMPLE_SIZE;
    long[] values =
        source.sampleKeys(order, keys.intervals(), count).stream()
            .mapToLong(key -> Keys.getValue(key, column))
            .sorted()
            .toArray();
    int stride = Math.max(1, values.length / MAX_SUBJECT_KEY_COUNT);
    return Longs.asList(
        IntStream.range(0, values.length / stride).mapToLong(i -> values[i * stride]).toArray());
  }

  /** Returns a few keys of each SPO range, so that its replicas can share it. */
  List<Key> getSubjectKeys(StatementSource source, RangeMap rangeMap) {
    int rangeCount = rangeMap.getRanges(Keyspace.of(IndexOrder.SPO)).size();
    int count =
        Math.clamp(
            MAX_SUBJECT_KEY_COUNT / rangeCount,
            MIN_SUBJECT_KEYS_PER_RANGE,
            MAX_SUBJECT_KEYS_PER_RANGE);
    return subjectKeys.getValue(
        rangeCount,
        () ->
            ColumnSource.unwrapSource(RestrictedSource.unwrapForSampling(source))
                    instanceof ClusterSource cluster
                ? cluster.sampleRanges(IndexOrder.SPO, count)
                : source.sampleKeys(IndexOrder.SPO, List.of(KeyInterval.ALL), count * rangeCount));
  }

  /** Returns evenly spaced keys that have the prefix of {@code scan}, which has an interval. */
  List<Key> getKeys(StatementSource source, RangeMap rangeMap, ScanKeys scan) {
    AccessPath path = scan.path();
    long[] prefix =
        Arrays.copyOf(scan.intervals().getFirst().start().toArray(), path.prefixLength());
    Span span = new Span(Keyspace.of(path.order()), Prefixes.createInterval(prefix));
    return keysByPrefix.getValue(
        span,
        () ->
            source.sampleKeys(
                path.order(),
                List.of(span.interval()),
                Math.min(MAX_KEY_COUNT, KEYS_PER_RANGE * rangeMap.findRanges(span).size())));
  }
}
