package org.nunatak.runtime;

import static org.nunatak.runtime.NativeFunctions.linkFunction;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Advises the operating system's page cache, and observes whether this process misses it. Does
 * nothing on systems without {@code madvise}. See journal/page-cache.md.
 */
public final class PageCache {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  private static final int RUSAGE_SELF = 0;
  private static final int RUSAGE_BYTES = 144;
  private static final int MAJOR_FAULTS_OFFSET = 72;
  private static final int INPUT_BLOCKS_OFFSET = 88;

  /** Linux shortens a request to the larger of the device's read-ahead and transfer size. */
  private static final int MAX_PREFETCH_BYTES = 128 << 10;

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  /** Fewer page reads in a sample cost less than the system calls that would prefetch them. */
  private static final int COLD_READ_COUNT = 16;

  /** Overlapping one disk read saves about as much time as this many prefetch calls take. */
  private static final int CALLS_PER_READ = 32;

  private static final int INPUT_BLOCKS_PER_PAGE = 8;

  /** The cache counts as cold for this many samples after the last one with that many reads. */
  private static final int COLD_SAMPLE_COUNT = 10;

  private static final @Nullable MethodHandle MADVISE =
      linkFunction("madvise", ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
  private static final @Nullable MethodHandle GETRUSAGE =
      linkFunction("getrusage", ValueLayout.JAVA_INT, ValueLayout.ADDRESS);
  private static final @Nullable MethodHandle GETPAGESIZE = linkFunction("getpagesize");
  private static final long PAGE_BYTES = readPageSize();

  private static final LongAdder PREFETCH_COUNT = new LongAdder();
  private static volatile boolean isCold = MADVISE != null;

  static {
    Thread.ofPlatform().name("page-cache-monitor").daemon().start(PageCache::monitorReads);
  }

  private PageCache() {}

  static boolean isCold() {
    return isCold;
  }

  public static void disableReadAhead(MemorySegment mapping) {
    advisePages(mapping.address(), mapping.byteSize(), MADV_RANDOM);
  }

  static void prefetch(MemorySegment mapping, long offset, long byteCount) {
    PREFETCH_COUNT.increment();
    long end = Math.min(offset + byteCount, mapping.byteSize());
    for (long start = Math.max(offset, 0) & -PAGE_BYTES; start < end; start += MAX_PREFETCH_BYTES) {
      advisePages(
          mapping.address() + start, Math.min(end - start, MAX_PREFETCH_BYTES), MADV_WILLNEED);
    }
  }

  /** Ignores the status, since refused advice changes no result. */
  private static void advisePages(long address, long byteCount, int advice) {
    if (MADVISE != null) {
      try {
        var _ = (int) MADVISE.invokeExact(address, byteCount, advice);
      } catch (Throwable failure) {
        throw new IllegalStateException("cannot call madvise", failure);
      }
    }
  }

  private static void monitorReads() {
    if (GETRUSAGE == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(RUSAGE_BYTES, Long.BYTES);
      long lastReadCount = 0;
      long callCount = 0;
      for (long idleSampleCount = 0; ; idleSampleCount++) {
        var _ = (int) GETRUSAGE.invokeExact(RUSAGE_SELF, usage);
        long readCount =
            usage.get(ValueLayout.JAVA_LONG, MAJOR_FAULTS_OFFSET)
                + usage.get(ValueLayout.JAVA_LONG, INPUT_BLOCKS_OFFSET) / INPUT_BLOCKS_PER_PAGE;
        // A warm cache gets no calls, so their last count stands for them and fades within seconds.
        callCount = Math.max(PREFETCH_COUNT.sumThenReset(), callCount * 63 / 64);
        if (readCount - lastReadCount >= Math.max(COLD_READ_COUNT, callCount / CALLS_PER_READ)) {
          idleSampleCount = 0;
        }
        lastReadCount = readCount;
        if (isCold != idleSampleCount < COLD_SAMPLE_COUNT) {
          isCold = !isCold;
        }
        Uninterruptibles.sleepUninterruptibly(SAMPLE_INTERVAL);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call getrusage", failure);
    }
  }

  private static int readPageSize() {
    try {
      return GETPAGESIZE == null ? 1 : (int) GETPAGESIZE.invokeExact();
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call getpagesize", failure);
    }
  }
}
