package org.nunatak.expression;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.regex.PatternSyntaxException;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_Regex;
import org.apache.jena.sparql.expr.E_Str;
import org.apache.jena.sparql.expr.E_StrContains;
import org.apache.jena.sparql.expr.E_StrEndsWith;
import org.apache.jena.sparql.expr.E_StrLowerCase;
import org.apache.jena.sparql.expr.E_StrStartsWith;
import org.apache.jena.sparql.expr.E_StrUpperCase;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.jspecify.annotations.Nullable;

/**
 * A test of the text of one variable, possibly within STR, LCASE and UCASE.
 *
 * @param arguments the other text or the pattern, and then any flags
 * @param appliesToAllTerms whether STR lets terms other than strings pass
 */
public record TextPredicate(
    Var variable, Operator operator, List<Expr> arguments, boolean appliesToAllTerms) {
  public enum Operator {
    CONTAINS,
    STARTS_WITH,
    ENDS_WITH,
    EQUALS,
    MATCHES,
    MATCHES_WORDS
  }

  /** Text that occurs, apart from case and accents, in a string. */
  public record Fragment(String text, boolean isAtStart, boolean isAtEnd) {}

  /** Returns the predicate that {@code expr} is, or null if it has another form. */
  public static @Nullable TextPredicate fromExpr(Expr expr) {
    return switch (resolveAlias(expr)) {
      case E_StrContains call -> createPredicate(Operator.CONTAINS, call.getArgs());
      case E_StrStartsWith call -> createPredicate(Operator.STARTS_WITH, call.getArgs());
      case E_StrEndsWith call -> createPredicate(Operator.ENDS_WITH, call.getArgs());
      case E_Regex call -> createPredicate(Operator.MATCHES, call.getArgs());
      case E_Function call when Functions.getDefinition(call) == Functions.Builtin.MATCHES ->
          createPredicate(Operator.MATCHES, call.getArgs());
      case E_Function call when Functions.getDefinition(call) == WordFunction.MATCHES ->
          createPredicate(Operator.MATCHES_WORDS, call.getArgs());
      case E_Equals call -> createPredicate(Operator.EQUALS, call.getArgs());
      default -> null;
    };
  }

  /**
   * Returns alternatives such that a string that passes has all fragments of one of them.
   *
   * @param values the text of each of {@link #arguments}
   */
  public List<List<Fragment>> findFragments(List<String> values) {
    checkState(operator != Operator.MATCHES_WORDS, "a search for words has no fragments");
    if (operator != Operator.MATCHES) {
      return List.of(
          List.of(
              new Fragment(
                  values.getFirst(),
                  operator == Operator.STARTS_WITH || operator == Operator.EQUALS,
                  operator == Operator.ENDS_WITH || operator == Operator.EQUALS)));
    }
    try {
      RegexTranslation regex =
          RegexTranslator.translatePattern(
              values.getFirst(), values.size() > 1 ? values.get(1) : "", true);
      boolean isPrefix = regex.form() == RegexTranslation.Form.PREFIX;
      return regex.requiredTexts().stream()
          .map(texts -> texts.stream().map(text -> new Fragment(text, isPrefix, false)).toList())
          .toList();
    } catch (PatternSyntaxException invalidPattern) {
      return List.of();
    }
  }

  private static @Nullable TextPredicate createPredicate(Operator operator, List<Expr> operands) {
    Expr subject = resolveAlias(operands.getFirst());
    if (operator == Operator.EQUALS && subject.isVariable()) {
      // That compares values, and the statement indexes serve it.
      return null;
    }
    boolean appliesToAllTerms = false;
    while (subject instanceof E_Str
        || subject instanceof E_StrLowerCase
        || subject instanceof E_StrUpperCase) {
      appliesToAllTerms = subject instanceof E_Str;
      subject = resolveAlias(((ExprFunction) subject).getArg(1));
    }
    return subject.isVariable()
        ? new TextPredicate(
            subject.asVar(), operator, operands.subList(1, operands.size()), appliesToAllTerms)
        : null;
  }

  private static Expr resolveAlias(Expr expr) {
    return expr instanceof E_Function call
            && Functions.getDefinition(call) instanceof Functions.Alias alias
        ? alias.rewrite().apply(call.getArgs())
        : expr;
  }
}
