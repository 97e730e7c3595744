package org.nunatak.query.table;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.MemoryReclaimer;
import org.nunatak.runtime.memory.NodeMemory;

/**
 * Keeps the large arrays of finished queries for later ones. A new array would be copied by each
 * collection while its query runs, which lengthens the pauses of all other requests. Thread-safe.
 */
public final class ArrayPool implements MemoryReclaimer {
  private static final int HEAP_DIVISOR = 20;

  /** A copy has no safepoint, so all threads of the node may wait for one step of this length. */
  private static final int STEP_LENGTH = 1 << 16;

  private final Map<Integer, ArrayDeque<long[]>> arraysByLength = new HashMap<>();
  private final MemoryAccount account;

  public ArrayPool(NodeMemory memory) {
    account = memory.openCache("idle arrays", memory.getHeapBytes() / HEAP_DIVISOR, this);
  }

  /** Rounds {@code length} up to one of two lengths per power of 2. */
  static long roundLength(long length) {
    long step = Math.max(1, Long.highestOneBit(length) / 2);
    return Math.ceilDiv(length, step) * step;
  }

  /**
   * Returns {@code prefix} followed by zeros or arbitrary values, in an array of a rounded {@code
   * length}.
   */
  long[] copyArray(long[] prefix, int length, boolean isZeroFilled) {
    long[] array = pollArray(length);
    int definedLength = array != null && isZeroFilled ? length : prefix.length;
    array = array == null ? new long[length] : array;
    for (int start = 0; start < prefix.length; start += STEP_LENGTH) {
      System.arraycopy(prefix, start, array, start, Math.min(STEP_LENGTH, prefix.length - start));
    }
    for (int start = prefix.length; start < definedLength; start += STEP_LENGTH) {
      Arrays.fill(array, start, Math.min(start + STEP_LENGTH, definedLength), 0);
    }
    return array;
  }

  /** Takes an array that its user no longer reads. If the pool is full it drops the longest. */
  synchronized void returnArray(long[] array) {
    long byteCount = (long) array.length * Long.BYTES;
    if (byteCount > account.getRemainingBytes() && findMaxLength() > array.length) {
      pollArray(findMaxLength());
    }
    if (account.tryReserveBytes(byteCount)) {
      arraysByLength.computeIfAbsent(array.length, _ -> new ArrayDeque<>()).push(array);
    }
  }

  @Override
  public synchronized void reclaimBytes(long byteCount) {
    long keptBytes = Math.max(0, account.getUsedBytes() - byteCount);
    while (account.getUsedBytes() > keptBytes) {
      pollArray(findMaxLength());
    }
  }

  @Override
  public boolean isIdleMemory() {
    return true;
  }

  private int findMaxLength() {
    return arraysByLength.isEmpty() ? 0 : Collections.max(arraysByLength.keySet());
  }

  private synchronized long @Nullable [] pollArray(int length) {
    ArrayDeque<long[]> arrays = arraysByLength.get(length);
    if (arrays == null) {
      return null;
    }
    if (arrays.size() == 1) {
      arraysByLength.remove(length);
    }
    account.releaseBytes((long) length * Long.BYTES);
    return arrays.pop();
  }
}
