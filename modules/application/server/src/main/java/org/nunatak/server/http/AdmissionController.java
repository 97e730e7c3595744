package org.nunatak.server.http;

import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.admission.FairSlots;
import org.nunatak.runtime.admission.UserUsage;
import org.nunatak.runtime.memory.Priority;
import org.nunatak.runtime.memory.RequestAccount;

/**
 * Decides whether and when the handler of a request starts. Thread-safe, and never blocks.
 *
 * <p>Handlers start in the order of their arrival, except for a user who has far more requests in
 * progress than another. That user's handlers pass through a {@link HandlerWindow}, so that the
 * backlog waits there, and not in the queues that all users share. See journal/fair-shares.md.
 */
final class AdmissionController {
  /** Users are compared by their most concurrent requests in the last interval. */
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A user who has this multiple of another's requests gets a window. */
  private static final int FLOOD_FACTOR = 4;

  /** The thread of a handler, the objects of its request, and a short response. */
  private static final int REQUEST_BYTES = 24 << 10;

  /** A URL is held as text, as bytes and as parameters. */
  private static final int HELD_BYTES_PER_URL_BYTE = 4;

  private final class ActiveUser {
    final HandlerWindow window =
        new HandlerWindow(
            handlerStarter, timer, nanoClock, new StartRateLimiter(coreCount, cpuClock));

    /** Lost updates are harmless. */
    volatile int peakRequestCount;
  }

  private final FairSlots requestSlots;
  private final int coreCount;
  private final int minWindowSize;
  private final Executor handlerStarter;
  private final Executor timer;
  private final LongSupplier nanoClock;
  private final LongSupplier cpuClock;
  private final Map<UserUsage, ActiveUser> activeUsers = new ConcurrentHashMap<>();
  private final AtomicLong intervalStartNanos;

  /** The lowest peak of the last interval, if that had several users. */
  private volatile int lowestPeakCount = Integer.MAX_VALUE;

  /**
   * Creates a controller.
   *
   * @param timer runs a task after {@link HandlerWindow#TIMER_INTERVAL}
   * @param cpuClock gives the CPU time of the process in nanoseconds
   */
  AdmissionController(
      int requestCountLimit,
      int coreCount,
      Executor handlerStarter,
      Executor timer,
      LongSupplier nanoClock,
      LongSupplier cpuClock) {
    this.coreCount = coreCount;
    this.cpuClock = cpuClock;
    this.handlerStarter = handlerStarter;
    this.timer = timer;
    this.nanoClock = nanoClock;
    requestSlots = FairSlots.createForRequests(requestCountLimit);
    minWindowSize = 2 * coreCount;
    intervalStartNanos = new AtomicLong(nanoClock.getAsLong());
  }

  int getActiveRequestCount() {
    return requestSlots.getUsedCount();
  }

  /**
   * Takes the slot and the fixed memory of a request, or throws {@code UNAVAILABLE}. The caller
   * later calls {@link #finishRequest}.
   */
  void admitRequest(RequestAccount account, int urlLength) {
    long byteCount = REQUEST_BYTES + (long) HELD_BYTES_PER_URL_BYTE * urlLength;
    if (!account.tryReserveBytes(byteCount, Priority.REQUIRED)) {
      throw new StoreException(StoreException.Code.UNAVAILABLE, account.recordRefusal(byteCount));
    }
    requestSlots.acquireSlot(account.getUser());
  }

  /** Returns whether {@code user} has more requests in progress than a window would run. */
  boolean hasManyRequests(UserUsage user) {
    return user.getRequestCount() > minWindowSize;
  }

  void finishRequest(RequestAccount account) {
    requestSlots.releaseSlot(account.getUser());
  }

  /**
   * Starts {@code handler}, or else passes {@code refuser} the reason why it has waited too long.
   */
  void scheduleHandler(UserUsage user, Runnable handler, Consumer<String> refuser) {
    finishIntervalIfDue();
    ActiveUser active = activeUsers.computeIfAbsent(user, _ -> new ActiveUser());
    int requestCount = user.getRequestCount();
    if (requestCount > active.peakRequestCount) {
      active.peakRequestCount = requestCount;
    }
    int otherCount = lowestPeakCount;
    if (active.window.hasBacklog()
        || (requestCount > minWindowSize && requestCount > (long) FLOOD_FACTOR * otherCount)) {
      active.window.addHandler(handler, refuser, Math.max(minWindowSize, otherCount));
    } else {
      handlerStarter.execute(handler);
    }
  }

  private void finishIntervalIfDue() {
    long startNanos = intervalStartNanos.get();
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - startNanos < INTERVAL_NANOS
        || !intervalStartNanos.compareAndSet(startNanos, nowNanos)) {
      return;
    }
    activeUsers.values().removeIf(user -> user.peakRequestCount == 0);
    IntSummaryStatistics peaks = new IntSummaryStatistics();
    for (ActiveUser user : activeUsers.values()) {
      peaks.accept(Math.max(1, user.peakRequestCount));
      user.peakRequestCount = 0;
    }
    lowestPeakCount = peaks.getCount() > 1 ? peaks.getMin() : Integer.MAX_VALUE;
  }
}
