package org.nunatak.storage.compaction;

import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;
import org.nunatak.storage.file.SegmentDirectory;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.file.SegmentWriter;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.state.HistorySlice;
import org.nunatak.storage.state.Rewrite;
import org.nunatak.storage.state.Slice;
import org.nunatak.storage.state.StateManager;

/** Runs the compactions of a store, one at a time. Thread-safe. */
public final class Compactor {
  /** An optional job waits for this multiple of the previous job's duration. */
  private static final int OPTIONAL_PAUSE_FACTOR = 4;

  /** After this long without a new version, optional jobs do not wait. */
  private static final Duration IDLE_DELAY = Duration.ofSeconds(5);

  private static final Duration ADMISSION_RETRY_DELAY = Duration.ofSeconds(1);

  /** After an output did not fit, only smaller jobs run for this long. */
  private static final Duration REFUSED_OUTPUT_DELAY = Duration.ofSeconds(10);

  private final StateManager states;
  private final SegmentDirectory directory;
  private final EventLoop eventLoop;
  private final BackgroundScheduler scheduler;
  private final int segmentRowCount;

  private volatile TermProvider termProvider = TermProvider.NONE;
  private volatile LongPredicate admission = _ -> true;
  private volatile long largestPartitionBytes;
  private boolean isRunning;
  private boolean isRequested;
  private @Nullable Cancellable timer;
  private long timerDeadlineNanos;
  private long lastEndNanos;
  private long lastDurationNanos;
  private long lastMaxTimestamp;
  private long lastWriteNanos;
  private long refusedInputBytes = Long.MAX_VALUE;
  private long lastRefusalNanos;

  private final AtomicLong compactedRowCount = new AtomicLong();

  public Compactor(
      StateManager states,
      SegmentDirectory directory,
      EventLoop eventLoop,
      BackgroundScheduler scheduler,
      int segmentRowCount) {
    this.states = states;
    this.directory = directory;
    this.eventLoop = eventLoop;
    this.scheduler = scheduler;
    this.segmentRowCount = segmentRowCount;
    lastEndNanos = eventLoop.getNanoTime();
    lastWriteNanos = lastEndNanos;
  }

  /** Postpones each job for whose input size, in bytes, {@code newAdmission} is false. */
  public void setTermProvider(TermProvider provider) {
    termProvider = provider;
  }

  public void setAdmission(LongPredicate newAdmission) {
    admission = newAdmission;
  }

  public long getCompactedRowCount() {
    return compactedRowCount.get();
  }

  /** Returns the size of the largest partition when the last job was planned. */
  public long getLargestPartitionBytes() {
    return largestPartitionBytes;
  }

  /** Looks for work now, or after the running job. */
  public synchronized void requestCompaction() {
    isRequested = true;
    if (!isRunning) {
      isRunning = true;
      isRequested = false;
      directory.runTask(this::runNextJob).whenComplete((_, _) -> finishJob());
    }
  }

  /** Looks for work after at most {@code delay}. */
  public synchronized void requestCompactionAfter(Duration delay) {
    long deadlineNanos = eventLoop.getNanoTime() + delay.toNanos();
    if (timer != null) {
      if (timerDeadlineNanos - deadlineNanos <= 0) {
        return;
      }
      timer.cancel();
    }
    timerDeadlineNanos = deadlineNanos;
    timer = eventLoop.schedule(delay, this::handleTimer);
  }

  private synchronized void handleTimer() {
    timer = null;
    requestCompaction();
  }

  private synchronized void finishJob() {
    isRunning = false;
    if (isRequested) {
      requestCompaction();
    }
  }

