package org.nunatak.expression;

import com.google.common.base.Ascii;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import net.sf.saxon.type.BuiltInAtomicType;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_NumAbs;
import org.apache.jena.sparql.expr.E_NumCeiling;
import org.apache.jena.sparql.expr.E_NumFloor;
import org.apache.jena.sparql.expr.E_NumRound;
import org.apache.jena.sparql.expr.E_StrAfter;
import org.apache.jena.sparql.expr.E_StrBefore;
import org.apache.jena.sparql.expr.E_StrConcat;
import org.apache.jena.sparql.expr.E_StrContains;
import org.apache.jena.sparql.expr.E_StrEncodeForURI;
import org.apache.jena.sparql.expr.E_StrEndsWith;
import org.apache.jena.sparql.expr.E_StrLength;
import org.apache.jena.sparql.expr.E_StrLowerCase;
import org.apache.jena.sparql.expr.E_StrStartsWith;
import org.apache.jena.sparql.expr.E_StrSubstring;
import org.apache.jena.sparql.expr.E_StrUpperCase;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.XsdType;

/** The functions that a query can call by IRI. All are pure, and take about linear time. */
public final class Functions {
  static final String FN_NAMESPACE = "http://www.w3.org/2005/xpath-functions#";
  static final String MATH_NAMESPACE = "http://www.w3.org/2005/xpath-functions/math#";

  /** How a function is evaluated. */
  sealed interface Definition
      permits Alias, XPath, TimeAccessor, Builtin, WordFunction, WordFunction.Lenient {}

  /** As the expression that {@code rewrite} builds from the arguments. */
  record Alias(Function<List<Expr>, Expr> rewrite) implements Definition {}

  /** By an {@link XPathCall}. */
  record XPath(String source) implements Definition {}

  /** As the accessor {@code field}, for operands of the primitive {@code type} only. */
  record TimeAccessor(TimeFields field, BuiltInAtomicType type) implements Definition {}

  /** By an evaluator of its own. */
  enum Builtin implements Definition {
    CAST,
    MATCHES,
    REPLACE,
    TRANSLATE,
    SCOPED_BLANK_NODE,
    EQUALITY_KEY,
    PARTIAL_PRODUCT
  }

  private record Signature(String iri, int argumentCount) {}

  private static final Map<Signature, Definition> DEFINITIONS = new HashMap<>();

  static {
    define(Expression.SCOPED_BLANK_NODE_IRI, 2, Builtin.SCOPED_BLANK_NODE);
    define(Expression.EQUALITY_KEY_IRI, 1, Builtin.EQUALITY_KEY);
    define(Expression.PARTIAL_PRODUCT_IRI, 2, Builtin.PARTIAL_PRODUCT);
    defineWordFunctions();
    defineNumericFunctions();
    defineStringFunctions();
    defineTemporalFunctions();
    defineAlias("true", 0, _ -> NodeValue.TRUE);
    defineAlias("false", 0, _ -> NodeValue.FALSE);
    defineAlias("not", 1, a -> new E_LogicalNot(a.get(0)));
    defineAlias("boolean", 1, a -> new E_LogicalNot(new E_LogicalNot(a.get(0))));
  }

  private Functions() {}

  /** Throws an {@code INVALID_INPUT} exception that names the function unless it is defined. */
  public static void checkCall(E_Function call) {
    getDefinition(call);
  }

  static Definition getDefinition(E_Function call) {
    String iri = call.getFunctionIRI();
    Definition definition = findDefinition(iri, call.numArgs());
    if (definition != null) {
      return definition;
    }
    boolean isKnown =
        XsdValues.findType(iri) != null
            || DEFINITIONS.keySet().stream().anyMatch(signature -> signature.iri.equals(iri));
    throw new StoreException(
        StoreException.Code.INVALID_INPUT,
        isKnown
            ? "the function <%s> does not take %d arguments".formatted(iri, call.numArgs())
            : "unknown function <%s>".formatted(iri));
  }

