package org.nunatak.protocol;

import java.time.Duration;
import java.util.function.LongSupplier;

/** What one node has observed of one peer. Thread-safe. */
public final class PeerState {

  private static final long FAILURE_MEMORY_NANOS = Duration.ofMillis(500).toNanos();
  private static final int READ_AVERAGE_LENGTH = 4;

  /** The read latency of a peer that is not used fades at this rate, so that it is tried again. */
  private static final long READ_LATENCY_HALF_LIFE_NANOS = Duration.ofMillis(500).toNanos();

  private final LongSupplier nanoClock;

  private int pendingRequestCount;
  private long readLatencyNanos;
  private long readLatencyTimeNanos;
  private long lastAnswerNanos;
  private long failureExpiryNanos;
  private long latenessExpiryNanos;
  private boolean isPingUnanswered;
  private long firstPingNanos;
  private long lastPingNanos;
  private long startNanos;

  private volatile boolean isConnected;

  PeerState(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    long nowNanos = nanoClock.getAsLong();
    readLatencyTimeNanos = nowNanos;
    lastAnswerNanos = nowNanos;
    failureExpiryNanos = nowNanos;
    latenessExpiryNanos = nowNanos;
    lastPingNanos = nowNanos;
    startNanos = nowNanos - Long.MAX_VALUE / 2;
  }

  /** Must be followed by {@link #recordResponse} or {@link #recordFailure}. */
  public synchronized void recordRequest() {
    pendingRequestCount++;
  }

  public synchronized void recordResponse() {
    pendingRequestCount--;
    recordAnswer();
  }

  public synchronized void recordFailure(boolean isCausedByPeer) {
    pendingRequestCount--;
    if (isCausedByPeer) {
      failureExpiryNanos = nanoClock.getAsLong() + FAILURE_MEMORY_NANOS;
    }
  }

  /** Records that a reply to a one-way request has not arrived within the hedge delay. */
  public synchronized void recordLateReply() {
    latenessExpiryNanos = nanoClock.getAsLong() + FAILURE_MEMORY_NANOS;
  }

  synchronized boolean hasRecentLateReply(long nowNanos) {
    return nowNanos - latenessExpiryNanos < 0;
  }

  public synchronized boolean hasAnsweredSince(long timeNanos) {
    return lastAnswerNanos - timeNanos > 0;
  }

  /** Returns the age of the first ping since the peer's last answer of any kind, or 0. */
  public synchronized long getSilenceNanos() {
    return isPingUnanswered ? nanoClock.getAsLong() - firstPingNanos : 0;
  }

  synchronized void recordPing() {
    lastPingNanos = nanoClock.getAsLong();
    if (!isPingUnanswered) {
      isPingUnanswered = true;
      firstPingNanos = lastPingNanos;
    }
  }

  synchronized boolean isPingDue(Duration interval) {
    return nanoClock.getAsLong() - lastPingNanos >= interval.toNanos();
  }

  synchronized void recordUptime(long uptimeNanos) {
    startNanos = nanoClock.getAsLong() - uptimeNanos;
  }

  /** Returns the age of the peer's process, which is over a century until it has reported one. */
  public synchronized Duration getUptime() {
    return Duration.ofNanos(nanoClock.getAsLong() - startNanos);
  }

  synchronized void recordReadLatency(long latencyNanos) {
    long nowNanos = nanoClock.getAsLong();
    // An average that has faded further than the new sample would hide a peer that is still slow.
    long averageNanos =
        Math.min(readLatencyNanos, Math.max(latencyNanos, getReadLatencyNanos(nowNanos)));
    readLatencyNanos = averageNanos + (latencyNanos - averageNanos) / READ_AVERAGE_LENGTH;
    readLatencyTimeNanos = nowNanos;
  }

  synchronized long getReadLatencyNanos(long nowNanos) {
    return readLatencyNanos
        >> Math.clamp(
            (nowNanos - readLatencyTimeNanos) / READ_LATENCY_HALF_LIFE_NANOS, 0, Long.SIZE - 1);
  }

  synchronized int getPendingRequestCount() {
    return pendingRequestCount;
  }

  synchronized boolean hasRecentFailure(long nowNanos) {
    return nowNanos - failureExpiryNanos < 0;
  }

  /** Returns whether the connections have worked since the peer joined or was last suspected. */
  boolean isConnected() {
    return isConnected;
  }

  void setConnected(boolean isConnected) {
    this.isConnected = isConnected;
  }

  synchronized void recordAnswer() {
    lastAnswerNanos = nanoClock.getAsLong();
    isPingUnanswered = false;
  }
}
