package org.nunatak.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermPartReader;

/**
 * Reserves the copies that one call in an expression makes of a string. Its register and buffers
 * keep them until the batch ends, so the reservation follows the longest string of the batch. A
 * string that is longer than a part is dropped after its row.
 */
final class StringReservation {
  /** The result of CONCAT, and the previous one. */
  static final int CONCAT_COPY_COUNT = 2;

  /** A Java string in UTF-16, and a buffer of twice the length. */
  static final int SEARCH_COPY_COUNT = 4;

  /** Those, and a result that is built in a growing buffer and then encoded. */
  static final int CONVERSION_COPY_COUNT = 6;

  /** Arrays of code points, for the argument and the result. */
  static final int CODE_POINT_COPY_COUNT = 12;

  /**
   * Objects for each character, as in a pattern or a replacement, or a Unicode normalization, which
   * makes up to 18 code points of one.
   */
  static final int EXPANSION_COPY_COUNT = 64;

  private final EvaluationFrame frame;
  private final int copyCount;
  private long reservedLength;

  StringReservation(EvaluationFrame frame, int copyCount) {
    this.frame = frame;
    this.copyCount = copyCount;
    frame.addResetAction(() -> reservedLength = 0);
  }

  /** Returns {@code operands}, each of which also reserves {@code copyCount} times its length. */
  static List<Evaluator> wrapOperands(
      EvaluationFrame frame, int copyCount, List<Evaluator> operands) {
    return operands.stream().map(operand -> wrapOperand(frame, copyCount, operand)).toList();
  }

  static Evaluator wrapOperand(EvaluationFrame frame, int copyCount, Evaluator operand) {
    StringReservation reservation = new StringReservation(frame, copyCount);
    return () -> reservation.reserveValue(operand.evaluate());
  }

  /** Reserves the copies of a string of {@code length}, before they are made. */
  void reserveLength(long length) {
    if (length > reservedLength) {
      frame.getReservation().reserveBytes(copyCount * (length - reservedLength));
      reservedLength = length;
      if (length > TermPartReader.PART_BYTES) {
        frame.markLongString();
      }
    }
  }

  private @Nullable Value reserveValue(@Nullable Value value) {
    if (value != null && !Value.isSelfContained(value.getId())) {
      reserveLength((long) value.getText().getLength() + value.getSuffix().getLength());
    }
    return value;
  }
}