  private static @Nullable Definition findDefinition(String iri, int argumentCount) {
    if (iri.equals(WordFunction.SCORE.getIri())
        && argumentCount >= WordFunction.COMMON_ARGUMENT_COUNT) {
      return WordFunction.SCORE;
    }
    if (iri.endsWith(WordFunction.LENIENT_SUFFIX)) {
      String strictIri = iri.substring(0, iri.length() - WordFunction.LENIENT_SUFFIX.length());
      return !strictIri.endsWith(WordFunction.LENIENT_SUFFIX)
              && findDefinition(strictIri, argumentCount) instanceof WordFunction function
          ? new WordFunction.Lenient(function)
          : null;
    }
    if (iri.equals(WordFunction.SEARCH.getIri())) {
      return WordFunction.SEARCH;
    }
    if (iri.equals(FN_NAMESPACE + "concat")) {
      return new Alias(Functions::createConcatenation);
    }
    return argumentCount == 1
            && iri.startsWith(XsdType.NAMESPACE)
            && XsdValues.findType(iri) != null
        ? Builtin.CAST
        : DEFINITIONS.get(new Signature(iri, argumentCount));
  }

  private static Expr createConcatenation(List<Expr> arguments) {
    ExprList strings = new ExprList();
    arguments.forEach(argument ->
        strings.add(new E_Function(XsdType.NAMESPACE + "string", new ExprList(argument))));
    return new E_StrConcat(strings);
  }

  private static void defineWordFunctions() {
    int argumentCount = WordFunction.COMMON_ARGUMENT_COUNT;
    define(WordFunction.MATCHES.getIri(), argumentCount, WordFunction.MATCHES);
    define(WordFunction.HAS_PHRASE.getIri(), argumentCount + 1, WordFunction.HAS_PHRASE);
    define(WordFunction.HASH.getIri(), 1, WordFunction.HASH);
    Alias contains =
        new Alias(a ->
            WordFunction.MATCHES.createCall(
                a.get(0), a.get(1), WordQuery.Dialect.VIRTUOSO, List.of()));
    WordFunction.VIRTUOSO_IRIS.forEach(iri -> define(iri, 2, contains));
  }

  private static void defineNumericFunctions() {
    defineAlias("abs", 1, a -> new E_NumAbs(a.get(0)));
    defineAlias("ceiling", 1, a -> new E_NumCeiling(a.get(0)));
    defineAlias("floor", 1, a -> new E_NumFloor(a.get(0)));
    defineAlias("round", 1, a -> new E_NumRound(a.get(0)));
    defineXPath(1, "number", "round-half-to-even");
    for (String name : List.of("round", "round-half-to-even")) {
      // No operand has a digit beyond these bounds, and the cost grows with the precision.
      String precision =
          "max((-%d, min((%<d, $b treat as xs:integer))))".formatted(2 * Value.MAX_DIGIT_COUNT + 1);
      // Saxon's rounding of a 64-bit integer overflows, so an integer is rounded as a decimal.
      String source =
          "if ($a instance of xs:integer) then xs:integer(%1$s($a * 1.0, %2$s)) else %1$s($a, %2$s)"
              .formatted(name, precision);
      define(FN_NAMESPACE + name, 2, new XPath(source));
    }
    define(FN_NAMESPACE + "numeric-mod", 2, new XPath("$a mod $b"));
    define(FN_NAMESPACE + "numeric-integer-divide", 2, new XPath("$a idiv $b"));
    define(
        FN_NAMESPACE + "format-number",
        2,
        new XPath("if (string-length($b) le 1000) then format-number($a, $b) else ()"));
    define(MATH_NAMESPACE + "pi", 0, new XPath("math:pi()"));
    for (String name :
        List.of(
            "exp", "exp10", "log", "log10", "sqrt", "sin", "cos", "tan", "asin", "acos", "atan")) {
      define(MATH_NAMESPACE + name, 1, new XPath("math:%s($a)".formatted(name)));
    }
    define(MATH_NAMESPACE + "pow", 2, new XPath("math:pow($a, $b)"));
    define(MATH_NAMESPACE + "atan2", 2, new XPath("math:atan2($a, $b)"));
  }

