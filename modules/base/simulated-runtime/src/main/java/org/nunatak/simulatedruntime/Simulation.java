package org.nunatak.simulatedruntime;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.CommitTimer;

/**
 * A single-threaded world of nodes with virtual time. Equal seeds and calls give equal runs.
 *
 * <p>Tasks run only inside {@link #runFor}, {@link #runUntil} and {@link #await}. Those throw an
 * {@link AssertionError} that names the seed if a node halts without a halt handler.
 */
public final class Simulation {
  private static final class Event implements Cancellable {
    final long timeNanos;
    final long sequence;
    @Nullable Runnable task;

    Event(long timeNanos, long sequence, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private static final int PORT = 1;
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);

  private final long seed;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>((left, right) ->
          left.timeNanos != right.timeNanos
              ? Long.compare(left.timeNanos, right.timeNanos)
              : Long.compare(left.sequence, right.sequence));
  private CommitTimer commitTimer = CommitTimer.NONE;
  private long nowNanos;
  private long scheduledEventCount;
  private long traceHash;
  private @Nullable AssertionError failure;

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this);
  }

  /** Adds a running node with an empty disk. It receives messages for any port of {@code host}. */
  public SimulatedNode addNode(String host) {
    SimulatedNode node = new SimulatedNode(this, host, PORT);
    network.addNode(node);
    return node;
  }

  /** Sets the receiver of the commit phases of all nodes. */
  public void setCommitTimer(CommitTimer timer) {
    commitTimer = timer;
  }

  void recordCommitPhase(CommitTimer.Phase phase, long durationNanos) {
    commitTimer.recordPhase(phase, durationNanos);
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the virtual time since the start, which no clock fault affects. */
  public long getNanoTime() {
    return nowNanos;
  }

  /** Returns a hash of all events and messages so far, for checking determinism. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Runs {@code task} after {@code delay}, outside of any node. */
  public Cancellable schedule(Duration delay, Runnable task) {
    return scheduleAt(nowNanos + delay.toNanos(), task);
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds, and fails if it does not within {@code timeout}. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("condition not met within %s %s".formatted(timeout, this));
    }
  }

  /** Runs until {@code condition}, tested after each event, holds or {@code timeout} passes. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (true) {
      if (failure != null) {
        throw failure;
      }
      if (condition.getAsBoolean()) {
        return true;
      }
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      events.remove();
      nowNanos = event.timeNanos;
      if (event.task != null) {
        recordTrace(event.sequence ^ nowNanos);
        event.task.run();
      }
    }
  }

  /** Runs until {@code future} is done, for at most a virtual minute, and joins it. */
  public <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone, DEFAULT_TIMEOUT);
    return future.join();
  }

  @Override
  public String toString() {
    return "(seed %d, virtual time %s)".formatted(seed, Duration.ofNanos(nowNanos));
  }

  Cancellable scheduleAt(long timeNanos, Runnable task) {
    Event event = new Event(Math.max(timeNanos, nowNanos), scheduledEventCount++, task);
    events.add(event);
    return event;
  }

  void recordTrace(long value) {
    traceHash = (Long.rotateLeft(traceHash, 23) ^ value) * 0x9E3779B97F4A7C15L;
  }

  void reportHalt(String host, Throwable cause) {
    if (failure == null) {
      failure = new AssertionError("node %s halted %s".formatted(host, this), cause);
    }
  }
}
