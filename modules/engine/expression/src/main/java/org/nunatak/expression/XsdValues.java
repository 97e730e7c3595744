package org.nunatak.expression;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.saxon.lib.ConversionRules;
import net.sf.saxon.str.StringView;
import net.sf.saxon.type.BuiltInAtomicType;
import net.sf.saxon.type.BuiltInType;
import net.sf.saxon.type.Converter;
import net.sf.saxon.value.AtomicValue;
import net.sf.saxon.value.BigDecimalValue;
import net.sf.saxon.value.BooleanValue;
import net.sf.saxon.value.DecimalValue;
import net.sf.saxon.value.DoubleValue;
import net.sf.saxon.value.FloatValue;
import net.sf.saxon.value.IntegerValue;
import net.sf.saxon.value.StringValue;
import net.sf.saxon.value.Whitespace;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermKind;
import org.nunatak.term.XsdType;

/** Converts between literals and Saxon's values of the XML Schema 1.1 datatypes. */
final class XsdValues {
  private static final ConversionRules RULES = ConversionRules.DEFAULT;
  private static final Pattern LONG_FIELD = Pattern.compile("[PYMTH][0-9]{9}");
  private static final Pattern LONG_FRACTION = Pattern.compile("(\\.[0-9]{9})[0-9]++");
  private static final Pattern DURATION_FIELDS =
      Pattern.compile(
          "\\s*+(-?P(?:\\d++Y)?(?:\\d++M)?)(?:(\\d++)D)?"
              + "(?:T(?=\\d)(?:(\\d++)H)?(?:(\\d++)M)?(?:(\\d++(?:\\.\\d++)?)S)?)?\\s*+");

  /** The seconds per unit of groups 2 to 5 of {@link #DURATION_FIELDS}. */
  private static final int[] FIELD_SECONDS = {86_400, 3600, 60, 1};

  private static final Pattern LANGUAGE_TAG =
      Pattern.compile("[a-zA-Z]{1,8}+(?:-[a-zA-Z0-9]{1,8}+)*+");

  private XsdValues() {}

  /** Returns the datatype with {@code iri}, or null if it is no XSD type that RDF can use. */
  static @Nullable BuiltInAtomicType findType(String iri) {
    return iri.startsWith(XsdType.NAMESPACE)
            && BuiltInType.getSchemaTypeByLocalName(iri.substring(XsdType.NAMESPACE.length()))
                instanceof BuiltInAtomicType type
            && !type.isAbstract()
            && !type.isNamespaceSensitive()
            && !type.equals(BuiltInAtomicType.UNTYPED_ATOMIC)
        ? type
        : null;
  }

  /** Returns the XSD datatype of a literal that is no string, or null if it has another one. */
  static @Nullable BuiltInAtomicType findType(Value literal) {
    XsdType type = XsdType.fromTypeByte(literal.getTypeByte());
    return findType(type != null ? type.getIri() : literal.getSuffix().toString());
  }

  /**
   * Returns the value of {@code term}, without any language tag. Returns null if it is no literal,
   * is ill-typed, has an unknown datatype or is an oversized number.
   */
  static @Nullable AtomicValue createValue(Value term) {
    if (term.isStringLiteral()) {
      return new StringValue(term.getText().toString());
    }
    if (term.getKind() != TermKind.NUMERIC) {
      BuiltInAtomicType type = term.isLiteral() ? findType(term) : null;
      return type == null ? null : parseText(term.getText(), type);
    }
    return switch (term.getNumberType()) {
      case NONE -> null;
      case FLOAT -> new FloatValue((float) term.getDouble());
      case DOUBLE -> new DoubleValue(term.getDouble());
      default ->
          term.isOversized()
              ? null
              : term.isInteger()
                  ? IntegerValue.makeIntegerValue(term.getDecimal().toBigInteger())
                  : new BigDecimalValue(term.getDecimal());
    };
  }

  /** Returns the value of the lexical form {@code text} in {@code type}, or null if it has none. */
  static @Nullable AtomicValue parseText(Text text, BuiltInAtomicType type) {
    if (type.equals(BuiltInAtomicType.LANGUAGE)) {
      return parseLanguage(text.toString());
    }
    BuiltInAtomicType primitiveType = type.getPrimitiveAtomicType();
    boolean hasDecimalDigits =
        type.isNumericType()
            ? !primitiveType.equals(BuiltInAtomicType.DOUBLE)
                && !primitiveType.equals(BuiltInAtomicType.FLOAT)
            : type.isDurationType()
                || primitiveType.equals(BuiltInAtomicType.DATE_TIME)
                || primitiveType.equals(BuiltInAtomicType.TIME);
    if (hasDecimalDigits && text.getLength() > LongNumerals.MAX_EXACT_DIGIT_COUNT) {
      // Saxon takes quadratic time in the number of digits.
      return null;
    }
    String lexicalForm =
        type.isDurationType() ? carryDays(truncateFraction(text.toString())) : text.toString();
    try {
      return type.getStringConverter(RULES).convertString(StringView.of(lexicalForm))
              instanceof AtomicValue value
          ? value
          : null;
    } catch (IllegalArgumentException | ArithmeticException outOfRange) {
      return null;
    }
  }

