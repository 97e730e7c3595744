package org.nunatak.sparql.syntax;

import com.google.common.base.Utf8;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.vocabulary.XSD;
import org.nunatak.expression.WordFunction;
import org.nunatak.query.execution.ServiceInputs;

/**
 * Substitutes the outer row of an EXISTS, and the time of the query, into the text of a SERVICE
 * pattern.
 *
 * <p>A group that binds a substituted variable is restricted to its value, and an expression reads
 * the value itself. Thus no operand of a MINUS gains a variable that the other one has. In a
 * subquery, only the variables that it projects are substituted.
 *
 * <p>A pattern with a {@code bif:contains} search gets no literal from VALUES: the endpoint would
 * test that instead of searching its own strings.
 */
final class ServiceSubstitution {
  private static final Set<String> PATH_MODIFIERS = Set.of("+", "*", "?");
  private static final Set<String> COMPARISONS =
      Set.of("=", "!=", "<", "<=", ">", ">=", "IN", "NOT");

  /** The keywords with one argument whose result is the same for all blank nodes. */
  private static final Set<String> LABEL_INDEPENDENT_CALLS =
      Set.of(
          "ISBLANK",
          "ISIRI",
          "ISURI",
          "ISLITERAL",
          "ISNUMERIC",
          "STR",
          "LANG",
          "DATATYPE",
          "ASC",
          "DESC");

  private static final String VALUES_BLOCK = " VALUES ?%1$s { %2$s }";

  /** Restricts a group whose triple patterns bind the variable. */
  private static final String SAME_TERM_FILTER = " FILTER(sameTerm(?%1$s, %2$s))";

  /** Binds the variable in every solution if a triple pattern can bind it in any. */
  private static final String STORED_TERM_LOOKUP =
      " OPTIONAL { SELECT DISTINCT ?%1$s { VALUES ?%1$s { %2$s }"
          + " { [] ?%1$s_p ?%1$s } UNION { GRAPH ?%1$s_g { [] ?%1$s_p ?%1$s } } } }";

  private final List<String> tokens;
  private final Binding outerRow;
  private final LongConsumer textReserver;

  private final boolean hasSearch;

  /** The replacement of each token. */
  private final String[] output;

  private int index;

  private ServiceSubstitution(List<String> tokens, ServiceInputs inputs) {
    this.tokens = tokens;
    this.outerRow = inputs.substitution();
    this.textReserver = inputs.textReserver();
    this.hasSearch =
        IntStream.range(1, tokens.size())
            .anyMatch(end -> isSearchPredicate(tokens.get(end - 1), tokens.get(end)));
    this.output = tokens.toArray(String[]::new);
    for (int offset = 0; offset < output.length; offset++) {
      if (tokens.get(offset).equalsIgnoreCase("NOW")) {
        output[offset] = "COALESCE";
        output[offset + 1] = "(\"%s\"^^<%s>)".formatted(inputs.now(), XSD.NS + "dateTime");
      }
    }
  }

