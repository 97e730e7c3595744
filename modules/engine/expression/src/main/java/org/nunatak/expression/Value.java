package org.nunatak.expression;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import net.sf.saxon.value.AtomicValue;
import net.sf.saxon.value.BooleanValue;
import net.sf.saxon.value.NumericValue;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDecimals;
import org.nunatak.term.InlineDoubles;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;
import org.nunatak.term.XsdType;

/**
 * A reusable register that holds one term. It is set from an ID, text or a number, and derives the
 * other forms only on demand, so most evaluations allocate and decode nothing.
 */
final class Value {
  /** Arithmetic on a longer integer or decimal is an error, which keeps repeated squaring cheap. */
  static final int MAX_DIGIT_COUNT = 2000;

  /** Sets the text of a value whose ID is not inline. */
  interface TermLoader {
    void loadTerm(Value target);
  }

  private final @Nullable TermLoader loader;
  private final Text text = new Text();
  private final Text suffix = new Text();
  private @Nullable TermBatchBuilder scratch;

  private long id;

  /** The type byte, or 0 while text and suffix are not set. */
  private byte typeByte;

  /** The datatype of a number that has no ID and was not set from text. */
  private @Nullable XsdType computedType;

  private @Nullable AtomicValue xsdValue;
  private @Nullable NumberType numberType;
  private @Nullable BigDecimal decimal;
  private long exactValue;
  private double approximateValue;

  Value() {
    this(null);
  }

  Value(@Nullable TermLoader loader) {
    this.loader = loader;
  }

  /**
   * Sets the value to {@code newId}, which must be inline or a computed number unless there is a
   * loader.
   */
  Value setId(long newId) {
    id = newId;
    typeByte = 0;
    computedType = null;
    xsdValue = null;
    numberType = null;
    decimal = null;
    return this;
  }

  /** Records the canonical ID of the current term. */
  void attachId(long termId) {
    id = termId;
  }

  Value setBoolean(boolean value) {
    return setId(InlineLiterals.fromBoolean(value));
  }

  Value setInteger(long value) {
    long integerId = InlineIntegers.createId(value);
    return integerId != TermIds.UNBOUND
        ? setId(integerId)
        : setBigNumber(XsdType.INTEGER, BigDecimal.valueOf(value));
  }

  /** Sets the value to an xsd:integer. {@code value} has no fraction. */
  Value setInteger(BigDecimal value) {
    return fitsLong(value) ? setInteger(value.longValue()) : setBigNumber(XsdType.INTEGER, value);
  }

  /** Sets the value to a {@code FLOAT}, to which {@code value} is rounded, or a {@code DOUBLE}. */
  Value setFloatingPoint(NumberType type, double value) {
    long numberId =
        type == NumberType.FLOAT
            ? ComputedNumbers.createFloatId((float) value)
            : ComputedNumbers.createDoubleId(value);
    setId(numberId);
    if (numberId == TermIds.UNBOUND) {
      computedType = XsdType.DOUBLE;
      numberType = NumberType.DOUBLE;
      approximateValue = value;
    }
    return this;
  }

  Value setDecimal(BigDecimal value) {
    return setBigNumber(XsdType.DECIMAL, value);
  }

  /** Sets the value to the xsd:decimal quotient of two numbers below 2^62. The divisor is not 0. */
  Value setQuotient(long dividend, long divisor) {
    long numerator = divisor < 0 ? -dividend : dividend;
    long denominator = Math.abs(divisor);
    long scaled = numerator * InlineDecimals.ONE;
    long quotientId =
        Math.multiplyHigh(numerator, InlineDecimals.ONE) == scaled >> 63
                && scaled % denominator == 0
            ? InlineDecimals.createId(scaled / denominator)
            : ComputedNumbers.createQuotientId(numerator, denominator);
    return quotientId != TermIds.UNBOUND
        ? setId(quotientId)
        : setDecimal(Arithmetic.divideLongs(numerator, denominator));
  }

  private Value setBigNumber(XsdType type, BigDecimal value) {
    setId(TermIds.UNBOUND);
    computedType = type;
    numberType = NumberType.BIG;
    decimal = value;
    return this;
  }

