package org.nunatak.sparql.syntax;

import com.google.common.base.Ascii;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Substitutes the outer row of an EXISTS into the text of a SERVICE pattern.
 *
 * <p>A group that binds a substituted variable is joined with its value. An expression instead
 * reads a fresh variable of its own group. Thus no operand of a MINUS gains a variable that the
 * other one has. Subqueries have a scope of their own, and are only joined with the value.
 */
final class ServiceSubstitution {
  /** A group whose closing brace has not been read. */
  private static final class Group {
    final int startIndex;
    final Set<String> boundNames = new LinkedHashSet<>();
    final Map<String, String> freshVariablesByName = new LinkedHashMap<>();

    /** Whether a variable that is bound from the start would change a MINUS or break a BIND. */
    boolean joinsAtEnd;

    boolean isInExpression;
    int parenthesisDepth;

    Group(int startIndex) {
      this.startIndex = startIndex;
    }
  }

  private final List<String> tokens;
  private final Map<String, String> termsByName;
  private final Set<String> usedNames = new LinkedHashSet<>();
  private final Deque<Group> groups = new ArrayDeque<>();
  private int subqueryDepth;

  /** The depth of the outermost open subquery that lists its variables, or 0. */
  private int privateDepth;

  private int freshVariableCount;

  private ServiceSubstitution(List<String> tokens, Map<String, String> termsByName) {
    this.tokens = new ArrayList<>(tokens);
    this.termsByName = termsByName;
    tokens.stream().map(ServiceSubstitution::getVariableName).forEach(usedNames::add);
  }

  /**
   * Returns the text of the pattern {@code tokens} after the substitution.
   *
   * @param termsByName the text of the value of each variable, by its name without {@code ?}
   */
  static String substituteVariables(List<String> tokens, Map<String, String> termsByName) {
    if (termsByName.isEmpty()) {
      return String.join(" ", tokens);
    }
    ServiceSubstitution substitution = new ServiceSubstitution(tokens, termsByName);
    for (int index = 0; index < tokens.size(); index++) {
      substitution.readToken(index);
    }
    return String.join(" ", substitution.tokens);
  }

  private void readToken(int index) {
    String token = tokens.get(index);
    Group group = groups.peek();
    if (token.equals("{")) {
      if (group != null && group.parenthesisDepth == 0) {
        group.isInExpression = false;
      }
      if (subqueryDepth > 0 || tokens.get(index + 1).equalsIgnoreCase("SELECT")) {
        subqueryDepth++;
        if (group != null
            && privateDepth == 0
            && tokens.get(index + 1).equalsIgnoreCase("SELECT")) {
          readProjection(group, index + 2);
        }
      } else {
        groups.push(new Group(index));
      }
    } else if (token.equals("}")) {
      if (subqueryDepth > 0) {
        privateDepth = privateDepth == subqueryDepth ? 0 : privateDepth;
        subqueryDepth--;
      } else {
        closeGroup(groups.pop(), index);
      }
    } else if (group != null
        && privateDepth == 0
        && termsByName.containsKey(getVariableName(token))) {
      readVariable(group, index);
    } else if (group != null && subqueryDepth == 0) {
      readSyntax(group, token);
    }
  }

  /** Only the variables that a subquery projects belong to the enclosing {@code group}. */
  private void readProjection(Group group, int firstIndex) {
    int parenthesisDepth = 0;
    for (int index = firstIndex; parenthesisDepth > 0 || !tokens.get(index).equals("{"); index++) {
      String token = tokens.get(index);
      boolean isProjected = parenthesisDepth == 0 || tokens.get(index - 1).equalsIgnoreCase("AS");
      if (token.equals("(")) {
        parenthesisDepth++;
      } else if (token.equals(")")) {
        parenthesisDepth--;
      } else if (isProjected && token.equals("*")) {
        return;
      } else if (isProjected && termsByName.containsKey(getVariableName(token))) {
        group.boundNames.add(getVariableName(token));
      }
    }
    privateDepth = subqueryDepth;
  }

  private void readVariable(Group group, int index) {
    String name = getVariableName(tokens.get(index));
    boolean isAssigned = subqueryDepth == 0 && tokens.get(index - 1).equalsIgnoreCase("AS");
    group.joinsAtEnd |= isAssigned;
    if (subqueryDepth == 0 && group.isInExpression && !isAssigned) {
      tokens.set(index, group.freshVariablesByName.computeIfAbsent(name, _ -> createVariable()));
    } else {
      group.boundNames.add(name);
    }
  }

  private static void readSyntax(Group group, String token) {
    switch (Ascii.toUpperCase(token)) {
      case "FILTER", "BIND" -> group.isInExpression = true;
      case "MINUS" -> group.joinsAtEnd = true;
      case "(" -> group.parenthesisDepth++;
      case ")" -> group.parenthesisDepth--;
      default -> {}
    }
    // An empty argument list is a single token.
    if (group.parenthesisDepth == 0 && token.endsWith(")")) {
      group.isInExpression = false;
    }
  }

  private void closeGroup(Group group, int endIndex) {
    StringBuilder start = new StringBuilder("{");
    StringBuilder end = new StringBuilder();
    group.freshVariablesByName.forEach(
        (name, variable) -> start.append(formatValues(variable, name)));
    for (String name : group.boundNames) {
      (group.joinsAtEnd ? end : start).append(formatValues("?" + name, name));
    }
    tokens.set(group.startIndex, start.toString());
    tokens.set(endIndex, end.append(" }").toString());
  }

  private String formatValues(String variable, String name) {
    return " VALUES %s { %s }".formatted(variable, termsByName.get(name));
  }

  private String createVariable() {
    String name;
    do {
      name = "outer" + freshVariableCount++;
    } while (usedNames.contains(name));
    return "?" + name;
  }

  /** Returns the name of the variable {@code token}, or an empty string for any other token. */
  private static String getVariableName(String token) {
    return token.startsWith("?") || token.startsWith("$") ? token.substring(1) : "";
  }
}
