package org.nunatak.server.http;

import java.time.Duration;

/**
 * How long a connection may wait for its client.
 *
 * @param idleTimeout the time for the headers, and any small body, of the next request
 * @param stallTimeout the time without progress in a large body or in a response
 */
public record ConnectionTimeouts(Duration idleTimeout, Duration stallTimeout) {
  /** Replaces longer timeouts while requests are refused for lack of memory. */
  private static final Duration EXHAUSTED_TIMEOUT = Duration.ofSeconds(10);

  /** What a connection waits for. */
  enum Wait {
    /** A handler is running, or is slower than its client. */
    NONE,
    REQUEST,
    LARGE_BODY,
    RESPONSE_READ
  }

  /** Returns the interval of checks, by up to twice which a timeout fires late. */
  Duration getCheckInterval() {
    long shortestNanos = Math.min(idleTimeout.toNanos(), stallTimeout.toNanos());
    return Duration.ofNanos(Math.min(shortestNanos, EXHAUSTED_TIMEOUT.toNanos()) / 4);
  }

  boolean hasExpired(Wait wait, Duration elapsed, boolean isPoolExhausted) {
    Duration timeout = wait == Wait.REQUEST ? idleTimeout : stallTimeout;
    return wait != Wait.NONE
        && (elapsed.compareTo(timeout) >= 0
            || (isPoolExhausted && elapsed.compareTo(EXHAUSTED_TIMEOUT) >= 0));
  }
}