  Value setTypedLiteral(Text lexicalForm, Text datatypeIri) {
    TermBatchBuilder builder = startLiteral(lexicalForm);
    builder.finishTypedLiteral(datatypeIri.data, datatypeIri.start, datatypeIri.end);
    return setBuiltTerm(builder);
  }

  Value setLanguageString(Text lexicalForm, Text tag) {
    TermBatchBuilder builder = startLiteral(lexicalForm);
    builder.finishLanguageString(tag.data, tag.start, tag.end);
    return setBuiltTerm(builder);
  }

  private TermBatchBuilder startLiteral(Text lexicalForm) {
    TermBatchBuilder builder = clearScratch();
    lexicalForm.appendTo(builder.appendByte(TermBytes.STRING));
    return builder;
  }

  private Value setBuiltTerm(TermBatchBuilder builder) {
    setId(InlineLiterals.encode(builder.getData(), 0, builder.getSizeInBytes()));
    attachTerm(builder.getData(), 0, builder.getSizeInBytes());
    return this;
  }

  /** Sets the value to a term with no suffix. The bytes are not copied. */
  Value setText(byte newTypeByte, byte[] data, int start, int end) {
    setId(TermIds.UNBOUND);
    typeByte = newTypeByte;
    text.setRange(data, start, end);
    suffix.clear();
    return this;
  }

  /** Sets the value to a string with the same language tag as the string {@code model}. */
  Value setStringLike(Value model, byte[] data, int start, int end) {
    setText(model.getTypeByte(), data, start, end);
    suffix.setRange(model.getSuffix());
    return this;
  }

  Value setStringLike(Value model, String lexicalForm) {
    byte[] bytes = lexicalForm.getBytes(StandardCharsets.UTF_8);
    return setStringLike(model, bytes, 0, bytes.length);
  }

  /** Sets the value to the term at {@code index} of {@code terms}, whose ID is {@code termId}. */
  Value setTerm(long termId, TermBatch terms, int index) {
    setId(termId);
    attachTerm(terms.data(), terms.getStart(index), terms.getEnd(index));
    return this;
  }

  /** Records the bytes of the current term. */
  void attachTerm(byte[] data, int start, int end) {
    typeByte = data[start];
    int textEnd = TermBytes.getTextEnd(data, start, end);
    text.setRange(data, start + 1, textEnd);
    suffix.setRange(data, Math.min(textEnd + 1, end), end);
  }

  /** Drops all references to term bytes. */
  void clear() {
    setId(TermIds.UNBOUND);
    text.clear();
    suffix.clear();
    scratch = null;
  }

  /** Drops the references to the bytes of an earlier term, before the current one is loaded. */
  void dropText() {
    text.clear();
    suffix.clear();
  }

  /** Returns the bytes of the forms that the value has so far. It loads nothing. */
  int getLoadedSize() {
    return (typeByte == 0 ? 0 : text.getLength() + suffix.getLength())
        + (decimal == null ? 0 : decimal.precision());
  }

  /** Returns the ID, or 0 if the value has none yet. */
  long getId() {
    return id;
  }

  TermKind getKind() {
    if (id != TermIds.UNBOUND) {
      return TermIds.getKind(id);
    }
    return computedType != null ? TermKind.NUMERIC : TermBytes.getKind(getTypeByte());
  }

  boolean isLiteral() {
    TermKind kind = getKind();
    return kind != TermKind.IRI && kind != TermKind.BLANK;
  }

  /** Returns whether the value is a string, with or without a language tag. */
  boolean isStringLiteral() {
    TermKind kind = getKind();
    return kind == TermKind.STRING || kind == TermKind.LANGUAGE_STRING;
  }

  byte getTypeByte() {
    loadText();
    return typeByte;
  }

  /** Returns the IRI, label or lexical form. */
  Text getText() {
    loadText();
    return text;
  }

  /**
   * Returns the language tag, or the datatype IRI of a {@link TermBytes#TYPED} term, or nothing.
   */
  Text getSuffix() {
    loadText();
    return suffix;
  }

  NumberType getNumberType() {
    if (numberType == null) {
      numberType = classifyNumber();
    }
    return numberType;
  }

  /** Returns the value of an {@code INTEGER}, or that of a {@code DECIMAL} in millionths. */
  long getExactValue() {
    return exactValue;
  }

