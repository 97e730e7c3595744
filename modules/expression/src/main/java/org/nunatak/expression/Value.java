package org.nunatak.expression;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sys.JenaSystem;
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
import org.nunatak.term.TermNodes;
import org.nunatak.term.XsdType;

/**
 * A reusable register that holds one term. It is set from an ID, text, a double or a Jena value,
 * and derives the other forms only on demand, so most evaluations allocate and decode nothing.
 */
final class Value {
  static {
    JenaSystem.init();
    // Ill-typed literals are ordinary data; Jena would log each one.
    NodeValue.VerboseWarnings = false;
  }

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

  private @Nullable NodeValue nodeValue;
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
    nodeValue = null;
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
        : setNodeValue(NodeValue.makeInteger(value));
  }

  /** Sets the value to a {@code FLOAT}, to which {@code value} is rounded, or a {@code DOUBLE}. */
  Value setFloatingPoint(NumberType type, double value) {
    long numberId =
        type == NumberType.FLOAT
            ? ComputedNumbers.createFloatId((float) value)
            : ComputedNumbers.createDoubleId(value);
    return numberId != TermIds.UNBOUND
        ? setId(numberId)
        : setNodeValue(NodeValue.makeDouble(value));
  }

  Value setDecimal(BigDecimal value) {
    return setNodeValue(NodeValue.makeDecimal(value));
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

  Value setNodeValue(NodeValue value) {
    setId(TermIds.UNBOUND);
    nodeValue = value;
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

  /** Returns the ID, or 0 if the value has none yet. */
  long getId() {
    return id;
  }

  TermKind getKind() {
    if (id != TermIds.UNBOUND) {
      return TermIds.getKind(id);
    }
    return nodeValue != null && nodeValue.isNumber()
        ? TermKind.NUMERIC
        : TermBytes.getKind(getTypeByte());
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

  /** Returns the value of an integer or a decimal of any size. */
  BigDecimal getDecimal() {
    NumberType type = getNumberType();
    if (decimal == null) {
      decimal =
          switch (type) {
            case INTEGER -> BigDecimal.valueOf(exactValue);
            case DECIMAL -> BigDecimal.valueOf(exactValue, InlineDecimals.SCALE);
            default ->
                ComputedNumbers.isQuotient(id)
                    ? Arithmetic.divideLongs(
                        ComputedNumbers.getNumerator(id), ComputedNumbers.getDenominator(id))
                    : getNodeValue().getDecimal();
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
            && typeByte != XsdType.DECIMAL.getTypeByte()
            && getNodeValue().isInteger());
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
      return InlineLiterals.fromBoolean(getNodeValue().isBoolean() && getNodeValue().getBoolean());
    }
    return TermIds.UNBOUND;
  }

  NodeValue getNodeValue() {
    if (nodeValue == null && TermIds.isComputedNumber(id)) {
      nodeValue =
          switch (getNumberType()) {
            case FLOAT -> NodeValue.makeFloat((float) approximateValue);
            case DOUBLE -> NodeValue.makeDouble(approximateValue);
            default -> NodeValue.makeDecimal(getDecimal());
          };
    } else if (nodeValue == null) {
      TermBatchBuilder builder = new TermBatchBuilder(1, getText().getLength() + 16);
      addTo(builder);
      Node node = TermNodes.toNode(builder.getData(), 0, builder.getSizeInBytes());
      nodeValue = NodeValue.makeNode(node);
    }
    return nodeValue;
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
    if (nodeValue == null && !isSelfContained(id)) {
      requireNonNull(loader).loadTerm(this);
      return;
    }
    if (scratch == null) {
      scratch = new TermBatchBuilder(1, 64);
    }
    scratch.clear();
    if (nodeValue != null || TermIds.isComputedNumber(id)) {
      TermNodes.addNode(scratch, getNodeValue().asNode());
    } else {
      InlineLiterals.addTerm(scratch, id);
    }
    attachTerm(scratch.getData(), 0, scratch.getSizeInBytes());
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
    if (getKind() != TermKind.NUMERIC) {
      return NumberType.NONE;
    }
    NumberType parsedType = nodeValue == null ? parseNumeral() : NumberType.NONE;
    if (parsedType != NumberType.NONE || !getNodeValue().isNumber()) {
      return parsedType;
    }
    // Jena's type tests follow promotion: an integer is also a decimal, a float and a double.
    NodeValue number = getNodeValue();
    if (number.isInteger() && number.getInteger().bitLength() < TermIds.PAYLOAD_BITS) {
      exactValue = number.getInteger().longValue();
      return NumberType.INTEGER;
    }
    if (number.isDecimal()) {
      return NumberType.BIG;
    }
    approximateValue = number.isFloat() ? number.getFloat() : number.getDouble();
    return number.isFloat() ? NumberType.FLOAT : NumberType.DOUBLE;
  }

  /**
   * Parses a plainly written decimal, float or double, in a fraction of the time that Jena takes.
   */
  private NumberType parseNumeral() {
    XsdType type = XsdType.fromTypeByte(getTypeByte());
    if (type == XsdType.DECIMAL && text.isNumeral(false)) {
      decimal = new BigDecimal(text.toString());
      return NumberType.BIG;
    }
    if (type == XsdType.DOUBLE && text.isNumeral(true)) {
      approximateValue = Double.parseDouble(text.toString());
      return NumberType.DOUBLE;
    }
    if (type == XsdType.FLOAT && text.isNumeral(true)) {
      approximateValue = Float.parseFloat(text.toString());
      return NumberType.FLOAT;
    }
    return NumberType.NONE;
  }

  /** Returns whether the term of {@code id} can be derived from it without a lookup. */
  static boolean isSelfContained(long id) {
    return TermIds.isInline(id) || TermIds.isComputedNumber(id);
  }
}