  /** Returns the text of the pattern {@code tokens} after the substitution of {@code inputs}. */
  static String substituteVariables(List<String> tokens, ServiceInputs inputs) {
    ServiceSubstitution substitution = new ServiceSubstitution(tokens, inputs);
    Set<String> names = new LinkedHashSet<>();
    inputs.substitution().forEach((variable, _) -> names.add(variable.getName()));
    if (!names.isEmpty()) {
      substitution.readGroup(names, new LinkedHashSet<>());
    }
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < tokens.size(); index++) {
      // rdflib accepts no space before a path modifier. An arithmetic operator needs none either.
      boolean needsSpace =
          index > 0
              && !(PATH_MODIFIERS.contains(tokens.get(index)) && endsPath(tokens.get(index - 1)));
      text.append(needsSpace ? " " : "").append(substitution.output[index]);
    }
    return text.toString();
  }

  private static boolean isSearchPredicate(String token, String nextToken) {
    return token.startsWith("<")
        && token.endsWith(">")
        && WordFunction.VIRTUOSO_IRIS.contains(token.substring(1, token.length() - 1))
        && !nextToken.startsWith("(");
  }

  private static boolean endsPath(String token) {
    return token.equals(")") || token.equals("a") || (token.startsWith("<") && token.endsWith(">"));
  }

  /**
   * Reads a group with its braces.
   *
   * @param names the variables to substitute
   * @param scopeNames receives those of {@code names} that a solution of the group may bind
   */
  private void readGroup(Set<String> names, Set<String> scopeNames) {
    int startIndex = index++;
    Set<String> assignedNames = new LinkedHashSet<>();
    if (isAt("SELECT")) {
      readSubquery(selectProjectedNames(names), scopeNames, assignedNames);
      if (!assignedNames.isEmpty()) {
        output[startIndex] += " {";
        output[index - 1] += " }";
      }
    } else {
      readElements(names, scopeNames, assignedNames);
    }
    // A join would also bind the variable where an error or UNDEF has left it unbound.
    for (String name : assignedNames) {
      output[index - 1] +=
          isBlank(name)
              ? " FILTER(!BOUND(?%s))".formatted(name)
              : " FILTER(!BOUND(?%1$s) || sameTerm(?%1$s, %2$s))"
                  .formatted(name, formatValue(name));
    }
    scopeNames.addAll(assignedNames);
    index++;
  }

  /** Reads up to the closing brace; {@code assignedNames} receives those of BIND and VALUES. */
  private void readElements(Set<String> names, Set<String> scopeNames, Set<String> assignedNames) {
    int startIndex = index - 1;
    Set<String> matchedNames = new LinkedHashSet<>();
    boolean hasMinus = false;
    while (!isAt("}")) {
      if (isAt("{")) {
        readGroup(names, scopeNames);
      } else if (skipToken("MINUS")) {
        hasMinus = true;
        readGroup(names, new LinkedHashSet<>());
      } else if (skipToken("VALUES")) {
        readValues(names, assignedNames);
      } else if (skipToken("FILTER") || skipToken("BIND")) {
        // An empty argument list is a single token.
        while (!tokens.get(index).startsWith("(") && !isAt("{")) {
          index++;
        }
        readExpression(names, assignedNames);
      } else {
        collectName(names, matchedNames);
      }
    }
    // A variable that is bound from the start would change a MINUS or break a BIND.
    boolean joinsAtEnd = hasMinus || !Collections.disjoint(matchedNames, assignedNames);
    output[joinsAtEnd ? index - 1 : startIndex] += formatValues(matchedNames, SAME_TERM_FILTER);
    scopeNames.addAll(matchedNames);
  }

  /** Reads up to the closing brace; {@code assignedNames} receives the variables after AS. */
  private void readSubquery(Set<String> names, Set<String> scopeNames, Set<String> assignedNames) {
    boolean comparesRows = false;
    while (!isAt("{")) {
      comparesRows |= isAt("DISTINCT");
      readClauseItem(names, assignedNames);
    }
    int patternStartIndex = index;
    Set<String> patternNames = new LinkedHashSet<>();
    readGroup(names, patternNames);
    int patternEndIndex = index - 1;
    Set<String> joinedNames = new LinkedHashSet<>();
    boolean isInGroupClause = false;
    boolean isInOrderClause = false;
    while (!isAt("}")) {
      isInGroupClause = isAt("GROUP") || (isInGroupClause && !isAt("HAVING"));
      comparesRows |= isInGroupClause;
      isInOrderClause |= isAt("ORDER");
      if (skipToken("VALUES")) {
        readValues(names, joinedNames);
      } else if (isInOrderClause && isAtBlankVariable(names)) {
        // No solution binds the variable, so it is a constant sort key as it stands.
        index++;
      } else if (isInOrderClause) {
        readExpression(names, assignedNames);
      } else if (isInGroupClause && isAtParenthesizedKey()) {
        readExpression(Set.of(), assignedNames);
      } else {
        readClauseItem(names, assignedNames);
      }
    }
    // Solutions must not differ in whether they bind a substituted variable.
    Set<String> comparedNames = new LinkedHashSet<>();
    if (comparesRows) {
      patternNames.stream()
          .filter(name -> !isBlank(name) && !joinedNames.contains(name))
          .forEach(comparedNames::add);
    }
    if (!joinedNames.isEmpty() || !comparedNames.isEmpty()) {
      output[patternStartIndex] = "{ " + output[patternStartIndex];
      output[patternEndIndex] +=
          formatValues(joinedNames, VALUES_BLOCK)
              + formatValues(comparedNames, STORED_TERM_LOOKUP)
              + " }";
    }
    scopeNames.addAll(patternNames);
    scopeNames.addAll(joinedNames);
  }

  /** Returns those of {@code names} that the SELECT clause at the current token projects. */
  private Set<String> selectProjectedNames(Set<String> names) {
    Set<String> projectedNames = new LinkedHashSet<>();
    int parenthesisDepth = 0;
    for (int offset = index; parenthesisDepth > 0 || !tokens.get(offset).equals("{"); offset++) {
      String token = tokens.get(offset);
      boolean isProjected = parenthesisDepth == 0 || tokens.get(offset - 1).equalsIgnoreCase("AS");
      if (token.equals("(")) {
        parenthesisDepth++;
      } else if (token.equals(")")) {
        parenthesisDepth--;
      } else if (isProjected && token.equals("*")) {
        return names;
      } else if (isProjected && names.contains(getVariableName(token))) {
        projectedNames.add(getVariableName(token));
      }
    }
    return projectedNames;
  }

  /** A variable outside parentheses is a projection or a group key, and stays. */
  private void readClauseItem(Set<String> names, Set<String> assignedNames) {
    readExpression(getVariableName(tokens.get(index)).isEmpty() ? names : Set.of(), assignedNames);
  }

  /** Returns whether the next group key is {@code (?v)}, which is no argument list. */
  private boolean isAtParenthesizedKey() {
    String previous = tokens.get(index - 1);
    return isAt("(")
        && tokens.get(index + 2).equals(")")
        && (previous.equalsIgnoreCase("BY")
            || previous.endsWith(")")
            || previous.equals("}")
            || !getVariableName(previous).isEmpty());
  }

  /** Reads one token of an expression, or all up to the matching parenthesis or brace. */
  private void readExpression(Set<String> names, Set<String> assignedNames) {
    String name = getVariableName(tokens.get(index));
    if (isAt("{")) {
      readGroup(names, new LinkedHashSet<>());
    } else if (skipToken("(")) {
      while (!skipToken(")")) {
        readExpression(names, assignedNames);
      }
    } else if (skipToken("AS")) {
      collectName(names, assignedNames);
    } else if (!names.contains(name)) {
      index++;
    } else if (tokens.get(index - 2).equalsIgnoreCase("BOUND")) {
      output[index - 2] = "COALESCE";
      output[index++] = "true";
    } else if (isBlank(name) && ignoresIdentity(names)) {
      output[index++] = "BNODE()";
    } else {
      // Unlike a term, a call is valid in ORDER BY, and no parser compiles it as a REGEX pattern.
      output[index++] = "COALESCE(" + formatValue(name) + ")";
    }
  }

  /**
   * Returns whether a new blank node can replace the one at the current token: its operator neither
   * returns it nor compares it with itself. No other operator accepts a blank node, so only a
   * variable can be an equal operand.
   */
  private boolean ignoresIdentity(Set<String> names) {
    if (COMPARISONS.contains(getKeyword(1))) {
      return !hasSameValue(names, 2);
    }
    if (COMPARISONS.contains(getKeyword(-1))) {
      return !hasSameValue(names, -2);
    }
    if (getKeyword(-2).equals("SAMETERM")) {
      return !hasSameValue(names, 2);
    }
    return (getKeyword(-4).equals("SAMETERM") && getKeyword(-1).equals(","))
        || LABEL_INDEPENDENT_CALLS.contains(getKeyword(-2));
  }

  /** Returns the token at {@code offset} from the current one, in upper case. */
  private String getKeyword(int offset) {
    return tokens.get(Math.max(0, index + offset)).toUpperCase(Locale.ROOT);
  }

  private boolean hasSameValue(Set<String> names, int offset) {
    String otherName = getVariableName(tokens.get(index + offset));
    return names.contains(otherName)
        && outerRow.get(otherName).equals(outerRow.get(getVariableName(tokens.get(index))));
  }

  private boolean isAtBlankVariable(Set<String> names) {
    String name = getVariableName(tokens.get(index));
    return names.contains(name) && isBlank(name);
  }

  private void readValues(Set<String> names, Set<String> target) {
    while (!skipToken("}")) {
      collectName(names, target);
    }
  }

  /** Reads one token, and adds it to {@code target} if it is one of the variables {@code names}. */
  private void collectName(Set<String> names, Set<String> target) {
    String name = getVariableName(tokens.get(index++));
    if (names.contains(name)) {
      target.add(name);
    }
  }

  private boolean isAt(String token) {
    return tokens.get(index).equalsIgnoreCase(token);
  }

  private boolean skipToken(String token) {
    boolean isPresent = isAt(token);
    index += isPresent ? 1 : 0;
    return isPresent;
  }

  /**
   * A local blank node equals no remote term. rdflib would ignore {@code FILTER(false)}.
   *
   * @param searchTemplate formats the name and the value of a literal that a search could test
   */
  private String formatValues(Set<String> names, String searchTemplate) {
    return names.stream()
        .map(name ->
            isBlank(name)
                ? " FILTER(1 = 0)"
                : (hasSearch && outerRow.get(name).isLiteral() ? searchTemplate : VALUES_BLOCK)
                    .formatted(name, formatValue(name)))
        .collect(Collectors.joining());
  }

  private String formatValue(String name) {
    if (isBlank(name)) {
      throw new ServiceInputs.UnsupportedInputException(
          "EXISTS binds ?%s to a blank node, which cannot be sent to a SERVICE".formatted(name));
    }
    Node value = outerRow.get(name);
    List<String> parts =
        value.isURI()
            ? List.of(value.getURI())
            : List.of(
                value.getLiteralLexicalForm(),
                value.getLiteralDatatypeURI(),
                value.getLiteralLanguage());
    textReserver.accept(parts.stream().mapToLong(Utf8::encodedLength).sum());
    return ServiceSource.formatTerm(value);
  }

  private boolean isBlank(String name) {
    return outerRow.get(name).isBlank();
  }

  /** Returns the name of the variable {@code token}, or an empty string for any other token. */
  private static String getVariableName(String token) {
    return token.startsWith("?") || token.startsWith("$") ? token.substring(1) : "";
  }
}
