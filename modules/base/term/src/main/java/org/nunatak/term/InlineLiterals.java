package org.nunatak.term;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Literals that are stored in their ID. A literal is inline only if its lexical form and datatype
 * round-trip exactly. Within one tag, a smaller value has a smaller ID; the low bits distinguish
 * spellings of one value.
 */
public final class InlineLiterals {
  public static final long FALSE = TermIds.createId(TermIds.TAG_BOOLEAN, 0);
  public static final long TRUE = TermIds.createId(TermIds.TAG_BOOLEAN, 1);

  private static final byte[] FALSE_TEXT = "false".getBytes(StandardCharsets.UTF_8);
  private static final byte[] TRUE_TEXT = "true".getBytes(StandardCharsets.UTF_8);

  private InlineLiterals() {}

  /** Returns the ID of the term {@code data[start, end)}, or 0 if it is not inline. */
  public static long encode(byte[] data, int start, int end) {
    XsdType type = XsdType.fromTypeByte(data[start]);
    int textStart = start + 1;
    if (type == null || textStart == end) {
      return TermIds.UNBOUND;
    }
    return switch (type) {
      case BOOLEAN -> encodeBoolean(data, textStart, end);
      case DECIMAL -> InlineDecimals.encode(data, textStart, end);
      case DOUBLE -> InlineDoubles.encode(TermIds.TAG_DOUBLE, data, textStart, end);
      case FLOAT -> InlineDoubles.encode(TermIds.TAG_FLOAT, data, textStart, end);
      case DATE -> InlineDates.encodeDate(data, textStart, end);
      case DATE_TIME -> InlineDates.encodeDateTime(data, textStart, end);
      default ->
          type.getKind() == TermKind.NUMERIC
              ? InlineIntegers.encode(type, data, textStart, end)
              : TermIds.UNBOUND;
    };
  }

  public static long fromBoolean(boolean value) {
    return value ? TRUE : FALSE;
  }

  /** Returns the datatype of the inline literal {@code id}. */
  public static XsdType getType(long id) {
    return switch (TermIds.getTag(id)) {
      case TermIds.TAG_BOOLEAN -> XsdType.BOOLEAN;
      case TermIds.TAG_DATE -> XsdType.DATE;
      case TermIds.TAG_DATE_TIME -> XsdType.DATE_TIME;
      case TermIds.TAG_INTEGER -> XsdType.INTEGER;
      case TermIds.TAG_DERIVED_INTEGER -> InlineIntegers.getDerivedType(id);
      case TermIds.TAG_DECIMAL -> XsdType.DECIMAL;
      case TermIds.TAG_DOUBLE -> XsdType.DOUBLE;
      case TermIds.TAG_FLOAT -> XsdType.FLOAT;
      default -> throw new IllegalArgumentException("not an inline ID: " + Long.toHexString(id));
    };
  }

  /** Adds the term of the inline literal {@code id} to {@code builder} and returns its index. */
  public static int addTerm(TermBatchBuilder builder, long id) {
    XsdType type = getType(id);
    builder.appendByte(type.getTypeByte());
    switch (type) {
      case BOOLEAN -> {
        byte[] text = id == TRUE ? TRUE_TEXT : FALSE_TEXT;
        builder.appendBytes(text, 0, text.length);
      }
      case DECIMAL -> InlineDecimals.appendText(builder, id);
      case DOUBLE, FLOAT -> InlineDoubles.appendText(builder, id);
      case DATE, DATE_TIME -> InlineDates.appendText(builder, id);
      default -> InlineIntegers.appendText(builder, id);
    }
    return builder.finishTerm();
  }

  private static long encodeBoolean(byte[] data, int start, int end) {
    if (Arrays.equals(TRUE_TEXT, 0, TRUE_TEXT.length, data, start, end)) {
      return TRUE;
    }
    return Arrays.equals(FALSE_TEXT, 0, FALSE_TEXT.length, data, start, end)
        ? FALSE
        : TermIds.UNBOUND;
  }
}