  private static void defineStringFunctions() {
    defineAlias("contains", 2, a -> new E_StrContains(a.get(0), a.get(1)));
    defineAlias("starts-with", 2, a -> new E_StrStartsWith(a.get(0), a.get(1)));
    defineAlias("ends-with", 2, a -> new E_StrEndsWith(a.get(0), a.get(1)));
    defineAlias("substring", 2, a -> new E_StrSubstring(a.get(0), a.get(1), null));
    defineAlias("substring", 3, a -> new E_StrSubstring(a.get(0), a.get(1), a.get(2)));
    defineAlias("substring-before", 2, a -> new E_StrBefore(a.get(0), a.get(1)));
    defineAlias("substring-after", 2, a -> new E_StrAfter(a.get(0), a.get(1)));
    defineAlias("string-length", 1, a -> new E_StrLength(a.get(0)));
    defineAlias("upper-case", 1, a -> new E_StrUpperCase(a.get(0)));
    defineAlias("lower-case", 1, a -> new E_StrLowerCase(a.get(0)));
    defineAlias("encode-for-uri", 1, a -> new E_StrEncodeForURI(a.get(0)));
    defineAlias("string", 1, a -> new E_Function(XsdType.NAMESPACE + "string", new ExprList(a)));
    define(FN_NAMESPACE + "matches", 2, Builtin.MATCHES);
    define(FN_NAMESPACE + "matches", 3, Builtin.MATCHES);
    define(FN_NAMESPACE + "replace", 3, Builtin.REPLACE);
    define(FN_NAMESPACE + "replace", 4, Builtin.REPLACE);
    define(FN_NAMESPACE + "translate", 3, Builtin.TRANSLATE);
    defineXPath(
        1,
        "normalize-space",
        "normalize-unicode",
        "iri-to-uri",
        "escape-html-uri",
        "codepoints-to-string");
    defineXPath(2, "normalize-unicode", "compare", "codepoint-equal", "contains-token");
  }

  private static void defineTemporalFunctions() {
    for (TimeFields field : EnumSet.range(TimeFields.YEAR, TimeFields.TIMEZONE)) {
      for (BuiltInAtomicType type :
          List.of(BuiltInAtomicType.DATE_TIME, BuiltInAtomicType.DATE, BuiltInAtomicType.TIME)) {
        if (field.isFieldOf(type)) {
          String name = Ascii.toLowerCase(field.name()) + "-from-" + type.getName();
          define(FN_NAMESPACE + name, 1, new TimeAccessor(field, type));
        }
      }
    }
    for (String field : List.of("years", "months", "days", "hours", "minutes", "seconds")) {
      defineXPath(1, field + "-from-duration");
    }
    for (String type : List.of("dateTime", "date", "time")) {
      defineXPath(1, "adjust-" + type + "-to-timezone");
      defineXPath(2, "adjust-" + type + "-to-timezone");
    }
    defineXPath(0, "implicit-timezone");
    defineXPath(2, "dateTime");
  }

  private static void defineXPath(int argumentCount, String... names) {
    String arguments = String.join(", ", List.of("$a", "$b").subList(0, argumentCount));
    for (String name : names) {
      define(FN_NAMESPACE + name, argumentCount, new XPath(name + "(" + arguments + ")"));
    }
  }

  private static void defineAlias(
      String name, int argumentCount, Function<List<Expr>, Expr> rewrite) {
    define(FN_NAMESPACE + name, argumentCount, new Alias(rewrite));
  }

  private static void define(String iri, int argumentCount, Definition definition) {
    DEFINITIONS.put(new Signature(iri, argumentCount), definition);
  }
}
