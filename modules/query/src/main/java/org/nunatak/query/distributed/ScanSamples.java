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
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.storage.Key;

/**
 * Keys at which scans are divided among replicas. Any keys give the right result, so they are kept
 * for later queries, which saves a round trip. Thread-safe.
 */
final class ScanSamples {
  private static final int KEYS_PER_RANGE = 32;
  private static final int MAX_KEY_COUNT = 512;
  private static final int MAX_CACHED_KEY_COUNT = 65_536;

  private final Cache<Span, List<Key>> keysByPrefix =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofMinutes(1))
          .maximumWeight(MAX_CACHED_KEY_COUNT)
          .weigher((Span _, List<Key> keys) -> 4 + keys.size())
          .build();

  /** Returns evenly spaced keys that have the prefix of {@code scan}, which has an interval. */
  List<Key> getKeys(StatementSource source, RangeMap rangeMap, ScanKeys scan) {
    AccessPath path = scan.path();
    long[][] prefix =
        Arrays.stream(scan.intervals().getFirst().start().toArray(), 0, path.prefixLength())
            .mapToObj(id -> new long[] {id})
            .toArray(long[][]::new);
    Span span =
        new Span(Keyspace.of(path.order()), new Prefixes(prefix, prefix.length, 1).getInterval(0));
    List<Key> keys = keysByPrefix.getIfPresent(span);
    if (keys == null) {
      keys =
          source.sampleKeys(
              path.order(),
              List.of(span.interval()),
              Math.min(MAX_KEY_COUNT, KEYS_PER_RANGE * rangeMap.findRanges(span).size()));
      keysByPrefix.put(span, keys);
    }
    return keys;
  }
}
