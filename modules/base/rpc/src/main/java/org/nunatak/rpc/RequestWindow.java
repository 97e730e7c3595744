package org.nunatak.rpc;

import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;

/**
 * Combines calls to a busy peer into fewer packets, which cost far more than the frames in them.
 * While the window of unanswered packets is full, calls wait for the next response and then leave
 * together. An idle connection delays nothing. Thread-safe. See journal/transport.md.
 */
final class RequestWindow {
  private static final int PACKET_LIMIT = 2;

  /** How long calls wait if the unanswered ones are slow for reasons of their own. */
  private static final Duration MAX_DELAY = Duration.ofMillis(4);

  private final Runnable flush;
  private final BiConsumer<Runnable, Duration> timer;

  // Guarded by this.
  private int unansweredPacketCount;
  private int unansweredCallCount;
  private int heldCallCount;
  private boolean isTimerPending;
  private boolean hasProgressed;

  /** {@code flush} writes the queued frames, and {@code timer} runs a task after a delay. */
  RequestWindow(Runnable flush, BiConsumer<Runnable, Duration> timer) {
    this.flush = flush;
    this.timer = timer;
  }

  /** Writes a call that has been queued, now or soon. */
  void addCall() {
    boolean isOpen;
    boolean needsTimer = false;
    synchronized (this) {
      heldCallCount++;
      isOpen = tryRelease();
      if (!isOpen && !isTimerPending) {
        isTimerPending = true;
        hasProgressed = false;
        needsTimer = true;
      }
    }
    if (isOpen) {
      flush.run();
    } else if (needsTimer) {
      scheduleTimeout();
    }
  }

  /** Records one read from the socket, which held {@code responseCount} responses. */
  void handleResponses(int responseCount) {
    boolean isReleased;
    synchronized (this) {
      unansweredCallCount = Math.max(0, unansweredCallCount - responseCount);
      unansweredPacketCount = Math.clamp(unansweredPacketCount - 1, 0, unansweredCallCount);
      hasProgressed = true;
      isReleased = tryRelease();
    }
    if (isReleased) {
      flush.run();
    }
  }

  private void scheduleTimeout() {
    try {
      timer.accept(this::handleTimeout, MAX_DELAY);
    } catch (RejectedExecutionException transportClosed) {
      flush.run();
    }
  }

  private void handleTimeout() {
    boolean isReleased;
    boolean needsTimer;
    synchronized (this) {
      if (!hasProgressed) {
        unansweredPacketCount = 0;
        unansweredCallCount = 0;
      }
      hasProgressed = false;
      isReleased = tryRelease();
      needsTimer = heldCallCount > 0;
      isTimerPending = needsTimer;
    }
    if (isReleased) {
      flush.run();
    }
    if (needsTimer) {
      scheduleTimeout();
    }
  }

  private boolean tryRelease() {
    if (heldCallCount == 0 || unansweredPacketCount >= PACKET_LIMIT) {
      return false;
    }
    unansweredPacketCount++;
    unansweredCallCount += heldCallCount;
    heldCallCount = 0;
    return true;
  }
}