  /**
   * Returns the xsd:language value of {@code lexicalForm}, or null if it has none. Saxon's
   * converter keeps backtracking state for each subtag, which the possessive {@link #LANGUAGE_TAG}
   * does not.
   */
  private static @Nullable AtomicValue parseLanguage(String lexicalForm) {
    String tag = Whitespace.trim(lexicalForm);
    return LANGUAGE_TAG.matcher(tag).matches()
        ? new StringValue(tag, BuiltInAtomicType.LANGUAGE)
        : null;
  }

  /** Saxon cuts the seconds of a time to nine fraction digits, but refuses a duration with more. */
  private static String truncateFraction(String duration) {
    return LONG_FRACTION.matcher(duration).replaceFirst("$1");
  }

  /**
   * Moves all whole days of a long duration into its day field. Saxon refuses a field of 2^31 or
   * more, as in a Unix time after 2038 that is written in seconds, but overflows where only the sum
   * of the fields has that many days.
   */
  private static String carryDays(String duration) {
    Matcher fields = DURATION_FIELDS.matcher(duration);
    if (!LONG_FIELD.matcher(duration).find() || !fields.matches()) {
      return duration;
    }
    BigDecimal seconds = BigDecimal.ZERO;
    for (int index = 0; index < FIELD_SECONDS.length; index++) {
      String field = fields.group(index + 2);
      if (field != null) {
        seconds =
            seconds.add(new BigDecimal(field).multiply(BigDecimal.valueOf(FIELD_SECONDS[index])));
      }
    }
    if (seconds.signum() == 0) {
      return duration;
    }
    BigDecimal[] daysAndSeconds = seconds.divideAndRemainder(BigDecimal.valueOf(FIELD_SECONDS[0]));
    return "%s%sDT%sS"
        .formatted(
            fields.group(1), daysAndSeconds[0].toBigInteger(), daysAndSeconds[1].toPlainString());
  }

  /** Returns the converter of the XPath cast of {@code value}, or null if XPath has none. */
  static @Nullable Converter findConverter(AtomicValue value, BuiltInAtomicType type) {
    return RULES.getConverter(value.getItemType(), type);
  }

  /** Returns the XPath cast of {@code value} to {@code type}, or null for an error. */
  static @Nullable AtomicValue castValue(AtomicValue value, BuiltInAtomicType type) {
    if (type.equals(BuiltInAtomicType.LANGUAGE)) {
      return parseLanguage(value.getStringValue());
    }
    Converter converter = findConverter(value, type);
    return converter != null && converter.convert(value) instanceof AtomicValue cast ? cast : null;
  }

  /** Sets {@code result} to the canonical literal of {@code value}, and returns it. */
  static Value storeValue(AtomicValue value, Value result) {
    BuiltInAtomicType type = (BuiltInAtomicType) value.getItemType();
    return switch (value) {
      case BooleanValue truth -> result.setBoolean(truth.getBooleanValue());
      case DoubleValue number ->
          result.setFloatingPoint(NumberType.DOUBLE, number.getDoubleValue());
      case FloatValue number -> result.setFloatingPoint(NumberType.FLOAT, number.getFloatValue());
      case BigDecimalValue number -> result.setDecimal(number.getDecimalValue());
      case DecimalValue number when type.equals(BuiltInAtomicType.INTEGER) ->
          result.setInteger(number.getDecimalValue());
      default -> storeText(value.getStringValue(), type, result);
    };
  }

  /**
   * Sets {@code result} to the literal of {@code type} with {@code lexicalForm}, and returns it.
   */
  static Value storeText(String lexicalForm, BuiltInAtomicType type, Value result) {
    byte[] text = lexicalForm.getBytes(StandardCharsets.UTF_8);
    StringFunctions.checkLength(text.length);
    if (type.equals(BuiltInAtomicType.STRING)) {
      return result.setText(TermBytes.STRING, text, 0, text.length);
    }
    byte[] iri = (XsdType.NAMESPACE + type.getName()).getBytes(StandardCharsets.UTF_8);
    return result.setTypedLiteral(Text.wrapBytes(text), Text.wrapBytes(iri));
  }

  /** Returns whether the integer {@code number} is in the range of {@code type}. */
  static boolean isInRange(BigDecimal number, BuiltInAtomicType type) {
    // Every bound of a built-in type has at most 20 digits.
    BigDecimal bound = BigDecimal.TEN.pow(20);
    BigDecimal clamped = number.min(bound).max(bound.negate());
    return castValue(IntegerValue.makeIntegerValue(clamped.toBigInteger()), type) != null;
  }
}
