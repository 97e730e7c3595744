package org.nunatak.runtime.memory;

import static com.google.common.base.Preconditions.checkArgument;

/** Divides the memory of a process among the JVM's own structures, direct buffers and the heap. */
public final class ProcessMemory {
  public static final long MIN_TOTAL_BYTES = 256 << 20;

  /** Class metadata, compiled code and thread stacks. */
  private static final long JVM_FIXED_BYTES = 256 << 20;

  /** The garbage collector's tables. */
  private static final double COLLECTOR_HEAP_FRACTION = 0.08;

  private static final double DIRECT_HEAP_FRACTION = 0.2;
  private static final long MIN_DIRECT_BYTES = 64 << 20;

  private ProcessMemory() {}

  /** Returns the value for {@code -Xmx} of a process that may use {@code totalBytes} in all. */
  public static long computeHeapBytes(long totalBytes) {
    checkArgument(
        totalBytes >= MIN_TOTAL_BYTES,
        "memory of %s bytes is below the minimum of %s bytes",
        totalBytes,
        MIN_TOTAL_BYTES);
    long variableBytes = totalBytes - Math.min(JVM_FIXED_BYTES, totalBytes * 2 / 5);
    return (long) (variableBytes / (1 + COLLECTOR_HEAP_FRACTION + DIRECT_HEAP_FRACTION));
  }

  /** Returns the value for {@code -XX:MaxDirectMemorySize}. */
  public static long computeDirectBytes(long heapBytes) {
    return Math.max(MIN_DIRECT_BYTES, (long) (heapBytes * DIRECT_HEAP_FRACTION));
  }
}
