package org.nunatak.query.access;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.function.Supplier;

/** Caches of values that are measured on other nodes. */
public final class Caches {
  private Caches() {}

  /** Measures outside the cache's locks, since a measurement may wait for another node. */
  public static <K, V> V getCached(Cache<K, V> cache, K key, Supplier<V> measurement) {
    V value = cache.getIfPresent(key);
    if (value == null) {
      value = measurement.get();
      cache.put(key, value);
    }
    return value;
  }
}
