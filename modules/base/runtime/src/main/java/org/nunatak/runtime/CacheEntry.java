package org.nunatak.runtime;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import com.google.common.primitives.Ints;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Holds a value that its owner can compute again, such as a plan. All entries of the process share
 * one limit. Past it, the oldest hold their values only weakly, so that the garbage collector takes
 * those that are not in use. Thread-safe.
 */
public final class CacheEntry<T> {
  public static final long TOTAL_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** The keys are weak, so that an entry still ends with its owner. */
  private static final Cache<CacheEntry<?>, Long> SIZES_BY_ENTRY =
      CacheBuilder.newBuilder()
          .weakKeys()
          .concurrencyLevel(1)
          .maximumWeight(TOTAL_LIMIT_BYTES)
          .weigher((CacheEntry<?> _, Long sizeBytes) -> Ints.saturatedCast(sizeBytes))
          .removalListener(CacheEntry::handleRemoval)
          .build();

  private final long sizeBytes;
  private final WeakReference<T> weakValue;
  private volatile @Nullable T strongValue;

  private CacheEntry(T value, long sizeBytes) {
    this.sizeBytes = sizeBytes;
    weakValue = new WeakReference<>(value);
    strongValue = value;
  }

  /** Returns an entry for {@code value}, which retains about {@code sizeBytes} of the heap. */
  public static <T> CacheEntry<T> of(T value, long sizeBytes) {
    CacheEntry<T> entry = new CacheEntry<>(value, sizeBytes);
    SIZES_BY_ENTRY.put(entry, sizeBytes);
    return entry;
  }

  /** Returns null if the value has been evicted and collected. */
  public @Nullable T getValue() {
    T value = strongValue;
    return value != null ? value : weakValue.get();
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  private static void handleRemoval(RemovalNotification<CacheEntry<?>, Long> removal) {
    CacheEntry<?> entry = removal.getKey();
    if (entry != null) {
      entry.strongValue = null;
    }
  }
}
