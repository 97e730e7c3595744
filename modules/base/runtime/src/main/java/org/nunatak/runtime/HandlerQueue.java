package org.nunatak.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs each handler on a new thread, oldest first, and keeps the backlog out of the thread
 * scheduler. Thread-safe.
 *
 * <p>A carrier of virtual threads stays with one of the JDK's queues until that is empty. A backlog
 * there would starve the threads that resume from another queue. See journal/query-cpu-time.md.
 */
public final class HandlerQueue {
  /** Bounds the threads that have been started and have not yet run. */
  static final int STARTING_THREAD_LIMIT = 2;

  private final Executor threadStarter;
  private final Queue<Runnable> handlers = new ConcurrentLinkedQueue<>();
  private final AtomicInteger handlerCount = new AtomicInteger();

  public HandlerQueue(Executor threadStarter) {
    this.threadStarter = threadStarter;
  }

  public void addHandler(Runnable handler) {
    handlers.add(handler);
    if (handlerCount.getAndIncrement() < STARTING_THREAD_LIMIT) {
      threadStarter.execute(this::runOldestHandler);
    }
  }

  /** Starts the next thread first, since the handler may block. */
  private void runOldestHandler() {
    Runnable handler = handlers.remove();
    if (handlerCount.getAndDecrement() > STARTING_THREAD_LIMIT) {
      threadStarter.execute(this::runOldestHandler);
    }
    handler.run();
  }
}
