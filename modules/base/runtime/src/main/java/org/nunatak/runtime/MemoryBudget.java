package org.nunatak.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/**
 * Divides a node's memory, apart from the page cache, among its uses.
 *
 * <p>The process consists of the JVM's own structures, direct buffers and the heap. The network
 * share is part of the direct buffers and the other shares are parts of the heap, whose remainder
 * is for short-lived objects and the garbage collector.
 */
public final class MemoryBudget {
  /** A use of memory. */
  public enum Share {
    /** Statements, terms and log entries that are not yet in segments. */
    MEMTABLES(0.16),
    /** Term and plan caches. */
    CACHES(0.16),
    /** Intermediate results of all running queries. */
    QUERIES(0.20),
    /** Sort buffers of all running bulk loads. */
    LOADS(0.14),
    /** Outbound queues. */
    NETWORK(0.08);

    private final double heapFraction;

    Share(double heapFraction) {
      this.heapFraction = heapFraction;
    }
  }

  private static final long MEBIBYTE = 1 << 20;
  public static final long MIN_TOTAL_BYTES = 256 * MEBIBYTE;

  /** Class metadata, compiled code and thread stacks. */
  private static final long JVM_FIXED_BYTES = 256 * MEBIBYTE;

  /** The garbage collector's tables. */
  private static final double COLLECTOR_HEAP_FRACTION = 0.08;

  private static final double DIRECT_HEAP_FRACTION = 0.2;
  private static final long MIN_DIRECT_BYTES = 64 * MEBIBYTE;

  private final long heapBytes;
  private final Map<Share, MemoryPool> pools = new EnumMap<>(Share.class);

  private MemoryBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    for (Share share : Share.values()) {
      long limitBytes = (long) (heapBytes * share.heapFraction);
      pools.put(share, new MemoryPool(share.name().toLowerCase(Locale.ROOT), limitBytes));
    }
  }

  /** Returns the budget of a process that may use {@code totalBytes} in all. */
  public static MemoryBudget forProcess(long totalBytes) {
    checkArgument(
        totalBytes >= MIN_TOTAL_BYTES,
        "memory of %s bytes is below the minimum of %s bytes",
        totalBytes,
        MIN_TOTAL_BYTES);
    long variableBytes = totalBytes - Math.min(JVM_FIXED_BYTES, totalBytes * 2 / 5);
    return forHeap((long) (variableBytes / (1 + COLLECTOR_HEAP_FRACTION + DIRECT_HEAP_FRACTION)));
  }

  /** Returns the budget of a node that may use {@code heapBytes} of a running JVM's heap. */
  public static MemoryBudget forHeap(long heapBytes) {
    return new MemoryBudget(heapBytes);
  }

  /** Returns this JVM's heap size divided by {@code divisor}, but at most {@code maxBytes}. */
  public static int divideHeap(int divisor, int maxBytes) {
    return (int) Math.min(maxBytes, Runtime.getRuntime().maxMemory() / divisor);
  }

  /** Returns the value for {@code -Xmx}. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the value for {@code -XX:MaxDirectMemorySize}. */
  public long getDirectBytes() {
    return Math.max(MIN_DIRECT_BYTES, (long) (heapBytes * DIRECT_HEAP_FRACTION));
  }

  public MemoryPool getPool(Share share) {
    return requireNonNull(pools.get(share));
  }
}
