package org.nunatak.runtime.memory;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for values that their owners keep and can compute again, such as plans. The oldest are
 * evicted: their entries then hold them only weakly, so that the garbage collector takes those that
 * are not in use. Thread-safe.
 */
public final class DerivedValues {
  /** The values may fill this part of the heap. */
  public static final int HEAP_DIVISOR = 32;

  private static final long ENTRY_BYTES = 96;

  /** The owner's reference to one value. */
  public static final class Entry<T> {
    private final long sizeBytes;
    private final WeakReference<T> weakValue;
    private volatile @Nullable T strongValue;

    private Entry(T value, long sizeBytes) {
      this.sizeBytes = sizeBytes;
      weakValue = new WeakReference<>(value);
    }

    /** Returns null if the value has been evicted and collected. */
    public @Nullable T getValue() {
      T value = strongValue;
      return value != null ? value : weakValue.get();
    }

    public long getSizeBytes() {
      return sizeBytes;
    }
  }

  private final MemoryAccount account;
  private final Queue<Entry<?>> retainedEntries = new ArrayDeque<>();

  DerivedValues(CacheMemory caches, long limitBytes) {
    account = caches.openCache("plans and compiled expressions", limitBytes, this::evictEntries);
  }

  /** Returns an entry for {@code value}, which retains about {@code sizeBytes} of the heap. */
  public synchronized <T> Entry<T> addValue(T value, long sizeBytes) {
    Entry<T> entry = new Entry<>(value, sizeBytes);
    long byteCount = ENTRY_BYTES + sizeBytes;
    if (byteCount <= account.getLimitBytes()) {
      evictEntries(byteCount - account.getRemainingBytes());
      if (account.tryReserveBytes(byteCount)) {
        entry.strongValue = value;
        retainedEntries.add(entry);
      }
    }
    return entry;
  }

  private synchronized void evictEntries(long byteCount) {
    long freedBytes = 0;
    while (freedBytes < byteCount && !retainedEntries.isEmpty()) {
      Entry<?> oldest = retainedEntries.remove();
      oldest.strongValue = null;
      freedBytes += ENTRY_BYTES + oldest.sizeBytes;
    }
    account.releaseBytes(freedBytes);
  }
}
