package org.nunatak.simulatedruntime;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A uniform distribution of delays. */
public record Latency(Duration minimum, Duration maximum) {
  public static Latency ofMicros(long minimum, long maximum) {
    return new Latency(Duration.ofNanos(minimum * 1000), Duration.ofNanos(maximum * 1000));
  }

  long drawNanos(RandomGenerator random) {
    return random.nextLong(minimum.toNanos(), maximum.toNanos() + 1);
  }
}
