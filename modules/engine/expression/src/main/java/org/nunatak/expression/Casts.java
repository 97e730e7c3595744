package org.nunatak.expression;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import net.sf.saxon.type.BuiltInAtomicType;
import net.sf.saxon.value.AtomicValue;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;
import org.nunatak.term.XsdType;

/**
 * An XPath cast to one XSD type, whose result is in canonical form. A literal that XPath cannot
 * cast and SPARQL does not mention, such as an xsd:gYear to a number, is cast by its lexical form.
 * Not thread-safe.
 */
final class Casts {
  private static final int MAX_SHORT_LENGTH = 40;
  private static final int DATE_LENGTH = "2000-01-01".length();

  private final BuiltInAtomicType datatype;
  private final @Nullable XsdType type;
  private final TermBatchBuilder buffer = new TermBatchBuilder(1, 64);
  private final Value parsedNumber = new Value();

  /** {@code datatypeIri} is one that {@link XsdValues#findType} knows. */
  Casts(String datatypeIri) {
    byte[] iri = datatypeIri.getBytes(StandardCharsets.UTF_8);
    this.datatype = requireNonNull(XsdValues.findType(datatypeIri));
    this.type = XsdType.findByIri(iri, 0, iri.length);
  }

  /** Returns the cast of {@code term}, or null for an error. */
  @Nullable Value castTerm(Value term, Value result) {
    Value direct = castDirectly(term, result);
    if (direct != null || !term.isLiteral()) {
      return direct;
    }
    if (datatype.getPrimitiveAtomicType().equals(BuiltInAtomicType.STRING)
        && isNonZeroFloatingPoint(term)) {
      // Saxon's digits for some powers of two identify another number.
      String text = NumberFormats.formatAsXPathString(getShortestDecimal(term));
      return parseText(Text.wrapBytes(text.getBytes(StandardCharsets.UTF_8)), result);
    }
    TimeValue time = TimeValue.fromTerm(term);
    AtomicValue source = time != null ? time.fields() : term.getXsdValue();
    if (isCastByLexicalForm(term, source)) {
      return parseText(term.getText(), result);
    }
    if (time != null && time.isShifted()) {
      return time.castTo(datatype, result);
    }
    AtomicValue cast = source == null ? null : XsdValues.castValue(source, datatype);
    return cast == null ? null : XsdValues.storeValue(cast, result);
  }

  private @Nullable Value parseText(Text text, Value result) {
    AtomicValue value = XsdValues.parseText(text, datatype);
    if (value != null) {
      return XsdValues.storeValue(value, result);
    }
    TimeValue time = TimeValue.parseLongYear(text, datatype);
    return time == null ? null : time.castTo(datatype, result);
  }

  private boolean isCastByLexicalForm(Value term, @Nullable AtomicValue source) {
    if (term.isStringLiteral()) {
      return true;
    }
    if (source == null) {
      return XsdValues.findType(term) == null;
    }
    return source.getPrimitiveType().equals(BuiltInAtomicType.G_YEAR)
        && XsdValues.findConverter(source, datatype) == null;
  }

  /** Performs the frequent casts without Saxon. Returns null for all others. */
  private @Nullable Value castDirectly(Value term, Value result) {
    TermKind kind = term.getKind();
    int tag = TermIds.getTag(term.getId());
    if (datatype.equals(BuiltInAtomicType.STRING)) {
      return term.isStringLiteral() || kind == TermKind.IRI || tag == TermIds.TAG_INTEGER
          ? TermFunctions.getString(term, result)
          : null;
    }
    if (type == XsdType.ANY_URI && kind == TermKind.IRI) {
      Text iri = term.getText();
      return result.setText(type.getTypeByte(), iri.data, iri.start, iri.end);
    }
    if (type == XsdType.DATE && (tag == TermIds.TAG_DATE || tag == TermIds.TAG_DATE_TIME)) {
      return extractDate(term.getText(), result);
    }
    if (type == null || type.getKind() != TermKind.NUMERIC) {
      return null;
    }
    if (tag == TermIds.TAG_BOOLEAN) {
      return castNumber(type, parsedNumber.setInteger(term.getId() - InlineLiterals.FALSE), result);
    }
    if (kind == TermKind.STRING && term.getText().getLength() <= MAX_SHORT_LENGTH) {
      Text text = term.getText();
      buffer.clear();
      text.appendTo(buffer.appendByte(type.getTypeByte()));
      long id = InlineLiterals.encode(buffer.getData(), 0, buffer.getSizeInBytes());
      parsedNumber.setText(type.getTypeByte(), buffer.getData(), 1, buffer.getSizeInBytes());
      parsedNumber.attachId(id);
      return InlineIntegers.isInteger(id)
          ? result.setId(id)
          : castNumber(type, parsedNumber, result);
    }
    return castNumber(type, term, result);
  }

  private static @Nullable Value castNumber(XsdType target, Value number, Value result) {
    NumberType source = number.getNumberType();
    if (source == NumberType.NONE) {
      return null;
    }
    boolean isExact = source != NumberType.FLOAT && source != NumberType.DOUBLE;
    double value = number.getDouble();
    return switch (target) {
      case DOUBLE -> result.setFloatingPoint(NumberType.DOUBLE, value);
      case FLOAT -> result.setFloatingPoint(NumberType.FLOAT, number.getFloat());
      case INTEGER -> {
        if (!isExact && Double.isFinite(value)) {
          yield result.setInteger(new BigDecimal(value).setScale(0, RoundingMode.DOWN));
        }
        yield source == NumberType.INTEGER ? result.setInteger(number.getExactValue()) : null;
      }
      case DECIMAL -> {
        if (isExact) {
          yield number.isOversized() ? null : result.setDecimal(number.getDecimal());
        }
        // XPath leaves the precision open. The shortest decimal that identifies the number keeps
        // xsd:decimal(0.1e0) equal to 0.1.
        yield Double.isFinite(value) ? result.setDecimal(getShortestDecimal(number)) : null;
      }
      default -> null;
    };
  }

  private static boolean isNonZeroFloatingPoint(Value term) {
    NumberType numberType = term.getNumberType();
    return (numberType == NumberType.FLOAT || numberType == NumberType.DOUBLE)
        && Double.isFinite(term.getDouble())
        && term.getDouble() != 0;
  }

  /** Returns the shortest decimal that identifies the finite float or double {@code number}. */
  private static BigDecimal getShortestDecimal(Value number) {
    return number.getNumberType() == NumberType.FLOAT
        ? new BigDecimal(Float.toString((float) number.getDouble()))
        : BigDecimal.valueOf(number.getDouble());
  }

  /** Returns the date of an inline date or dateTime, or null if it has a zone offset. */
  private @Nullable Value extractDate(Text time, Value result) {
    int zoneStart = time.start + DATE_LENGTH;
    while (zoneStart < time.end && "Z+-".indexOf(time.data[zoneStart]) < 0) {
      zoneStart++;
    }
    if (time.end - zoneStart > 1) {
      return null;
    }
    buffer.clear();
    buffer.appendByte(XsdType.DATE.getTypeByte());
    buffer.appendBytes(time.data, time.start, time.start + DATE_LENGTH);
    buffer.appendBytes(time.data, zoneStart, time.end);
    return result.setId(InlineLiterals.encode(buffer.getData(), 0, buffer.getSizeInBytes()));
  }
}
