package org.nunatak.cli;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.nunatak.runtime.HeapPages;
import org.nunatak.runtime.memory.ProcessMemory;
import org.nunatak.server.settings.SharedSettings;

/** Derives the JVM options of a node from its memory and cores. See journal/jvm-options.md. */
final class JvmOptions {
  private static final int SMALL_CORE_COUNT = 4;
  private static final long MIN_OPTIMIZED_HEAP_BYTES = 234 << 20;
  private static final long SMALL_HEAP_BYTES = 512 << 20;
  private static final long LARGE_HEAP_BYTES = 4L << 30;
  private static final long FILE_MAPPING_COUNT = 32_768;
  private static final String ZGC_OPTION = "-XX:+UseZGC";

  private JvmOptions() {}

  /** Returns the memory that Nunatak uses by default; the rest is for the page cache. */
  static long getDefaultMemoryBytes() {
    return Math.max(ProcessMemory.MIN_TOTAL_BYTES, getMachineBytes() / 2);
  }

  /** Returns the options of one of {@code localNodeCount} like nodes on this machine. */
  static List<String> listOptions(SharedSettings settings, int localNodeCount) {
    long heapBytes =
        ProcessMemory.computeHeapBytes(
            Objects.requireNonNullElseGet(settings.memoryBytes, JvmOptions::getDefaultMemoryBytes));
    List<String> options = new ArrayList<>();
    options.add("-Xmx" + (heapBytes >> 20) + "m");
    options.add(
        "-XX:MaxDirectMemorySize=" + (ProcessMemory.computeDirectBytes(heapBytes) >> 20) + "m");
    if (settings.coreCount != null) {
      options.add("-XX:ActiveProcessorCount=" + settings.coreCount);
    }
    List<String> collectorOptions =
        listAdditionalOptions().stream().anyMatch(option -> option.matches("-XX:\\+Use\\w+GC"))
            ? List.of()
            : listCollectorOptions(heapBytes, readMappingLimit());
    boolean usesZgc =
        collectorOptions.contains(ZGC_OPTION) || listAdditionalOptions().contains(ZGC_OPTION);
    options.addAll(listHeapOptions(heapBytes, localNodeCount, getMachineBytes(), usesZgc));
    options.addAll(listInliningOptions(settings));
    options.addAll(listFootprintOptions(heapBytes));
    options.addAll(collectorOptions);
    if (usesZgc) {
      // It uses them only to avoid a stall. The default is a quarter of the cores.
      options.add("-XX:ConcGCThreads=" + Math.ceilDiv(getCoreCount(settings), 2));
    }
    options.addAll(
        List.of(
            "-XX:+ExitOnOutOfMemoryError",
            // The JVM reports that exit on standard output otherwise, which is not the log.
            "-XX:+DisplayVMOutputToStderr",
            "-XX:+UseCompactObjectHeaders",
            // Jena's tokenizers exceed the size above which methods stay interpreted.
            "-XX:-DontCompileHugeMethods",
            // At the default, the classes that a failover loads can trigger a full collection.
            "-XX:MetaspaceSize=128m",
            "-XX:TrimNativeHeapInterval=10000",

            // A write to the mapped statistics file can stall a safepoint behind a busy disk.
            "-XX:+PerfDisableSharedMem",
            "-Djdk.nio.maxCachedBufferSize=262144",
            "-Djdk.trackAllThreads=false",
            "-Dio.netty.leakDetection.level=disabled",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow"));
    return options;
  }

  /** Returns the user's own options, which follow and so override the derived ones. */
  static List<String> listAdditionalOptions() {
    return Splitter.on(' ')
        .omitEmptyStrings()
        .splitToList(System.getenv().getOrDefault("NUNATAK_JAVA_OPTIONS", ""));
  }

  /**
   * Page faults on fresh heap regions lengthen collection pauses, so the heap is touched at start,
   * unless that could exhaust the machine. A lone node is assumed to have a neighbour.
   */
  static boolean shouldPreTouch(long heapBytes, int localNodeCount, long machineBytes) {
    return heapBytes >= SMALL_HEAP_BYTES
        && Math.max(2, localNodeCount) * heapBytes <= machineBytes / 2;
  }

  static List<String> listHeapOptions(
      long heapBytes, int localNodeCount, long machineBytes, boolean usesZgc) {
    if (shouldPreTouch(heapBytes, localNodeCount, machineBytes)) {
      // Otherwise ZGC lets the heap fill to 95%, and one large array stalls all allocations.
      String softLimitOption = "-XX:SoftMaxHeapSize=" + (heapBytes >> 20) * 85 / 100 + "m";
      return usesZgc
          ? List.of(
              "-Xms64m", softLimitOption, "-XX:-ZUncommit", formatAllocationOption(heapBytes >> 20))
          : List.of("-Xms" + (heapBytes >> 20) + "m", "-XX:+AlwaysPreTouch");
    }
    // A heap this large competes with the page cache, so it exceeds this size only while it must.
    long softLimitMebibytes = (heapBytes < LARGE_HEAP_BYTES ? heapBytes : heapBytes * 3 / 5) >> 20;
    // ZGC allocates the pages of the initial heap even without touching them.
    long initialMebibytes = Math.min(softLimitMebibytes, LARGE_HEAP_BYTES >> 20);
    return List.of(
        "-Xms" + initialMebibytes + "m",
        "-XX:SoftMaxHeapSize=" + softLimitMebibytes + "m",
        formatAllocationOption(initialMebibytes));
  }

  private static String formatAllocationOption(long mebibytes) {
    return "-D" + HeapPages.MEBIBYTES_PROPERTY + "=" + mebibytes;
  }

  private static int getCoreCount(SharedSettings settings) {
    return Objects.requireNonNullElse(
        settings.coreCount, Runtime.getRuntime().availableProcessors());
  }

  private static long readMappingLimit() {
    try {
      return Long.parseLong(Files.readAllLines(Path.of("/proc/sys/vm/max_map_count")).getFirst());
    } catch (IOException notLinux) {
      return Long.MAX_VALUE;
    }
  }

  private static long getMachineBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** On the smallest nodes, the optimizing compiler would exceed the JVM's part of the memory. */
  static List<String> listFootprintOptions(long heapBytes) {
    return heapBytes < MIN_OPTIMIZED_HEAP_BYTES
        ? List.of("-XX:TieredStopAtLevel=1", "-XX:CompileThresholdScaling=10")
        : List.of("-XX:+UseTransparentHugePages");
  }

  /** Less inlining saves a third to two thirds of the compilation that slows a fresh node. */
  private static List<String> listInliningOptions(SharedSettings settings) {
    return getCoreCount(settings) <= SMALL_CORE_COUNT
        ? List.of(
            "-XX:InlineSmallCode=600",
            "-XX:FreqInlineSize=120",
            "-XX:MaxInlineLevel=4",
            "-XX:MaxRecursiveInlineLevel=0")
        : List.of("-XX:InlineSmallCode=1000", "-XX:FreqInlineSize=150");
  }

  /**
   * The pauses of G1 set query p99, but ZGC needs more free heap to keep up with allocation, and up
   * to two memory mappings per mebibyte beside those of the store's files.
   */
  static List<String> listCollectorOptions(long heapBytes, long mappingLimit) {
    if (heapBytes < SMALL_HEAP_BYTES) {
      return List.of("-XX:+UseSerialGC");
    }
    return heapBytes < LARGE_HEAP_BYTES || 2 * (heapBytes >> 20) + FILE_MAPPING_COUNT > mappingLimit
        ? List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10")
        // Most kernels offer no huge pages for shared memory, which is not worth a warning.
        : List.of(ZGC_OPTION, "-XX:ZUncommitDelay=30", "-Xlog:pagesize=off:stderr");
  }
}
