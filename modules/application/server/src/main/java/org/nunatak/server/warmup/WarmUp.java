package org.nunatak.server.warmup;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.server.files.DataDirectory;
import org.nunatak.server.monitoring.Logging;
import org.nunatak.server.settings.SharedSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The period in which a new process compiles its code. Its node replicates from the start, and
 * takes a share of the requests that grows with the progress. A large node also runs a {@link
 * SyntheticWorkload} meanwhile. See journal/warm-up.md. Thread-safe.
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration DEFAULT_DURATION = Duration.ofSeconds(20);
  private static final long MIN_HEAP_BYTES = 2L << 30;
  private static final long MIN_STORE_BYTES = 1L << 30;
  private static final long MIN_DISK_BYTES = 256 << 20;
  private static final long WORKLOAD_HEAP_BYTES = 128 << 20;

  private final SharedSettings settings;
  private final Duration duration;

  /** Null if there is no workload. */
  private final @Nullable Path scratchDirectory;

  private final AtomicInteger queryCount = new AtomicInteger();
  private volatile @Nullable Long startNanos;
  private volatile boolean isWorkloadRunning;

  /** A node whose warm-up fails is only slower at first, so this throws nothing. */
  public static WarmUp prepareWarmUp(
      SharedSettings settings, DataDirectory directory, long heapBytes) {
    try {
      Duration duration =
          settings.warmUpDuration != null
              ? settings.warmUpDuration
              : getDefaultDuration(
                  heapBytes,
                  directory.countBytes(),
                  InetAddress.getByName(settings.host).isLoopbackAddress());
      // The temporary cluster would take the last space, or wait for it.
      if (!duration.isZero() && directory.getDisk().getUsableBytes() >= MIN_DISK_BYTES) {
        return new WarmUp(settings, duration, directory.createScratchDirectory("warm-up"));
      }
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn("The warm-up failed", failure);
    }
    return new WarmUp(settings, DEFAULT_DURATION, null);
  }

  private WarmUp(SharedSettings settings, Duration duration, @Nullable Path scratchDirectory) {
    this.settings = settings;
    this.duration = duration;
    this.scratchDirectory = scratchDirectory;
  }

  /** Returns zero for a small node, and for a trial on one machine, whose nodes share the cores. */
  static Duration getDefaultDuration(long heapBytes, long storeBytes, boolean isOnLoopback) {
    return heapBytes >= MIN_HEAP_BYTES && (storeBytes >= MIN_STORE_BYTES || !isOnLoopback)
        ? DEFAULT_DURATION
        : Duration.ZERO;
  }

  /**
   * Returns the part of the period that remains, from 1 before its start to 0. On a slow machine it
   * lasts until the workload has run each query shape.
   */
  public double getRemainingFraction() {
    Long nanos = startNanos;
    if (nanos == null) {
      return 1;
    }
    double timeFraction = (double) (System.nanoTime() - nanos) / (double) duration.toNanos();
    double shapeFraction =
        isWorkloadRunning ? (double) queryCount.get() / SyntheticRequests.SHAPE_COUNT : 1;
    return Math.max(0, 1 - Math.min(timeFraction, shapeFraction));
  }

  /** Starts the period, and runs any workload on other threads, with a share of {@code memory}. */
  public void start(NodeMemory memory) {
    isWorkloadRunning = scratchDirectory != null;
    startNanos = System.nanoTime();
    if (scratchDirectory != null) {
      LOGGER.atInfo().addKeyValue("seconds", duration.toSeconds()).log("Warming up");
      Thread.startVirtualThread(() -> runWorkload(scratchDirectory, memory));
    }
  }

  private void runWorkload(Path directory, NodeMemory memory) {
    FutureTask<Integer> workload =
        new FutureTask<>(() -> {
          // The events of the temporary cluster would be mistaken for those of this node.
          Logging.muteCurrentThread();
          SyntheticWorkload.runWorkload(directory, settings, duration, queryCount);
          return queryCount.get();
        });
    try (MemoryAccount account = memory.getSystemAccount().openChild("warm-up")) {
      account.forceReserveBytes(WORKLOAD_HEAP_BYTES);
      Thread.ofPlatform().name("warm-up").daemon().start(workload);
      LOGGER.atInfo().addKeyValue("queries", workload.get()).log("Warmed up");
    } catch (ExecutionException | InterruptedException failure) {
      LOGGER.warn("The warm-up failed", failure);
    } finally {
      isWorkloadRunning = false;
    }
  }
}
