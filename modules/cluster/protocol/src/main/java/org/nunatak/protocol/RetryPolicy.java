package org.nunatak.protocol;

import java.time.Duration;

/**
 * How one kind of idempotent request is repeated; see {@link Backoff}.
 *
 * @param outageTimeout the time from the first failure after which no attempt follows
 */
public record RetryPolicy(Duration firstDelay, Duration maximumDelay, Duration outageTimeout) {
  /** For a request that a client waits for. The timeout exceeds the duration of an election. */
  public static final RetryPolicy INTERACTIVE =
      new RetryPolicy(Duration.ofMillis(10), Duration.ofMillis(80), Duration.ofSeconds(3));

  /** For a step of a long operation, whose failure would discard much work. */
  public static final RetryPolicy BULK =
      new RetryPolicy(Duration.ofMillis(100), Duration.ofMillis(400), Duration.ofMinutes(1));

  public RetryPolicy withOutageTimeout(Duration newOutageTimeout) {
    return new RetryPolicy(firstDelay, maximumDelay, newOutageTimeout);
  }
}
