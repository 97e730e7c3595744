package org.nunatak.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.VerifiableFiles;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;

/**
 * Finds damage in files that nothing reads. Each pass verifies all files once, spread evenly over
 * the interval, in random order so that restarts starve no file. Thread-safe.
 */
final class Scrubber {

  private static final Duration SIZE_CHECK_INTERVAL = Duration.ofSeconds(5);

  /** The files of one pass that are still to be verified. */
  private record Pass(Duration interval, long byteCount, List<VerifiableFiles.Task> tasks) {}

  private final Environment environment;
  private final EventLoop loop;
  private final WorkAccount account;
  private final List<VerifiableFiles> fileSets;
  private final AtomicLong verifiedByteCount = new AtomicLong();
  private final AtomicLong completedPassCount = new AtomicLong();

  /** Confined to the loop. */
  private Pass currentPass = new Pass(Duration.ZERO, 0, List.of());

  Scrubber(Environment environment, EventLoop loop, List<VerifiableFiles> fileSets) {
    this.environment = environment;
    this.loop = loop;
    account = environment.getBackgroundScheduler().getAccount(WorkClass.SCRUB);
    this.fileSets = new CopyOnWriteArrayList<>(fileSets);
    setInterval(Replica.DEFAULT_SCRUB_INTERVAL);
    loop.schedule(SIZE_CHECK_INTERVAL, this::checkFileSizes);
  }

  /** Starts a new pass, and lets each pass take {@code interval}. */
  void setInterval(Duration interval) {
    loop.execute(() -> startPass(interval));
  }

  /** Includes {@code files} from the next pass on. */
  void addFiles(VerifiableFiles files) {
    fileSets.add(files);
  }

  long getVerifiedByteCount() {
    return verifiedByteCount.get();
  }

  long getCompletedPassCount() {
    return completedPassCount.get();
  }

  private void startPass(Duration interval) {
    List<VerifiableFiles.Task> tasks = new ArrayList<>();
    fileSets.forEach(files -> tasks.addAll(files.listVerificationTasks()));
    Collections.shuffle(tasks, environment.getRandom());
    currentPass =
        new Pass(interval, tasks.stream().mapToLong(VerifiableFiles.Task::byteCount).sum(), tasks);
    scheduleTask(currentPass);
  }

  private void scheduleTask(Pass pass) {
    double fraction =
        pass.tasks().isEmpty()
            ? 1
            : (double) pass.tasks().getLast().byteCount() / (double) pass.byteCount();
    loop.schedule(
        Duration.ofNanos(
            Math.max(
                (long) (fraction * (double) pass.interval().toNanos()), account.getDelayNanos())),
        () -> runTask(pass));
  }

  @SuppressWarnings("ReferenceEquality") // A replaced pass may equal the current one.
  private void runTask(Pass pass) {
    runInBackground(
        () -> {
          if (!pass.tasks().isEmpty()) {
            VerifiableFiles.Task task = pass.tasks().removeLast();
            long startNanos = loop.getNanoTime();
            task.verification().run();
            account.chargeNanos(loop.getNanoTime() - startNanos);
            verifiedByteCount.addAndGet(task.byteCount());
          }
        },
        () -> {
          if (pass != currentPass) {
            return;
          }
          if (pass.tasks().isEmpty()) {
            completedPassCount.incrementAndGet();
            startPass(pass.interval());
          } else {
            scheduleTask(pass);
          }
        });
  }

  /** A read of a truncated mapping fails with an error that does not name the file. */
  private void checkFileSizes() {
    runInBackground(
        () -> fileSets.forEach(VerifiableFiles::checkFileSizes),
        () -> loop.schedule(SIZE_CHECK_INTERVAL, this::checkFileSizes));
  }

  private void runInBackground(Runnable work, Runnable continuation) {
    environment
        .getBackgroundExecutor()
        .execute(() -> {
          work.run();
          loop.execute(continuation);
        });
  }
}
