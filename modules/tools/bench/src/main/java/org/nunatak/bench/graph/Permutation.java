package org.nunatak.bench.graph;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigInteger;

/**
 * An invertible pseudorandom permutation of [0, size) in constant space: rounds of multiplication
 * and xorshift over the next power of two, repeated until the value is in range.
 */
public final class Permutation {
  private static final int ROUND_COUNT = 3;
  private static final long MULTIPLIER = 0xD1342543DE82EF95L;
  private static final long INVERSE_MULTIPLIER =
      BigInteger.valueOf(MULTIPLIER).modInverse(BigInteger.ONE.shiftLeft(64)).longValue();

  private final long size;
  private final long increment;
  private final long mask;
  private final int shift;

  public Permutation(long seed, long size) {
    checkArgument(size > 0, "size=%s must be positive", size);
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(size);
    this.size = size;
    this.increment = Hashing.mix(seed, size);
    this.mask = (1L << bitCount) - 1;
    // A shift of at least half the width makes the xorshift its own inverse.
    this.shift = (bitCount + 1) / 2;
  }

  public long apply(long index) {
    long value = index;
    do {
      for (int round = 0; round < ROUND_COUNT; round++) {
        value = (value * MULTIPLIER + increment) & mask;
        value ^= value >>> shift;
      }
    } while (value >= size);
    return value;
  }

  long invert(long image) {
    long value = image;
    do {
      for (int round = 0; round < ROUND_COUNT; round++) {
        value ^= value >>> shift;
        value = ((value - increment) * INVERSE_MULTIPLIER) & mask;
      }
    } while (value >= size);
    return value;
  }
}
