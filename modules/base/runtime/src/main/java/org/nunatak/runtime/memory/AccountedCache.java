package org.nunatak.runtime.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.google.common.primitives.Ints;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** A map whose entries are reserved in a cache account, and evicted on demand. Thread-safe. */
public final class AccountedCache<K, V> {
  /** The objects of the map for one entry. */
  private static final int ENTRY_BYTES = 128;

  private record Entry<V>(V value, int sizeBytes) {}

  private final long limitBytes;
  private final ToLongBiFunction<K, V> sizeEstimator;
  private final Cache<K, Entry<V>> entries;
  private final MemoryAccount account;

  public AccountedCache(
      NodeMemory memory, String name, long limitBytes, ToLongBiFunction<K, V> sizeEstimator) {
    this(memory, name, limitBytes, sizeEstimator, Caffeine.newBuilder());
  }

  /**
   * Creates a cache that lasts as long as {@code memory}.
   *
   * @param sizeEstimator gives the bytes that a key and its value retain
   * @param builder sets further options, such as expiry or weak keys
   */
  public AccountedCache(
      NodeMemory memory,
      String name,
      long limitBytes,
      ToLongBiFunction<K, V> sizeEstimator,
      Caffeine<Object, Object> builder) {
    this.limitBytes = limitBytes;
    this.sizeEstimator = sizeEstimator;
    entries =
        builder
            .executor(Runnable::run)
            .maximumWeight(limitBytes)
            .weigher((K _, Entry<V> entry) -> entry.sizeBytes)
            .removalListener(this::releaseEntry)
            .build();
    // The map enforces limitBytes, after an entry has been added.
    account = memory.openCache(name, Long.MAX_VALUE, this::evictEntries);
  }

  public @Nullable V findValue(K key) {
    Entry<V> entry = entries.getIfPresent(key);
    return entry == null ? null : entry.value;
  }

  /**
   * Returns the cached value, or else that of {@code loader}. No lock is held while that runs, so
   * it may block, and two threads may both run it.
   */
  public V getValue(K key, Supplier<V> loader) {
    V value = findValue(key);
    if (value == null) {
      value = loader.get();
      putValue(key, value);
    }
    return value;
  }

  /** Replaces the entry of {@code key}. Without memory for {@code value}, the key has none. */
  public void putValue(K key, V value) {
    int sizeBytes = Ints.saturatedCast(ENTRY_BYTES + sizeEstimator.applyAsLong(key, value));
    if (sizeBytes <= limitBytes && account.tryReserveBytes(sizeBytes)) {
      entries.put(key, new Entry<>(value, sizeBytes));
    } else {
      entries.invalidate(key);
    }
  }

  public void removeValue(K key) {
    entries.invalidate(key);
  }

  public void removeAllValues() {
    entries.invalidateAll();
  }

  @SuppressWarnings("UnusedVariable") // The signature is that of a removal listener.
  private void releaseEntry(@Nullable K key, @Nullable Entry<V> entry, RemovalCause cause) {
    if (entry != null) {
      account.releaseBytes(entry.sizeBytes);
    }
  }

  private synchronized void evictEntries(long byteCount) {
    Policy.Eviction<K, Entry<V>> eviction = entries.policy().eviction().orElseThrow();

    eviction.setMaximum(Math.clamp(account.getUsedBytes() - byteCount, 0, limitBytes));
    eviction.setMaximum(limitBytes);
  }
}
