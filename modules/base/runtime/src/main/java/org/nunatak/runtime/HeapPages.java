package org.nunatak.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates the pages of ZGC's heap while the node already runs, as huge pages from Linux 6.1 on.
 * That heap is a file in shared memory, to which most systems give no huge pages by themselves, and
 * which the JVM would allocate on one thread before it starts. No byte of the heap is written. See
 * journal/jvm-options.md.
 */
public final class HeapPages {
  /** The system property that says how much of the heap to allocate. */
  public static final String MEBIBYTES_PROPERTY = "nunatak.allocatedHeapMebibytes";

  private static final Logger LOGGER = LoggerFactory.getLogger(HeapPages.class);
  private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
  private static final VarHandle WORD = JAVA_LONG.varHandle();
  private static final long PAGE_BYTES = 4 << 10;
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int PROT_NONE = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 0x1;
  private static final int MAP_PRIVATE = 0x2;
  private static final int MAP_FIXED = 0x10;
  private static final int MAP_ANONYMOUS = 0x20;
  private static final long MAP_FAILED = -1;
  private static final int MADV_COLLAPSE = 25;

  private final MethodHandle mmap =
      NativeFunctions.linkRequiredFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private final MethodHandle munmap =
      NativeFunctions.linkRequiredFunction(
          "munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
  private final MethodHandle madvise =
      NativeFunctions.linkRequiredFunction(
          "madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  HeapPages() {}

  /**
   * Returns at once. Does nothing without {@link #MEBIBYTES_PROPERTY}, or with another collector.
   */
  public static void startAllocation() {
    long byteLimit = Long.getLong(MEBIBYTES_PROPERTY, 0) << 20;
    if (byteLimit > 0 && Files.isDirectory(DESCRIPTOR_DIRECTORY)) {
      ThreadClass.JVM_HELPER
          .createDaemonFactory("heap-pages-")
          .newThread(() -> allocateHeap(byteLimit))
          .start();
    }
  }

  private static void allocateHeap(long byteLimit) {
    try {
      Path descriptor = findDescriptor("/memfd:java_heap");
      if (descriptor != null) {
        long startNanos = System.nanoTime();
        long byteCount = Math.min(byteLimit, Files.size(descriptor));
        long hugeByteCount = new HeapPages().allocateFile(descriptor, byteCount);
        LOGGER
            .atInfo()
            .addKeyValue("mebibytes", byteCount >> 20)
            .addKeyValue("huge_page_mebibytes", hugeByteCount >> 20)
            .addKeyValue("duration_ms", Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
            .log("Allocated the heap");
      }
    } catch (Throwable failure) {
      LOGGER.warn("The heap's pages are allocated on first use instead", failure);
    }
  }

  static @Nullable Path findDescriptor(String targetPrefix) throws IOException {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(DESCRIPTOR_DIRECTORY)) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readSymbolicLink(descriptor).toString().startsWith(targetPrefix)) {
            return descriptor;
          }
        } catch (NoSuchFileException closedMeanwhile) {
          // Another thread has closed that descriptor, so it is not the heap's.
        }
      }
    }
    return null;
  }

  /** Returns the number of bytes in huge pages. */
  long allocateFile(Path descriptorPath, long byteCount) throws Throwable {
    int descriptor = Integer.parseInt(descriptorPath.getFileName().toString());
    // A huge page needs an address that is aligned like its offset in the file.
    long reservation =
        mapPages(0, 2 * HUGE_PAGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    long address = Math.ceilDiv(reservation, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    long hugeByteCount = 0;
    for (long offset = 0; offset + HUGE_PAGE_BYTES <= byteCount; offset += HUGE_PAGE_BYTES) {
      mapPages(address, HUGE_PAGE_BYTES, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, offset);
      // Linux collapses only a range that has a page.
      touchPages(address, PAGE_BYTES);
      if ((int) madvise.invokeExact(address, HUGE_PAGE_BYTES, MADV_COLLAPSE) == 0) {
        hugeByteCount += HUGE_PAGE_BYTES;
      } else {
        touchPages(address, HUGE_PAGE_BYTES);
      }
    }
    var _ = (int) munmap.invokeExact(reservation, 2 * HUGE_PAGE_BYTES);
    return hugeByteCount;
  }

  private long mapPages(
      long address, long byteCount, int protection, int flags, int descriptor, long offset)
      throws Throwable {
    long result =
        (long) mmap.invokeExact(address, byteCount, protection, flags, descriptor, offset);
    if (result == MAP_FAILED) {
      throw new IOException("cannot map %d bytes at offset %d".formatted(byteCount, offset));
    }
    return result;
  }

  /** Shared memory allocates a page when it is read. A volatile read is not optimized away. */
  private static void touchPages(long address, long byteCount) {
    MemorySegment pages = MemorySegment.ofAddress(address).reinterpret(byteCount);
    for (long offset = 0; offset < byteCount; offset += PAGE_BYTES) {
      var _ = (long) WORD.getVolatile(pages, offset);
    }
  }
}