  private void runNextJob() {
    states.removeExpiredHistory();
    List<StateManager.Task> tasks = Stream.of(IndexOrder.values()).map(states::beginTask).toList();
    try {
      largestPartitionBytes =
          tasks.stream()
              .flatMap(task -> task.getIndex().getPartitions().stream())
              .mapToLong(
                  partition -> partition.slices().stream().mapToLong(Slice::getByteCount).sum())
              .max()
              .orElse(0);
      // An order with a damaged file waits for its repair.
      Set<String> damagedNames = directory.getVerifier().getDamagedNames();
      List<StateManager.Task> intactTasks =
          tasks.stream()
              .filter(task ->
                  damagedNames.isEmpty() || task.getIndex().findIntervals(damagedNames).isEmpty())
              .toList();
      boolean isStoreIdle = isStoreIdle();
      if (!isStoreIdle) {
        requestCompactionAfter(IDLE_DELAY.minusNanos(eventLoop.getNanoTime() - lastWriteNanos));
      }
      StateManager.Task bestTask = null;
      CompactionJob bestJob = null;
      for (StateManager.Task task : intactTasks) {
        CompactionJob job = planJob(task, isStoreIdle);
        if (job != null && (bestJob == null || job.priority() > bestJob.priority())) {
          bestTask = task;
          bestJob = job;
        }
      }
      if (bestTask != null && bestJob != null) {
        runJob(bestTask, bestJob);
      }
      intactTasks.forEach(this::mergeHistory);
      intactTasks.forEach(task -> filterHistory(task.order));
    } finally {
      tasks.forEach(states::endTask);
    }
  }

  /** A job that the disk cannot hold must not block smaller ones, which may free the space. */
  private @Nullable CompactionJob planJob(StateManager.Task task, boolean isStoreIdle) {
    CompactionPlanner planner =
        new CompactionPlanner(
            task.getIndex(), isStoreIdle, segmentRowCount, task.retention, task.flushedTimestamp);
    CompactionJob job = planner.planJob(_ -> Long.MAX_VALUE);
    if (job == null) {
      return null;
    }
    Map<DiskAccount.Floor, Long> limitsByFloor = new EnumMap<>(DiskAccount.Floor.class);
    ToLongFunction<DiskAccount.Floor> byteLimit =
        floor ->
            Math.min(
                getInputByteLimit(),
                limitsByFloor.computeIfAbsent(
                    floor, directory.getDiskAccount()::getReservableBytes));
    if (countBytes(job) <= byteLimit.applyAsLong(getDiskFloor(job))) {
      return job;
    }
    requestCompactionAfter(ADMISSION_RETRY_DELAY);
    return planner.planJob(byteLimit);
  }

  /** Runs {@code rewrite} now if its output fits, and else looks for work again later. */
  private void runIfAdmitted(
      long inputBytes, DiskAccount.Floor floor, Consumer<SegmentWriter> rewrite) {
    try (OutputReservation output = new OutputReservation(directory, floor)) {
      if (inputBytes <= getInputByteLimit()
          && admission.test(inputBytes)
          && output.tryReserveBytes(inputBytes)) {
        rewrite.accept(output);
        return;
      }
    } catch (OutputReservation.RefusedException _) {
      refusedInputBytes = inputBytes;
      lastRefusalNanos = eventLoop.getNanoTime();
    }
    requestCompactionAfter(ADMISSION_RETRY_DELAY);
  }

  /**
   * Keeps a job whose output did not fit from repeating at once, and from blocking smaller ones.
   */
  private long getInputByteLimit() {
    return eventLoop.getNanoTime() - lastRefusalNanos < REFUSED_OUTPUT_DELAY.toNanos()
        ? refusedInputBytes / 2
        : Long.MAX_VALUE;
  }

  private void runJob(StateManager.Task task, CompactionJob job) {
    long pauseEndNanos = lastEndNanos + getPauseFactor(job) * lastDurationNanos;
    WorkAccount account = scheduler.getAccount(job.getWorkClass());
    long delayNanos = Math.max(pauseEndNanos - eventLoop.getNanoTime(), account.getDelayNanos());
    if (delayNanos > 0) {
      requestCompactionAfter(Duration.ofNanos(delayNanos));
      return;
    }
    runIfAdmitted(
        countBytes(job), getDiskFloor(job), output -> compactSlices(task, job, account, output));
  }

