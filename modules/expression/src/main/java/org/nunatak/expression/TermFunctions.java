package org.nunatak.expression;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.jena.sparql.expr.E_DateTimeDay;
import org.apache.jena.sparql.expr.E_DateTimeHours;
import org.apache.jena.sparql.expr.E_DateTimeMonth;
import org.apache.jena.sparql.expr.E_DateTimeYear;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDates;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;
import org.nunatak.term.XsdType;

/** Functions that take terms apart or create them. Each returns null for a type error. */
final class TermFunctions {
  private static final int MILLIS_PER_MINUTE = 60_000;
  private static final byte[] XSD_STRING =
      (XsdType.NAMESPACE + "string").getBytes(StandardCharsets.UTF_8);
  private static final byte[] LANG_STRING =
      (RDF.uri + "langString").getBytes(StandardCharsets.UTF_8);

  private TermFunctions() {}

  static @Nullable Value getString(Value term, Value result) {
    return switch (term.getKind()) {
      case BLANK -> null;
      case STRING -> term;
      default -> setText(result, TermBytes.STRING, term.getText());
    };
  }

  static @Nullable Value getLanguage(Value term, Value result) {
    return switch (term.getKind()) {
      case IRI, BLANK -> null;
      case LANGUAGE_STRING -> setText(result, TermBytes.STRING, term.getSuffix());
      default -> result.setText(TermBytes.STRING, XSD_STRING, 0, 0);
    };
  }

  static @Nullable Value getDatatype(Value term, Value result) {
    if (!term.isLiteral()) {
      return null;
    }
    byte[] iri;
    if (term.isStringLiteral()) {
      iri = term.getKind() == TermKind.STRING ? XSD_STRING : LANG_STRING;
    } else {
      XsdType type =
          TermIds.isInline(term.getId())
              ? InlineLiterals.getType(term.getId())
              : XsdType.fromTypeByte(term.getTypeByte());
      if (type == null) {
        return setText(result, TermBytes.IRI, term.getSuffix());
      }
      iri = type.getIriBytes();
    }
    return result.setText(TermBytes.IRI, iri, 0, iri.length);
  }

  /** Evaluates YEAR, MONTH, DAY, HOURS or MINUTES to a canonical integer. */
  static @Nullable Value getTimeField(ExprFunction function, Value time, Value result) {
    if (TermIds.isInline(time.getId()) && time.getKind() == TermKind.TEMPORAL) {
      long id = time.getId();
      int minutes =
          TermIds.getTag(id) == TermIds.TAG_DATE_TIME
              ? InlineDates.getLocalMillisOfDay(id) / MILLIS_PER_MINUTE
              : -1;
      int field =
          switch (function) {
            case E_DateTimeYear _ -> InlineDates.getLocalDate(id).getYear();
            case E_DateTimeMonth _ -> InlineDates.getLocalDate(id).getMonthValue();
            case E_DateTimeDay _ -> InlineDates.getLocalDate(id).getDayOfMonth();
            case E_DateTimeHours _ -> Math.floorDiv(minutes, 60);
            default -> minutes % 60;
          };
      if (field >= 0) {
        return result.setInteger(field);
      }
    }
    Value field = JenaFunctions.callFunction(function, List.of(time), result);
    return field == null || field.getNumberType() != NumberType.INTEGER
        ? field
        : result.setInteger(field.getExactValue());
  }

  /** Returns an integer that is the same for two terms if {@code =} can be true for them. */
  static Value computeEqualityKey(Value term, Value result) {
    long hash;
    if (term.getNumberType() != NumberType.NONE) {
      // A comparison promotes to xsd:float at worst. Adding zero removes the sign of a zero.
      hash = (long) Float.floatToIntBits((float) term.getDouble() + 0.0f) << Integer.SIZE;
    } else if (!term.isLiteral() || term.isStringLiteral()) {
      Text text = term.getText();
      hash = TermBytes.computeHash(text.data, text.start, text.end);
    } else if (term.getKind() == TermKind.TEMPORAL) {
      hash = hashBytes(SortKeys.createKey(term));
    } else {
      NodeValue value = term.getNodeValue();
      hash = value.isString() ? hashBytes(value.getString().getBytes(StandardCharsets.UTF_8)) : 0;
    }
    return result.setInteger(hash >> (Long.SIZE - TermIds.PAYLOAD_BITS));
  }

  private static long hashBytes(byte[] bytes) {
    return TermBytes.computeHash(bytes, 0, bytes.length);
  }

  static Value createBlankNode(Value result) {
    byte[] label = BlankNodeLabels.createLabel();
    return result.setText(TermBytes.BLANK, label, 0, label.length);
  }

  /**
   * Returns the blank node for {@code name} in the solution that {@code solutionKey} identifies.
   */
  static @Nullable Value createNamedBlankNode(Value name, Value solutionKey, Value result) {
    if (name.getKind() != TermKind.STRING) {
      return null;
    }
    Text text = name.getText();
    String label =
        solutionKey.getText().toString()
            + Hashing.murmur3_128().hashBytes(text.data, text.start, text.getLength());
    byte[] bytes = label.getBytes(StandardCharsets.UTF_8);
    return result.setText(TermBytes.BLANK, bytes, 0, bytes.length);
  }

  private static Value setText(Value result, byte typeByte, Text text) {
    return result.setText(typeByte, text.data, text.start, text.end);
  }
}
