package org.nunatak.term;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The datatypes that have their own type byte. The order is part of the disk format. */
public enum XsdType {
  LONG("long", Long.MIN_VALUE, Long.MAX_VALUE),
  INT("int", Integer.MIN_VALUE, Integer.MAX_VALUE),
  SHORT("short", Short.MIN_VALUE, Short.MAX_VALUE),
  BYTE("byte", Byte.MIN_VALUE, Byte.MAX_VALUE),
  NON_NEGATIVE_INTEGER("nonNegativeInteger", 0, Long.MAX_VALUE),
  POSITIVE_INTEGER("positiveInteger", 1, Long.MAX_VALUE),
  NON_POSITIVE_INTEGER("nonPositiveInteger", Long.MIN_VALUE, 0),
  NEGATIVE_INTEGER("negativeInteger", Long.MIN_VALUE, -1),
  UNSIGNED_LONG("unsignedLong", 0, Long.MAX_VALUE),
  UNSIGNED_INT("unsignedInt", 0, 0xFFFF_FFFFL),
  UNSIGNED_SHORT("unsignedShort", 0, 0xFFFF),
  UNSIGNED_BYTE("unsignedByte", 0, 0xFF),
  INTEGER("integer", TermKind.NUMERIC),
  DECIMAL("decimal", TermKind.NUMERIC),
  DOUBLE("double", TermKind.NUMERIC),
  FLOAT("float", TermKind.NUMERIC),
  BOOLEAN("boolean", TermKind.OTHER),
  DATE("date", TermKind.TEMPORAL),
  DATE_TIME("dateTime", TermKind.TEMPORAL),
  DATE_TIME_STAMP("dateTimeStamp", TermKind.TEMPORAL),
  TIME("time", TermKind.TEMPORAL),
  G_YEAR("gYear", TermKind.TEMPORAL),
  G_YEAR_MONTH("gYearMonth", TermKind.TEMPORAL),
  G_MONTH("gMonth", TermKind.TEMPORAL),
  G_MONTH_DAY("gMonthDay", TermKind.TEMPORAL),
  G_DAY("gDay", TermKind.TEMPORAL),
  ANY_URI("anyURI", TermKind.OTHER);

  public static final String NAMESPACE = "http://www.w3.org/2001/XMLSchema#";

  private static final int FIRST_TYPE_BYTE = 16;
  private static final XsdType[] VALUES = values();

  private final String iri;

  @SuppressWarnings("ImmutableEnumChecker") // Never written after construction.
  private final byte[] iriBytes;

  private final TermKind kind;
  private final long minimum;
  private final long maximum;

  XsdType(String localName, TermKind kind) {
    this(localName, kind, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  XsdType(String localName, long minimum, long maximum) {
    this(localName, TermKind.NUMERIC, minimum, maximum);
  }

  XsdType(String localName, TermKind kind, long minimum, long maximum) {
    this.iri = NAMESPACE + localName;
    this.iriBytes = iri.getBytes(StandardCharsets.UTF_8);
    this.kind = kind;
    this.minimum = minimum;
    this.maximum = maximum;
  }

  /** Returns the datatype of {@code typeByte}, or null if it is a constant of {@link TermBytes}. */
  public static @Nullable XsdType fromTypeByte(byte typeByte) {
    return typeByte >= FIRST_TYPE_BYTE ? VALUES[typeByte - FIRST_TYPE_BYTE] : null;
  }

  /** Returns the datatype whose IRI is {@code data[start, end)}, or null. */
  public static @Nullable XsdType findByIri(byte[] data, int start, int end) {
    for (XsdType type : VALUES) {
      byte[] expected = type.iriBytes;
      if (expected.length == end - start
          && expected[expected.length - 1] == data[end - 1]
          && Arrays.equals(expected, 0, expected.length, data, start, end)) {
        return type;
      }
    }
    return null;
  }

  static XsdType fromOrdinal(int ordinal) {
    return VALUES[ordinal];
  }

  public byte getTypeByte() {
    return (byte) (FIRST_TYPE_BYTE + ordinal());
  }

  public String getIri() {
    return iri;
  }

  /** Returns the IRI as UTF-8. The caller must not modify the array. */
  public byte[] getIriBytes() {
    return iriBytes;
  }

  public TermKind getKind() {
    return kind;
  }

  boolean containsInteger(long value) {
    return value >= minimum && value <= maximum;
  }
}