  /** Returns the value of a number as a double. */
  double getDouble() {
    return switch (getNumberType()) {
      case INTEGER -> (double) exactValue;
      case DECIMAL ->
          Math.abs(exactValue) < 1L << 53
              ? (double) exactValue / InlineDecimals.ONE
              : getDecimal().doubleValue();
      case FLOAT, DOUBLE -> approximateValue;
      default -> getDecimal().doubleValue();
    };
  }

  /** Returns the value of a number as a float. */
  float getFloat() {
    return switch (getNumberType()) {
      case INTEGER -> (float) exactValue;
      case BIG -> getDecimal().floatValue();
      default -> (float) getDouble();
    };
  }

  /** Returns the value of an integer or a decimal; see {@link LongNumerals} for very long ones. */
  BigDecimal getDecimal() {
    NumberType type = getNumberType();
    if (decimal == null) {
      decimal =
          switch (type) {
            case INTEGER -> BigDecimal.valueOf(exactValue);
            case DECIMAL -> BigDecimal.valueOf(exactValue, InlineDecimals.SCALE);
            default ->
                Arithmetic.divideLongs(
                    ComputedNumbers.getNumerator(id), ComputedNumbers.getDenominator(id));
          };
    }
    return decimal;
  }

  /** Returns whether a number has the datatype xsd:integer or one derived from it. */
  boolean isInteger() {
    NumberType type = getNumberType();
    return type == NumberType.INTEGER
        || (type == NumberType.BIG
            && !ComputedNumbers.isQuotient(id)
            && (computedType != null
                ? computedType == XsdType.INTEGER
                : getTypeByte() != XsdType.DECIMAL.getTypeByte()));
  }

  /** Returns whether the value is an integer or decimal beyond {@link #MAX_DIGIT_COUNT}. */
  boolean isOversized() {
    if (getNumberType() != NumberType.BIG || ComputedNumbers.isQuotient(id)) {
      return false;
    }
    BigDecimal number = getDecimal();
    return Math.max(number.precision() - Math.min(0, number.scale()), number.scale())
        > MAX_DIGIT_COUNT;
  }

  /** Returns the effective boolean value as an inline ID, or 0 for a type error. */
  long getEffectiveBoolean() {
    if (TermIds.getTag(id) == TermIds.TAG_BOOLEAN) {
      return id;
    }
    if (isStringLiteral()) {
      return InlineLiterals.fromBoolean(getText().getLength() > 0);
    }
    if (getKind() == TermKind.NUMERIC) {
      return InlineLiterals.fromBoolean(
          switch (getNumberType()) {
            case NONE -> false;
            case BIG -> getDecimal().signum() != 0;
            default -> Math.abs(getDouble()) > 0;
          });
    }
    if (getKind() == TermKind.OTHER && getTypeByte() == XsdType.BOOLEAN.getTypeByte()) {
      return InlineLiterals.fromBoolean(
          getXsdValue() instanceof BooleanValue truth && truth.getBooleanValue());
    }
    return TermIds.UNBOUND;
  }

  /** Returns what {@link XsdValues#createValue} does. */
  @Nullable AtomicValue getXsdValue() {
    if (xsdValue == null) {
      xsdValue = XsdValues.createValue(this);
    }
    return xsdValue;
  }

  /** Adds the term to {@code builder}. */
  void addTo(TermBatchBuilder builder) {
    builder.appendByte(getTypeByte());
    text.appendTo(builder);
    if (typeByte == TermBytes.LANGUAGE_STRING || typeByte == TermBytes.TYPED) {
      suffix.appendTo(builder.appendByte(TermBytes.SEPARATOR));
    }
    builder.finishTerm();
  }

  boolean isSameTerm(Value other) {
    if (QueryTerms.isCanonical(id) && QueryTerms.isCanonical(other.id)) {
      return id == other.id;
    }
    return getKind() == other.getKind()
        && getTypeByte() == other.getTypeByte()
        && text.equalsText(other.text)
        && suffix.equalsText(other.suffix);
  }

