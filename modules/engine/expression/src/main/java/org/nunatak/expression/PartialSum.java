package org.nunatak.expression;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An unrounded sum, {@code high + low + remainder}, that passes as a literal from one aggregation
 * to another. No query can observe it.
 *
 * @param type {@code FLOAT} or {@code DOUBLE}, to which the final sum is rounded
 */
record PartialSum(NumberType type, double high, double low, BigDecimal remainder) {
  private static final byte[] DATATYPE = "urn:nunatak:partialSum".getBytes(StandardCharsets.UTF_8);
  private static final int RADIX = 16;

  /** Parses a result of {@link #storeValue}. */
  static PartialSum parseValue(Value value) {
    List<String> fields = Splitter.on(' ').splitToList(value.getText().toString());
    return new PartialSum(
        NumberType.valueOf(fields.get(0)),
        Double.longBitsToDouble(Long.parseLong(fields.get(1), RADIX)),
        Double.longBitsToDouble(Long.parseLong(fields.get(2), RADIX)),
        new BigDecimal(fields.get(3)));
  }

  /** {@code value} must be a number or a result of {@link #storeValue}. */
  static boolean isPartialSum(Value value) {
    return value.getNumberType() == NumberType.NONE;
  }

  /** Stores the sum in {@code result}, as a number of its type if that loses nothing. */
  Value storeValue(Value result) {
    double sum = high + low;
    if (remainder.signum() == 0
        && DoubleSums.computeRoundingError(high, low) == 0
        && (type == NumberType.DOUBLE || (float) sum == sum)) {
      return result.setFloatingPoint(type, sum);
    }
    String text =
        String.join(
            " ",
            type.name(),
            Long.toString(Double.doubleToRawLongBits(high), RADIX),
            Long.toString(Double.doubleToRawLongBits(low), RADIX),
            remainder.toString());
    return result.setTypedLiteral(
        Text.wrapBytes(text.getBytes(StandardCharsets.UTF_8)), Text.wrapBytes(DATATYPE));
  }

  /** Returns the nearest double. */
  double roundValue() {
    return remainder.signum() == 0
        ? high + low
        : remainder.add(new BigDecimal(high)).add(new BigDecimal(low)).doubleValue();
  }

  /**
   * Returns the partial sum of {@code count} copies of {@code value}, a number or a partial sum.
   */
  static @Nullable Value multiplyValue(Value value, Value count, Value result) {
    NumberType type = value.getNumberType();
    PartialSum sum;
    if (isPartialSum(value)) {
      sum = parseValue(value);
    } else if ((type == NumberType.FLOAT || type == NumberType.DOUBLE)
        && Double.isFinite(value.getDouble())) {
      sum = new PartialSum(type, value.getDouble(), 0, BigDecimal.ZERO);
    } else {
      return Arithmetic.MULTIPLY.computeNumber(value, count, result);
    }
    return sum.multiplyBy(count.getDecimal().longValueExact()).storeValue(result);
  }

  private PartialSum multiplyBy(long count) {
    DoubleSums product = new DoubleSums();
    product.addProduct(0, high, count);
    product.addProduct(0, low, count);
    return new PartialSum(
        type,
        product.getHigh(0),
        product.getLow(0),
        product.getRemainder(0).add(remainder.multiply(BigDecimal.valueOf(count))));
  }
}
