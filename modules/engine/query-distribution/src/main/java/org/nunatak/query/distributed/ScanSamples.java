package org.nunatak.query.distributed;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.protocol.Keyspace;
import org.nunatak.query.access.ClusterSource;
import org.nunatak.query.access.Keys;
import org.nunatak.query.access.RecordingSource;
import org.nunatak.query.access.RestrictedSource;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.stage.StageEstimate;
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
  private static final int RANGE_KEYS_PER_NODE = 2 * StageEstimate.MAX_PIECES_PER_NODE;

  private static final int GAPS_PER_MARGIN = 3;

  private static final int MIN_KEYS_PER_RANGE = 4;
  private static final int CACHE_BYTES = 4 << 20;
  private static final long KEY_BYTES = 48;
  private static final int MAX_VALUE_COUNT = 1024;

  private static final Duration LIFETIME = Duration.ofMinutes(1);
  private static final int SCAN_SAMPLE_SIZE = 512;

  /** Every range of a scan returns this many keys, which must suffice for a few replica groups. */
  private static final int OWNER_SAMPLE_SIZE = 256;

  /** A sample that is not in index order gives each of 48 nodes its share within about 8%. */
  private static final int VALUE_SAMPLE_SIZE = 8192;

  private static final Duration VALUE_LIFETIME = Duration.ofMinutes(10);

  /** Splits renew the samples once they change the first three bits of the count. */
  private record RangeCount(IndexOrder order, int roundedCount) {}

  private record Column(ScanKeys keys, int position, int count) {}

  private final AccountedCache<Column, List<Long>> valuesByColumn;
  private final AccountedCache<ScanKeys, List<Key>> keysByScan;
  private final AccountedCache<IndexOrder, Long> statementCounts;

  private final AccountedCache<RangeCount, List<Key>> keysByOrder;

  ScanSamples(NodeMemory memory) {
    valuesByColumn =
        createCache(
            memory,
            VALUE_LIFETIME,
            (column, values) -> estimateBytes(column.keys) + (long) Long.BYTES * values.size());
    keysByScan =
        createCache(
            memory, LIFETIME, (scan, keys) -> estimateBytes(scan) + KEY_BYTES * keys.size());
    statementCounts = createCache(memory, LIFETIME, (_, _) -> 0);
    keysByOrder = createCache(memory, LIFETIME, (_, keys) -> KEY_BYTES * keys.size());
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

  /** Returns sorted keys that are evenly spaced in {@code scan}. */
  List<Key> getKeys(StatementSource source, KeyHolders holders, ScanKeys scan) {
    List<KeyInterval> intervals = scan.intervals();
    IndexOrder order = scan.path().order();
    boolean isOnOwners = holders.completeHolders() == null;
    if (intervals.size() >= OWNER_SAMPLE_SIZE / 2) {
      return Lists.transform(intervals, KeyInterval::start);
    }
    if (isOnOwners && scan.path().prefixLength() == 0) {
      return getRangeKeys(source, holders, order).stream()
          .filter(key -> intervals.stream().anyMatch(interval -> interval.contains(key)))
          .toList();
    }
    return keysByScan.getValue(
        scan,
        () ->
            source.sampleKeys(order, intervals, isOnOwners ? OWNER_SAMPLE_SIZE : SCAN_SAMPLE_SIZE));
  }

  /**
   * Returns quantiles of the values that the statements in {@code keys} have at {@code position}.
   * On the owners, a whole order has {@link #getRangeKeys} instead.
   */
  List<Long> getValues(StatementSource source, KeyHolders holders, ScanKeys keys, int position) {
    boolean isOnOwners = holders.completeHolders() == null;
    if (isOnOwners && keys.path().prefixLength() == 0) {
      return List.of();
    }
    int count =
        isOnOwners
            ? OWNER_SAMPLE_SIZE
            : keys.path().getNextPosition() == position ? MAX_VALUE_COUNT : VALUE_SAMPLE_SIZE;
    return valuesByColumn.getValue(
        new Column(keys, position, count), () -> sampleValues(source, keys, position, count));
  }

  /**
   * Returns {@code values} and those {@code candidates} within a few usual gaps of them, sorted, or
   * all candidates if there is no gap. The samples of a pattern tell where its subjects are, but
   * are too few to divide them among many nodes.
   */
  static List<Long> addNearbyValues(List<Long> values, List<Long> candidates) {
    Set<Long> valueSet = Set.copyOf(values);
    List<Long> merged = Stream.concat(values.stream(), candidates.stream()).sorted().toList();
    int[] matches =
        IntStream.range(0, merged.size())
            .filter(index -> valueSet.contains(merged.get(index)))
            .toArray();
    if (matches.length < 2) {
      return merged;
    }
    double medianGap =
        Quantiles.median()
            .compute(
                IntStream.range(1, matches.length).map(i -> matches[i] - matches[i - 1]).toArray());
    int margin = (int) (GAPS_PER_MARGIN * (medianGap - 1));
    BitSet indexes = new BitSet();
    Arrays.stream(matches)
        .forEach(index ->
            indexes.set(Math.max(0, index - margin), Math.min(merged.size(), index + margin + 1)));
    return indexes.stream().mapToObj(merged::get).toList();
  }

  private static List<Long> sampleValues(
      StatementSource source, ScanKeys keys, int position, int count) {
    IndexOrder order = keys.path().order();
    int column =
        IntStream.range(0, IndexOrder.COLUMN_COUNT)
            .filter(index -> order.getQuadColumn(index) == position)
            .findFirst()
            .orElseThrow();

    long[] values =
        source.sampleKeys(order, keys.intervals(), count).stream()
            .mapToLong(key -> Keys.getValue(key, column))
            .sorted()
            .toArray();
    int stride = Math.max(1, values.length / MAX_VALUE_COUNT);
    return Longs.asList(
        IntStream.range(0, values.length / stride).mapToLong(i -> values[i * stride]).toArray());
  }

  /**
   * Returns a few sorted keys of each range of {@code order}, so that its replicas can share it.
   */
  List<Key> getRangeKeys(StatementSource source, KeyHolders holders, IndexOrder order) {
    int rangeCount = holders.rangeMap().getRanges(Keyspace.of(order)).size();
    int count =
        Math.max(
            MIN_KEYS_PER_RANGE,
            RANGE_KEYS_PER_NODE * holders.indexesByNodeId().size() / rangeCount);
    return keysByOrder.getValue(
        new RangeCount(order, rangeCount & -Integer.highestOneBit(rangeCount / 4 + 1)),
        () ->
            RestrictedSource.unwrapForSampling(RecordingSource.unwrapForSampling(source))
                    instanceof ClusterSource cluster
                ? cluster.sampleRanges(order, count)
                : source.sampleKeys(order, List.of(KeyInterval.ALL), count * rangeCount));
  }
}