  private void loadText() {
    if (typeByte != 0) {
      return;
    }
    if (computedType != null || TermIds.isComputedNumber(id)) {
      formatNumber();
    } else if (TermIds.isInline(id)) {
      TermBatchBuilder builder = clearScratch();
      InlineLiterals.addTerm(builder, id);
      attachTerm(builder.getData(), 0, builder.getSizeInBytes());
    } else {
      requireNonNull(loader).loadTerm(this);
    }
  }

  private TermBatchBuilder clearScratch() {
    if (scratch == null) {
      scratch = new TermBatchBuilder(1, 64);
    }
    scratch.clear();
    return scratch;
  }

  private void formatNumber() {
    XsdType type =
        switch (getNumberType()) {
          case FLOAT -> XsdType.FLOAT;
          case DOUBLE -> XsdType.DOUBLE;
          default -> computedType != null ? computedType : XsdType.DECIMAL;
        };
    String lexicalForm =
        switch (type) {
          case FLOAT -> NumberFormats.formatFloat((float) approximateValue);
          case DOUBLE -> NumberFormats.formatDouble(approximateValue);
          case DECIMAL -> NumberFormats.formatDecimal(getDecimal());
          default -> getDecimal().toBigInteger().toString();
        };
    typeByte = type.getTypeByte();
    text.setRange(lexicalForm.getBytes(StandardCharsets.US_ASCII), 0, lexicalForm.length());
    suffix.clear();
  }

  private NumberType classifyNumber() {
    int tag = TermIds.getTag(id);
    if (InlineIntegers.isInteger(id)) {
      exactValue = InlineIntegers.getValue(id);
      return NumberType.INTEGER;
    }
    if (tag == TermIds.TAG_DECIMAL) {
      exactValue = InlineDecimals.getUnscaledValue(id);
      return NumberType.DECIMAL;
    }
    if (tag == TermIds.TAG_DOUBLE || tag == TermIds.TAG_FLOAT) {
      approximateValue = InlineDoubles.getValue(id);
      return tag == TermIds.TAG_DOUBLE ? NumberType.DOUBLE : NumberType.FLOAT;
    }
    if (TermIds.isComputedNumber(id)) {
      approximateValue = ComputedNumbers.getDouble(id);
      return ComputedNumbers.getType(id);
    }
    return getKind() == TermKind.NUMERIC ? parseNumeral() : NumberType.NONE;
  }

  private NumberType parseNumeral() {
    XsdType type = requireNonNull(XsdType.fromTypeByte(getTypeByte()));
    if (type == XsdType.DOUBLE || type == XsdType.FLOAT) {
      return parseFloatingPoint(type);
    }
    boolean isDecimal = type == XsdType.DECIMAL;
    BigDecimal number =
        text.getLength() <= MAX_DIGIT_COUNT && text.isNumeral(false)
            ? new BigDecimal(text.toString())
            : LongNumerals.parseNumeral(text, isDecimal);
    if (number == null
        || (!isDecimal && number.scale() > 0)
        || !(isDecimal
            || type == XsdType.INTEGER
            || XsdValues.isInRange(number, requireNonNull(XsdValues.findType(this))))) {
      return NumberType.NONE;
    }
    if (!isDecimal
        && fitsLong(number)
        && InlineIntegers.createId(number.longValue()) != TermIds.UNBOUND) {
      exactValue = number.longValue();
      return NumberType.INTEGER;
    }
    decimal = number;
    return NumberType.BIG;
  }

  private NumberType parseFloatingPoint(XsdType type) {
    if (text.isNumeral(true)) {
      String numeral = text.toString();
      approximateValue =
          type == XsdType.FLOAT ? Float.parseFloat(numeral) : Double.parseDouble(numeral);
    } else if (XsdValues.parseText(text, requireNonNull(XsdValues.findType(this)))
        instanceof NumericValue number) {
      approximateValue = number.getDoubleValue();
    } else {
      return NumberType.NONE;
    }
    return type == XsdType.FLOAT ? NumberType.FLOAT : NumberType.DOUBLE;
  }

  private static boolean fitsLong(BigDecimal integer) {
    return integer.precision() - integer.scale() <= 18;
  }

  /** Returns whether the term of {@code id} can be derived from it without a lookup. */
  static boolean isSelfContained(long id) {
    return TermIds.isInline(id) || TermIds.isComputedNumber(id);
  }
}
