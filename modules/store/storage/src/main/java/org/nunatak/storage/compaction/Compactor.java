package org.nunatak.storage.compaction;

import com.google.common.collect.Lists;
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
import org.nunatak.storage.read.SliceTerms;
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

  /** The time after which a backfill that has failed or was not permitted is tried again. */
  private static final Duration BACKFILL_RETRY_DELAY = Duration.ofSeconds(30);

  /**
   * Terms only save messages, so a backfill needs this multiple of the order's size as free space.
   */
  private static final double BACKFILL_SPACE_FACTOR = 1.5;

  private final StateManager states;
  private final SegmentDirectory directory;
  private final EventLoop eventLoop;
  private final BackgroundScheduler scheduler;
  private final int segmentRowCount;

  private volatile TermProvider termProvider = TermProvider.NONE;
  private volatile @Nullable TermBackfill backfill;
  private TermBackfill.@Nullable Fetch backfillFetch;
  private long nextBackfillNanos;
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
    nextBackfillNanos = lastEndNanos;
  }

  public void setTermProvider(TermProvider provider) {
    termProvider = provider;
  }

  /** Lets jobs add up to {@code byteLimit} of terms to each SPO partition that stores none. */
  public void setBackfillSource(TermBackfill.Source source, int byteLimit) {
    backfill = new TermBackfill(source, byteLimit);
    requestCompactionAfter(BACKFILL_RETRY_DELAY);
  }

  /** Postpones each job for whose input size, in bytes, {@code newAdmission} is false. */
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
        runJob(bestTask, bestJob, chooseTerms(bestTask.order, bestJob), _ -> {});
      } else {
        intactTasks.stream()
            .filter(task -> task.order == IndexOrder.SPO)
            .forEach(this::runBackfill);
      }
      intactTasks.forEach(this::mergeHistory);
      intactTasks.forEach(task -> filterHistory(task.order));
    } finally {
      tasks.forEach(states::endTask);
    }
  }

  private TermProvider chooseTerms(IndexOrder order, CompactionJob job) {
    TermBackfill current = backfill;
    return order != IndexOrder.SPO
            || (current != null && current.isEnabled() && current.precedesBackfill(job))
        ? TermProvider.NONE
        : SliceTerms.of(job.inputs().listSlices(), termProvider);
  }

  /** Starts to fetch the terms of one partition, or rewrites it once they have arrived. */
  private void runBackfill(StateManager.Task task) {
    TermBackfill current = backfill;
    TermBackfill.Fetch fetch = backfillFetch;
    if (current == null || (fetch != null && !fetch.terms().isDone())) {
      return;
    }
    if (fetch == null) {
      startBackfill(task, current);
      return;
    }
    CompactionJob job = fetch.createJob(task.getIndex());
    if (fetch.terms().isCompletedExceptionally()) {
      nextBackfillNanos = eventLoop.getNanoTime() + BACKFILL_RETRY_DELAY.toNanos();
    } else if (fetch.terms().join().getByteCount() == 0) {
      current.markComplete(Lists.transform(fetch.slices(), Slice::file));
    } else if (job != null) {
      TermProvider terms = SliceTerms.of(job.inputs().listSlices(), fetch.createProvider());
      runJob(
          task,
          job,
          terms,
          rewrite -> {
            current.markComplete(rewrite.currentFiles());
            backfillFetch = null;
          });
      return;
    }
    backfillFetch = null;
    requestCompaction();
  }

  private void startBackfill(StateManager.Task task, TermBackfill current) {
    List<Slice> slices = current.findIncompleteSlices(task.getIndex());
    if (slices.isEmpty()) {
      return;
    }
    WorkAccount account = scheduler.getAccount(WorkClass.OPTIONAL_COMPACTION);
    long startNanos = eventLoop.getNanoTime();
    long delayNanos = Math.max(nextBackfillNanos - startNanos, account.getDelayNanos());
    if (delayNanos > 0) {
      requestCompactionAfter(Duration.ofNanos(delayNanos));
    } else if (!current.isEnabled() || !hasSpaceForBackfill(task)) {
      requestCompactionAfter(BACKFILL_RETRY_DELAY);
    } else {
      TermBackfill.Fetch fetch = current.startFetch(slices);
      backfillFetch = fetch;
      account.chargeNanos(eventLoop.getNanoTime() - startNanos);
      fetch.terms().whenComplete((_, _) -> requestCompactionAfter(Duration.ZERO));
    }
  }

  private boolean hasSpaceForBackfill(StateManager.Task task) {
    DiskAccount disk = directory.getDiskAccount();
    long orderBytes = task.getIndex().listSlices().stream().mapToLong(Slice::getByteCount).sum();
    return (double) disk.getAvailableBytes() / disk.getUserCount()
        >= BACKFILL_SPACE_FACTOR * (double) orderBytes;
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

  /**
   * Runs {@code job} unless it must be postponed. {@code listener} receives its installed output.
   */
  private void runJob(
      StateManager.Task task, CompactionJob job, TermProvider terms, Consumer<Rewrite> listener) {
    long pauseEndNanos = lastEndNanos + getPauseFactor(job) * lastDurationNanos;
    WorkAccount account = scheduler.getAccount(job.getWorkClass());
    long delayNanos = Math.max(pauseEndNanos - eventLoop.getNanoTime(), account.getDelayNanos());
    if (delayNanos > 0) {
      requestCompactionAfter(Duration.ofNanos(delayNanos));
      return;
    }
    runIfAdmitted(
        countBytes(job),
        getDiskFloor(job),
        output -> listener.accept(compactSlices(task, job, terms, account, output)));
  }

  private Rewrite compactSlices(
      StateManager.Task task,
      CompactionJob job,
      TermProvider terms,
      WorkAccount account,
      SegmentWriter output) {
    long startNanos = eventLoop.getNanoTime();
    Rewrite rewrite =
        new VersionRewriter(output, segmentRowCount, task.retention, task.flushedTimestamp)
            .compactSlices(job, task.getIndex(), terms);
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
    return rewrite;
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
