package org.nunatak.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/** A serial executor with a clock. Tasks run one at a time, in submission order. Thread-safe. */
public interface EventLoop extends Executor {
  /** Runs {@code task} on this loop after {@code delay}, unless it is cancelled first. */
  Cancellable schedule(Duration delay, Runnable task);

  /** Returns monotonic time. No safety property may depend on it. */
  long getNanoTime();
}
