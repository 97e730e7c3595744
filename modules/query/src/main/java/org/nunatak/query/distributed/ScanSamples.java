package org.nunatak.query.distributed;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.RangeMap;
import org.nunatak.cluster.Span;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.Caches;
import org.nunatak.query.access.ClusterSource;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;
import org.nunatak.storage.KeyInterval;

/**
 * Keys at which scans are divided among replicas. Any keys give the right result, so they are kept
 * for later queries, which saves a round trip. Thread-safe.
 */
final class ScanSamples {
  private static final int KEYS_PER_RANGE = 32;
  private static final int MAX_KEY_COUNT = 512;
  private static final int MAX_CACHED_KEY_COUNT = 65_536;
  private static final int MAX_SUBJECT_KEY_COUNT = 1024;
  private static final int MIN_SUBJECT_KEYS_PER_RANGE = 3;
  private static final int MAX_SUBJECT_KEYS_PER_RANGE = 9;
  private static final Duration LIFETIME = Duration.ofMinutes(1);

  private final Cache<IndexOrder, Long> statementCounts =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(LIFETIME).build();

  /** By the number of ranges, so that a split renews them. */
  private final Cache<Integer, List<Key>> subjectKeys =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(LIFETIME)
          .maximumSize(2)
          .build();

  private final Cache<Span, List<Key>> keysByPrefix =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(LIFETIME)
          .maximumWeight(MAX_CACHED_KEY_COUNT)
          .weigher((Span _, List<Key> keys) -> 4 + keys.size())
          .build();

  /** Returns the statements of the store, rounded so that plans do not change with each commit. */
  long getStatementCount(StatementSource source) {
    long count =
        Caches.getCached(
            statementCounts,
            IndexOrder.SPO,
            () -> source.estimateRowCount(IndexOrder.SPO, List.of(KeyInterval.ALL)));
    return count & -Long.highestOneBit(count / 2 + 1);
  }

  /** Returns a few keys of each SPO range, so that its replicas can share it. */
  List<Key> getSubjectKeys(StatementSource source, RangeMap rangeMap) {
    int rangeCount = rangeMap.getRanges(Keyspace.of(IndexOrder.SPO)).size();
    int count =
        Math.clamp(
            MAX_SUBJECT_KEY_COUNT / rangeCount,
            MIN_SUBJECT_KEYS_PER_RANGE,
            MAX_SUBJECT_KEYS_PER_RANGE);
    return Caches.getCached(
        subjectKeys,
        rangeCount,
        () ->
            source instanceof ClusterSource cluster
                ? cluster.sampleRanges(IndexOrder.SPO, count)
                : source.sampleKeys(IndexOrder.SPO, List.of(KeyInterval.ALL), count * rangeCount));
  }

  /** Returns evenly spaced keys that have the prefix of {@code scan}, which has an interval. */
  List<Key> getKeys(StatementSource source, RangeMap rangeMap, ScanKeys scan) {
    AccessPath path = scan.path();
    long[] prefix =
        Arrays.copyOf(scan.intervals().getFirst().start().toArray(), path.prefixLength());
    Span span = new Span(Keyspace.of(path.order()), Prefixes.createInterval(prefix));
    return Caches.getCached(
        keysByPrefix,
        span,
        () ->
            source.sampleKeys(
                path.order(),
                List.of(span.interval()),
                Math.min(MAX_KEY_COUNT, KEYS_PER_RANGE * rangeMap.findRanges(span).size())));
  }
}
