package org.nunatak.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** An event loop on its own thread. */
final class ThreadEventLoop extends SerialEventLoop {
  private final Thread thread;

  ThreadEventLoop(String name, Consumer<Throwable> failureHandler) {
    super(failureHandler);
    thread = Thread.ofPlatform().name(name).daemon().start(this::runLoop);
  }

  @Override
  protected void requestTurn() {
    LockSupport.unpark(thread);
  }

  void awaitTermination(Duration timeout) {
    if (!Thread.currentThread().equals(thread)) {
      Uninterruptibles.joinUninterruptibly(thread, timeout);
    }
  }

  private void runLoop() {
    while (true) {
      long idleNanos = runTurn();
      if (isStopped()) {
        return;
      }
      LockSupport.parkNanos(this, idleNanos);
    }
  }
}
