package org.nunatak.runtime;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.lifecycle.NodeLifecycle;
import org.nunatak.runtime.memory.NodeMemory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The environment of a real node. Pools are sized by {@link Runtime#availableProcessors}, which
 * {@code -XX:ActiveProcessorCount} sets to the node's share of its host. An exception that escapes
 * a task halts the node. Tasks submitted after a halt or a close are discarded.
 */
public final class SystemEnvironment implements Environment, AutoCloseable {
  public static final int BACKGROUND_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3 / 4, 3, 12);

  private static final Logger LOGGER = LoggerFactory.getLogger(SystemEnvironment.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration WAKE_UP_SAMPLE_INTERVAL = Duration.ofMillis(10);
  private static final int IO_THREAD_COUNT = 8;
  private static final int HALT_EXIT_STATUS = 70;
  private static final Path BOOT_ID_PATH = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path TIME_NAMESPACE_PATH = Path.of("/proc/self/timens_offsets");

  private final Disk disk;
  private final Disk expendableDisk;
  private final DiskSpaceMonitor diskSpaceMonitor = new DiskSpaceMonitor();
  private final NodeMemory memory;
  private final NodeLifecycle lifecycle;
  private final WakeUpDelayMeter wakeUpDelayMeter;
  private final OverloadController overloadController =
      new OverloadController(System::nanoTime, Runtime.getRuntime().availableProcessors());
  private final BackgroundScheduler backgroundScheduler =
      new BackgroundScheduler(
          System::nanoTime, Runtime.getRuntime().availableProcessors(), overloadController);
  private final Consumer<Throwable> haltHandler;
  private final List<ThreadEventLoop> eventLoops = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final RandomGenerator random =
      new LockedRandom(new SplittableRandom(new SecureRandom().nextLong()));
  private final ThreadPoolExecutor ioExecutor;
  private final ThreadPoolExecutor backgroundExecutor;
  private final ThreadPoolExecutor bulkReadExecutor;
  private final ThreadPoolExecutor copyExecutor;
  private final ThreadPoolExecutor coldReadExecutor;
  private final ReadProbe readProbe = new ReadProbe(System::nanoTime);
  private volatile CommitTimer commitTimer = CommitTimer.NONE;
  private volatile @Nullable Disk copyDisk;
  private volatile DoubleSupplier remainingWarmUp = () -> 0;

  /** Creates an environment whose halt ends the process. */
  public SystemEnvironment(Path dataDirectory) {
    this(new FileDisk(dataDirectory), cause -> Runtime.getRuntime().halt(HALT_EXIT_STATUS));
  }

  /** Creates an environment whose halt stops its threads and calls {@code haltHandler} once. */
  public SystemEnvironment(Disk disk, Consumer<Throwable> haltHandler) {
    this(disk, new NodeMemory(NodeMemory.getProcessHeapBytes()), haltHandler);
  }

  /** The same for a node that has only {@code memory}, and not the whole heap. */
  public SystemEnvironment(Disk disk, NodeMemory memory, Consumer<Throwable> haltHandler) {
    this.disk = new SpaceAwaitingDisk(disk, diskSpaceMonitor, isStopped::get);
    expendableDisk = disk;
    this.memory = memory;
    lifecycle = new NodeLifecycle(disk);
    this.haltHandler = haltHandler;
    ioExecutor = createPool("io-", IO_THREAD_COUNT, ThreadClass.PROTOCOL);
    ioExecutor.prestartAllCoreThreads();
    backgroundExecutor = createPool("background-", BACKGROUND_THREAD_COUNT, ThreadClass.BACKGROUND);
    bulkReadExecutor = createPool("bulk-read-", IO_THREAD_COUNT, ThreadClass.BACKGROUND);
    copyExecutor = createPool("copy-", BACKGROUND_THREAD_COUNT, ThreadClass.BACKGROUND);
    coldReadExecutor =
        createPool("cold-read-", ShortReadExecutor.THREAD_COUNT, ThreadClass.PROTOCOL);
    coldReadExecutor.prestartAllCoreThreads();
    wakeUpDelayMeter =
        new WakeUpDelayMeter(createEventLoop("delay-meter"), WAKE_UP_SAMPLE_INTERVAL);
  }

  @Override
  public EventLoop createEventLoop(String name) {
    ThreadEventLoop eventLoop = new ThreadEventLoop(name, this::halt);
    eventLoops.add(eventLoop);
    if (isStopped.get()) {
      eventLoop.stop();
    }
    return eventLoop;
  }

  @Override
  public Executor createSyncExecutor(String name) {
    return createEventLoop(name);
  }

  @Override
  public Executor getIoExecutor() {
    return ioExecutor;
  }

  @Override
  public Executor getBulkReadExecutor() {
    return bulkReadExecutor;
  }

  @Override
  public Executor getShortReadExecutor() {
    return new ShortReadExecutor(PageCache::isCold, coldReadExecutor);
  }

  @Override
  public Executor getBackgroundExecutor() {
    return backgroundExecutor;
  }

  @Override
  public Executor getCopyExecutor() {
    return copyDisk == null ? backgroundExecutor : copyExecutor;
  }

  /**
   * Starts to read {@code file} from its device regularly, so that stalled reads count as a stalled
   * disk. {@code delayListener} runs repeatedly while a read is delayed, and must not block.
   */
  public void startReadProbe(Path file, Runnable delayListener) {
    readProbe.start(
        createEventLoop("read-probe"),
        createEventLoop("read-monitor"),
        () -> DeviceScrub.readFirstChunk(file),
        delayListener);
  }

  @Override
  public boolean isDiskStalled() {
    return Environment.super.isDiskStalled() || readProbe.isStalled();
  }

  @Override
  public Duration getWakeUpDelay() {
    return wakeUpDelayMeter.getDelay();
  }

  @Override
  public double getRemainingWarmUp() {
    return remainingWarmUp.getAsDouble();
  }

  /** Must be called before the node starts. */
  public void setRemainingWarmUp(DoubleSupplier supplier) {
    remainingWarmUp = supplier;
  }

  @Override
  public NodeMemory getMemory() {
    return memory;
  }

  @Override
  public BackgroundScheduler getBackgroundScheduler() {
    return backgroundScheduler;
  }

  @Override
  public OverloadController getOverloadController() {
    return overloadController;
  }

  @Override
  public NodeLifecycle getLifecycle() {
    return lifecycle;
  }

  @Override
  public Disk getExpendableDisk() {
    return expendableDisk;
  }

  @Override
  public DiskSpaceMonitor getDiskSpaceMonitor() {
    return diskSpaceMonitor;
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  /** On Linux, {@link System#nanoTime} counts from the boot, plus the time namespace's offset. */
  @Override
  public long readMonotonicClockId() {
    try {
      Hasher hasher = Hashing.sha256().newHasher().putBytes(Files.readAllBytes(BOOT_ID_PATH));
      if (Files.exists(TIME_NAMESPACE_PATH)) {
        hasher.putBytes(Files.readAllBytes(TIME_NAMESPACE_PATH));
      }
      return hasher.hash().asLong();
    } catch (IOException failure) {
      LOGGER.debug("the origin of the monotonic clock is unknown", failure);
      return Environment.super.readMonotonicClockId();
    }
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public CommitTimer getCommitTimer() {
    return commitTimer;
  }

  /** Must be called before the node starts. */
  public void setCopyDisk(Disk newCopyDisk) {
    copyDisk = newCopyDisk;
  }

  @Override
  public @Nullable Disk getCopyDisk() {
    return copyDisk;
  }

  /** Must be called before the node starts. */
  public void setCommitTimer(CommitTimer timer) {
    commitTimer = timer;
  }

  @Override
  public void halt(Throwable cause) {
    if (stopThreads()) {
      try {
        LOGGER.error("halting the node", cause);
        lifecycle.fenceNode(cause);
      } finally {
        haltHandler.accept(cause);
      }
    }
  }

  /** Discards pending tasks and waits for the running ones. */
  @Override
  public void close() {
    stopThreads();
    eventLoops.forEach(eventLoop -> eventLoop.awaitTermination(CLOSE_TIMEOUT));
    for (ThreadPoolExecutor pool : listPools()) {
      if (!Uninterruptibles.awaitTerminationUninterruptibly(pool, CLOSE_TIMEOUT)) {
        LOGGER.warn("{} tasks still run after {}", pool.getActiveCount(), CLOSE_TIMEOUT);
      }
    }
  }

  private boolean stopThreads() {
    if (!isStopped.compareAndSet(false, true)) {
      return false;
    }
    eventLoops.forEach(ThreadEventLoop::stop);
    for (ThreadPoolExecutor pool : listPools()) {
      pool.shutdown();
      pool.getQueue().clear();
    }
    return true;
  }

  private List<ThreadPoolExecutor> listPools() {
    return List.of(
        ioExecutor, backgroundExecutor, bulkReadExecutor, copyExecutor, coldReadExecutor);
  }

  private ThreadPoolExecutor createPool(
      String namePrefix, int threadCount, ThreadClass threadClass) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        threadClass.createFactory(
            Thread.ofPlatform()
                .name(namePrefix, 0)
                .daemon()
                .uncaughtExceptionHandler((thread, failure) -> halt(failure))),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  private record LockedRandom(SplittableRandom source) implements RandomGenerator {
    @Override
    public synchronized long nextLong() {
      return source.nextLong();
    }
  }
}
