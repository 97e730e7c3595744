package org.nunatak.expression;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.saxon.type.BuiltInAtomicType;
import org.apache.jena.graph.Node;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermKind;

/**
 * A term with the value that SPARQL expressions give it, for use outside a query. Not thread-safe.
 */
public final class LiteralValue {
  /** The lexical space of xsd:duration, which unlike Saxon's values has no bound on any field. */
  private static final Pattern DURATION =
      Pattern.compile(
          "-?P(?=.)(?<months>(?:\\d++Y)?(?:\\d++M)?)"
              + "(?<seconds>(?:\\d++D)?(?:T(?=.)(?:\\d++H)?(?:\\d++M)?(?:\\d++(?:\\.\\d++)?S)?)?)");

  /**
   * Saxon normalizes whitespace as an XML parser would, which RDF's lexical spaces do not allow.
   */
  private static final Pattern REPLACED_WHITESPACE = Pattern.compile("[\t\n\r]");

  private static final Pattern COLLAPSED_WHITESPACE = Pattern.compile("[\t\n\r]|^ | \\z|  ");

  private final Value value;

  public LiteralValue(Node term) {
    TermBatch terms = TermBatch.fromNodes(List.of(term));
    value =
        new Value()
            .setTerm(
                InlineLiterals.encode(terms.data(), terms.getStart(0), terms.getEnd(0)), terms, 0);
  }

  /** Returns whether a FILTER with {@code this operator other} accepts its solution. */
  public boolean satisfiesComparison(Comparison operator, LiteralValue other) {
    return operator.compareValues(value, other.value) == InlineLiterals.TRUE;
  }

  /**
   * Returns whether both are xsd:dateTime values whose order depends on the zone that one lacks.
   */
  public boolean needsImplicitZone(LiteralValue other) {
    if (value.getKind() != TermKind.TEMPORAL || other.value.getKind() != TermKind.TEMPORAL) {
      return false;
    }
    TimeValue time = TimeValue.fromTerm(value);
    TimeValue otherTime = TimeValue.fromTerm(other.value);
    return time != null
        && otherTime != null
        && time.getPrimitiveType().equals(BuiltInAtomicType.DATE_TIME)
        && TemporalValues.dependsOnMissingZone(time, otherTime);
  }

  /** Returns whether the term has a language tag that matches {@code range}, as in langMatches. */
  public boolean matchesLanguage(String range) {
    if (value.getKind() != TermKind.LANGUAGE_STRING) {
      return false;
    }
    Text tag = value.getSuffix();
    byte[] rangeBytes = range.getBytes(StandardCharsets.UTF_8);
    Value result =
        StringFunctions.matchLanguage(
            new Value().setText(TermBytes.STRING, tag.data, tag.start, tag.end),
            new Value().setText(TermBytes.STRING, rangeBytes, 0, rangeBytes.length),
            new Value());
    return result != null && result.getId() == InlineLiterals.TRUE;
  }

  /**
   * Returns whether the lexical form is outside the lexical space of an XML Schema 1.1 datatype.
   */
  public boolean isIllTyped() {
    BuiltInAtomicType type =
        value.isLiteral() && !value.isStringLiteral() && !Value.isSelfContained(value.getId())
            ? XsdValues.findType(value)
            : null;
    if (type == null || type.equals(BuiltInAtomicType.ANY_URI)) {
      return false;
    }
    String text = value.getText().toString();
    Pattern invalidWhitespace =
        type.equals(BuiltInAtomicType.NORMALIZED_STRING)
            ? REPLACED_WHITESPACE
            : COLLAPSED_WHITESPACE;
    if (invalidWhitespace.matcher(text).find()) {
      return true;
    }
    if (value.getKind() == TermKind.NUMERIC) {
      return value.getNumberType() == NumberType.NONE;
    }
    return type.isDurationType()
        ? !isDuration(text, type)
        : value.getXsdValue() == null && TimeValue.fromTerm(value) == null;
  }

  private static boolean isDuration(String text, BuiltInAtomicType type) {
    Matcher fields = DURATION.matcher(text);
    return fields.matches()
        && (!type.equals(BuiltInAtomicType.DAY_TIME_DURATION) || fields.group("months").isEmpty())
        && (!type.equals(BuiltInAtomicType.YEAR_MONTH_DURATION)
            || fields.group("seconds").isEmpty());
  }
}