  private void compactSlices(
      StateManager.Task task, CompactionJob job, WorkAccount account, SegmentWriter output) {
    long startNanos = eventLoop.getNanoTime();
    Rewrite rewrite =
        new VersionRewriter(output, segmentRowCount, task.retention, task.flushedTimestamp)
            .compactSlices(
                job,
                task.getIndex(),
                task.order == IndexOrder.SPO ? termProvider : TermProvider.NONE);
    try {
      states.installCompaction(task, rewrite);
    } finally {
      rewrite.releaseFiles();
    }
    compactedRowCount.addAndGet(rewrite.inputs().stream().mapToLong(Slice::getRowCount).sum());
    lastEndNanos = eventLoop.getNanoTime();
    lastDurationNanos = lastEndNanos - startNanos;
    account.chargeNanos(lastDurationNanos);
    requestCompaction();
  }

  /** Runs one step of the {@link HistoryFilter}, if named snapshots need one. */
  private void filterHistory(IndexOrder order) {
    StateManager.Task task = states.beginTask(order);
    try {
      HistoryFilter filter = new HistoryFilter(segmentRowCount, task.getIndex(), task.retention);
      List<HistorySlice> inputs = filter.selectSlices();
      if (inputs.isEmpty()) {
        return;
      }
      WorkAccount account = scheduler.getAccount(WorkClass.COMPACTION);
      long delayNanos = account.getDelayNanos();
      if (delayNanos > 0) {
        requestCompactionAfter(Duration.ofNanos(delayNanos));
        return;
      }
      runIfAdmitted(
          countBytes(inputs),
          DiskAccount.Floor.COMPACTION,
          output -> {
            long startNanos = eventLoop.getNanoTime();
            List<HistorySlice> outputs = filter.filterSlices(inputs, output);
            try {
              states.installRetainedHistory(task, inputs, outputs);
            } finally {
              outputs.forEach(entry -> entry.slice().file().release());
            }
            account.chargeNanos(eventLoop.getNanoTime() - startNanos);
            requestCompaction();
          });
    } finally {
      states.endTask(task);
    }
  }

  private void mergeHistory(StateManager.Task task) {
    HistoryMerger merger = new HistoryMerger(segmentRowCount);
    List<HistorySlice> inputs = merger.selectSlices(task.getIndex().getHistory());
    if (inputs.isEmpty()) {
      return;
    }
    runIfAdmitted(
        countBytes(inputs),
        DiskAccount.Floor.GROWTH,
        output -> {
          List<SegmentFile> files = merger.mergeSlices(inputs, output);
          try {
            states.replaceHistory(task.order, inputs, Slice.ofAll(files, 0));
          } finally {
            files.forEach(SegmentFile::release);
          }
        });
  }

  private static DiskAccount.Floor getDiskFloor(CompactionJob job) {
    return CompactionJob.getDiskFloor(job.inputs().listSlices());
  }

  private static long countBytes(CompactionJob job) {
    return job.inputs().listSlices().stream().mapToLong(Slice::getByteCount).sum();
  }

  private static long countBytes(List<HistorySlice> slices) {
    return slices.stream().mapToLong(entry -> entry.slice().getByteCount()).sum();
  }

  private int getPauseFactor(CompactionJob job) {
    return (isStoreIdle() || job.isRequired()) ? 0 : OPTIONAL_PAUSE_FACTOR;
  }

  private boolean isStoreIdle() {
    long maxTimestamp = states.getMaxTimestamp();
    if (maxTimestamp != lastMaxTimestamp) {
      lastMaxTimestamp = maxTimestamp;
      lastWriteNanos = eventLoop.getNanoTime();
    }
    return eventLoop.getNanoTime() - lastWriteNanos >= IDLE_DELAY.toNanos();
  }
}
