package org.nunatak.expression;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The exact sum of finite doubles for each group, which is independent of their order. Two doubles
 * hold a sum of about 100 significant bits, and a {@link BigInteger} holds the bits beyond those.
 */
final class DoubleSums {
  /** Every finite double is a multiple of 2^-1074. */
  private static final int UNIT_EXPONENT = -1074;

  private static final int FRACTION_BITS = 52;
  private static final long MAX_EXACT_WEIGHT = 1L << (FRACTION_BITS + 1);

  /** A remainder of up to 2,200 bits, and its entry in the map. */
  private static final long REMAINDER_BYTES = 384;

  /** The high and the low part of each group. */
  private double[] parts = new double[0];

  private final Int2ObjectOpenHashMap<BigInteger> remainders = new Int2ObjectOpenHashMap<>();

  /** Adds the finite {@code value} to {@code group}, {@code weight} times. */
  void addProduct(int group, double value, long weight) {
    if (weight == 1) {
      addValue(group, value);
      return;
    }
    double product = value * (double) weight;
    if (weight <= MAX_EXACT_WEIGHT && Double.isFinite(product)) {
      addValue(group, product);
      addValue(group, Math.fma(value, (double) weight, -product));
    } else {
      addRemainder(group, convertToUnits(value).multiply(BigInteger.valueOf(weight)));
    }
  }

  private void addValue(int group, double value) {
    parts = DoubleArrays.grow(parts, 2 * group + 2);
    double high = parts[2 * group] + value;
    double error = computeRoundingError(parts[2 * group], value);
    double low = parts[2 * group + 1] + error;
    double remainder = computeRoundingError(parts[2 * group + 1], error);
    if (remainder == 0) {
      parts[2 * group] = high;
      parts[2 * group + 1] = low;
    } else {
      // The remainder is NaN after an overflow.
      addRemainder(group, convertToUnits(value));
    }
  }

  private void addRemainder(int group, BigInteger units) {
    remainders.merge(group, units, BigInteger::add);
  }

  /** Adds each group {@code g} of {@code other} to {@code groupMap[g]}. */
  void mergeSums(DoubleSums other, int[] groupMap) {
    for (int index = 0; index < other.parts.length; index++) {
      if (other.parts[index] != 0) {
        addValue(groupMap[index / 2], other.parts[index]);
      }
    }
    other.remainders.forEach((group, units) -> addRemainder(groupMap[group], units));
  }

  double getHigh(int group) {
    return 2 * group < parts.length ? parts[2 * group] : 0;
  }

  double getLow(int group) {
    return 2 * group + 1 < parts.length ? parts[2 * group + 1] : 0;
  }

  /** Returns the part of the sum that {@link #getHigh} and {@link #getLow} lack. */
  BigDecimal getRemainder(int group) {
    BigInteger units = remainders.getOrDefault(group, BigInteger.ZERO);
    if (units.signum() == 0) {
      return BigDecimal.ZERO;
    }
    int shift = Math.min(units.getLowestSetBit(), -UNIT_EXPONENT);
    int scale = -UNIT_EXPONENT - shift;
    return new BigDecimal(
        units.shiftRight(shift).multiply(BigInteger.valueOf(5).pow(scale)), scale);
  }

  long getSizeInBytes() {
    return (long) Double.BYTES * parts.length + REMAINDER_BYTES * remainders.size();
  }

  /** Returns what {@code left + right} lacks of the exact sum (Knuth's TwoSum). */
  static double computeRoundingError(double left, double right) {
    double sum = left + right;
    double roundedRight = sum - left;
    return (left - (sum - roundedRight)) + (right - roundedRight);
  }

  private static BigInteger convertToUnits(double value) {
    int exponent = Math.max(Math.getExponent(value) - FRACTION_BITS, UNIT_EXPONENT);
    return BigInteger.valueOf((long) Math.scalb(value, -exponent))
        .shiftLeft(exponent - UNIT_EXPONENT);
  }
}
