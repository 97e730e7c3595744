package org.nunatak.sequencer.delivery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.nunatak.runtime.EventLoop;

/** Requests that wait until the log has advanced. Thread-safe. */
public final class HeldRequests {
  /** A held request is answered within twice this time, so that its sender can detect a failure. */
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(35);

  private record Request(
      BooleanSupplier canAdvance, long startNanos, Runnable onAdvance, Runnable onIdle) {}

  private final EventLoop loop;

  private final List<Request> requests = new ArrayList<>();
  private boolean isTimerScheduled;

  public HeldRequests(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code onAdvance} once {@code canAdvance} holds, or else {@code onIdle}. */
  public synchronized void addRequest(
      BooleanSupplier canAdvance, Runnable onAdvance, Runnable onIdle) {
    Request request = new Request(canAdvance, loop.getNanoTime(), onAdvance, onIdle);
    if (!tryAnswer(request)) {
      requests.add(request);
      scheduleIdleAnswers();
    }
  }

  /** Answers the requests that the log has passed. */
  public synchronized void answerRequests() {
    requests.removeIf(this::tryAnswer);
  }

  private boolean tryAnswer(Request request) {
    boolean hasAdvanced = request.canAdvance().getAsBoolean();
    if (hasAdvanced) {
      request.onAdvance().run();
    }
    return hasAdvanced;
  }

  private void scheduleIdleAnswers() {
    if (!isTimerScheduled && !requests.isEmpty()) {
      isTimerScheduled = true;
      loop.schedule(IDLE_INTERVAL, this::answerIdleRequests);
    }
  }

  private synchronized void answerIdleRequests() {
    isTimerScheduled = false;
    long nowNanos = loop.getNanoTime();
    requests.removeIf(request -> {
      boolean isIdle = nowNanos - request.startNanos() >= IDLE_INTERVAL.toNanos();
      if (isIdle) {
        request.onIdle().run();
      }
      return isIdle;
    });
    scheduleIdleAnswers();
  }
}
