package org.nunatak.rpc;

import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.SerialEventLoop;

/** An event loop whose turns run on a network thread, between that thread's socket reads. */
final class NetworkEventLoop extends SerialEventLoop {
  /** Wakeups this close to the required time are kept, because the selector counts milliseconds. */
  private static final long WAKEUP_TOLERANCE_NANOS = 100_000;

  private final ScheduledExecutorService networkThread;
  private @Nullable Future<?> wakeup;
  private long wakeupNanos;

  NetworkEventLoop(ScheduledExecutorService networkThread, Consumer<Throwable> failureHandler) {
    super(failureHandler);
    this.networkThread = networkThread;
  }

  @Override
  protected void requestTurn() {
    try {
      networkThread.execute(this::runTurnAndPlanNext);
    } catch (RejectedExecutionException transportClosed) {
      // As on any stopped loop, the tasks are discarded.
    }
  }

  private void runTurnAndPlanNext() {
    long delayNanos = runTurn();
    if (delayNanos == Long.MAX_VALUE) {
      return;
    }
    long timeNanos = System.nanoTime() + delayNanos;
    if (wakeup != null) {
      if (wakeupNanos - timeNanos < WAKEUP_TOLERANCE_NANOS) {
        return;
      }
      wakeup.cancel(false);
    }
    wakeupNanos = timeNanos;
    // A scheduled task, even with no delay, lets the thread read its sockets first.
    wakeup =
        networkThread.schedule(
            () -> {
              wakeup = null;
              runTurnAndPlanNext();
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
  }
}
