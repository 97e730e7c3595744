package org.nunatak.rpc;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes the network threads of a busy lane poll at intervals, instead of waking for each packet. A
 * wakeup costs more than a short read, and leaves the processor's caches cold for the next thread.
 * The interval is a fraction of the mean latency of calls, so it adds little to that on any
 * network. Thread-safe. See journal/transport.md.
 */
final class PollPacer {
  private static final long MAX_INTERVAL_NANOS = 1_000_000;
  private static final int INTERVALS_PER_LATENCY = 8;

  /** With as many requests as responses, an interval then has about one packet or more. */
  private static final int MIN_CONCURRENT_CALLS_PER_THREAD = 4;

  private static final long MEASUREMENT_NANOS = 50_000_000;

  private final int threadCount;
  private final LongAdder callCount = new LongAdder();
  private final LongAdder latencySumNanos = new LongAdder();
  private volatile long measurementStartNanos = System.nanoTime();

  /** 0 while the lane is not busy. */
  private volatile long intervalNanos;

  PollPacer(int threadCount) {
    this.threadCount = threadCount;
  }

  void recordCall(long latencyNanos) {
    callCount.increment();
    latencySumNanos.add(Math.min(latencyNanos, INTERVALS_PER_LATENCY * MAX_INTERVAL_NANOS));
  }

  /** Returns whether a task for a network thread runs soon without a wakeup. */
  boolean isPacing() {
    return intervalNanos > 0;
  }

  /** Returns the strategy of one network thread. */
  SelectStrategy createStrategy() {
    return new SelectStrategy() {
      private long lastPollNanos = System.nanoTime();

      @Override
      public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
        if (hasTasks) {
          return selectNow.get();
        }
        long nowNanos = System.nanoTime();
        long interval = getIntervalNanos(nowNanos);
        if (interval == 0) {
          return SELECT;
        }
        LockSupport.parkNanos(lastPollNanos + interval - nowNanos);
        lastPollNanos = System.nanoTime();
        return selectNow.get();
      }
    };
  }

  long getIntervalNanos(long nowNanos) {
    if (nowNanos - measurementStartNanos >= MEASUREMENT_NANOS) {
      updateInterval(nowNanos);
    }
    return intervalNanos;
  }

  private synchronized void updateInterval(long nowNanos) {
    long elapsedNanos = nowNanos - measurementStartNanos;
    if (elapsedNanos < MEASUREMENT_NANOS) {
      return;
    }
    measurementStartNanos = nowNanos;
    long count = Math.max(1, callCount.sumThenReset());
    long sumNanos = latencySumNanos.sumThenReset();
    boolean isBusy = sumNanos / elapsedNanos >= (long) MIN_CONCURRENT_CALLS_PER_THREAD * threadCount;
    intervalNanos = isBusy ? Math.min(MAX_INTERVAL_NANOS, sumNanos / count / INTERVALS_PER_LATENCY) : 0;
  }
}
