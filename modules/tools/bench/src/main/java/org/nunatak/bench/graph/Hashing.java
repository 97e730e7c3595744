package org.nunatak.bench.graph;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.IntStream;

/** The stateless pseudorandom functions from which every generated value is derived. */
public final class Hashing {
  private Hashing() {}

  /** Returns a well-mixed hash that is a bijection of {@code value} for each {@code seed}. */
  public static long mix(long seed, long value) {
    return HashCommon.murmurHash3(seed + (value + 1) * 0x9E3779B97F4A7C15L);
  }

  /** Maps a hash to a uniform integer in [0, bound). */
  static long reduce(long hash, long bound) {
    return Math.unsignedMultiplyHigh(hash, bound);
  }

  /** Maps a hash to an integer in [0, bound) whose density falls with its square root. */
  static int reduceSkewed(long hash, int bound) {
    double fraction = (hash >>> 11) * 0x1.0p-53;
    return (int) (fraction * fraction * bound);
  }

  /** Returns the mean of {@link #reduceSkewed} over all hashes. */
  static double getSkewedMean(int bound) {
    return IntStream.range(1, bound)
        .mapToDouble(value -> 1 - Math.sqrt((double) value / bound))
        .sum();
  }
}
