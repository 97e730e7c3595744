package org.nunatak.server.http;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs only a few of one user's handlers at a time, oldest first. A handler leaves the window when
 * it returns or when its lease ends, so a long or blocked one holds up no other. A long backlog
 * also passes a {@link StartRateLimiter}. Thread-safe.
 */
final class HandlerWindow {
  static final Duration LEASE_DURATION = Duration.ofMillis(50);

  static final Duration TIMER_INTERVAL = Duration.ofMillis(2);

  /** A shorter backlog is taken for a burst, which a rate limit would only prolong. */
  private static final int MIN_RATE_LIMITED_BACKLOG = 64;

  /** Leaves time to answer with 503 within a second. */
  static final Duration QUEUE_TIMEOUT = Duration.ofMillis(800);

  private record Waiter(Runnable handler, Consumer<String> refuser, long arrivalNanos) {}

  private static final class Lease {
    final long startNanos;

    Lease(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final Executor handlerStarter;
  private final Executor timer;
  private final LongSupplier nanoClock;
  private final StartRateLimiter rateLimiter;

  /** Changed only under the lock. */
  private final Queue<Waiter> waiters = new LinkedBlockingQueue<>();

  private final SequencedSet<Lease> leases = new LinkedHashSet<>();
  private int windowSize;
  private boolean isTimerPending;

  HandlerWindow(
      Executor handlerStarter,
      Executor timer,
      LongSupplier nanoClock,
      StartRateLimiter rateLimiter) {
    this.rateLimiter = rateLimiter;
    this.handlerStarter = handlerStarter;
    this.timer = timer;
    this.nanoClock = nanoClock;
  }

  boolean hasBacklog() {
    return !waiters.isEmpty();
  }

  synchronized void addHandler(Runnable handler, Consumer<String> refuser, int newWindowSize) {
    windowSize = newWindowSize;
    waiters.add(new Waiter(handler, refuser, nanoClock.getAsLong()));
    startWaiters();
  }

  private void startWaiters() {
    long nowNanos = nanoClock.getAsLong();
    while (!leases.isEmpty()
        && nowNanos - leases.getFirst().startNanos >= LEASE_DURATION.toNanos()) {
      leases.removeFirst();
    }
    while (hasBacklog() && nowNanos - waiters.element().arrivalNanos >= QUEUE_TIMEOUT.toNanos()) {
      Waiter waiter = waiters.remove();
      handlerStarter.execute(() ->
          waiter.refuser.accept(
              "the request waited for its limit of %d ms behind other requests of its user"
                  .formatted(QUEUE_TIMEOUT.toMillis())));
    }
    while (hasBacklog()
        && leases.size() < windowSize
        && (waiters.size() < MIN_RATE_LIMITED_BACKLOG || rateLimiter.tryStartHandler(nowNanos))) {
      Waiter waiter = waiters.remove();
      Lease lease = new Lease(nowNanos);
      leases.add(lease);
      handlerStarter.execute(() -> runHandler(waiter.handler, lease));
    }
    if (hasBacklog() && !isTimerPending) {
      isTimerPending = true;
      timer.execute(this::handleTimer);
    }
  }

  private void runHandler(Runnable handler, Lease lease) {
    try {
      handler.run();
    } finally {
      endLease(lease);
    }
  }

  private synchronized void endLease(Lease lease) {
    leases.remove(lease);
    startWaiters();
  }

  private synchronized void handleTimer() {
    isTimerPending = false;
    startWaiters();
  }
}
