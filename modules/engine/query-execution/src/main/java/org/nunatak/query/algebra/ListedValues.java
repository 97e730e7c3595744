package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprException;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprLib;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Calls;

/**
 * Derives a condition with constants from one that reads variables of VALUES or of a constant BIND.
 *
 * <pre>
 * VALUES ?k { "a" "b" } FILTER(f(?x, ?k))  implies  f(?x, "a") || f(?x, "b")
 * </pre>
 */
final class ListedValues {
  private final Namespace names;
  private final Map<Integer, Var> variablesBySlot = new HashMap<>();

  /** Each row of the input has the values of one of these. */
  private List<Map<Var, Expr>> assignments = List.of(Map.of());

  private ListedValues(Namespace names) {
    this.names = names;
  }

  /**
   * Returns a condition that holds for each row of {@code input} that passes {@code condition}, or
   * null unless all but one of its variables are listed.
   */
  static @Nullable Expr deriveCondition(Formula condition, Pattern input, Namespace names) {
    ListedValues values = new ListedValues(names);
    List<Var> variables = Formula.listVariables(condition.source());
    for (int index = 0; index < variables.size(); index++) {
      if (Operands.isVariable(condition.operands()[index])) {
        values.variablesBySlot.put(condition.operands()[index], variables.get(index));
      }
    }
    values.visitPattern(input);
    if (values.variablesBySlot.size() != 1 || values.assignments.getFirst().isEmpty()) {
      return null;
    }
    List<Expr> disjuncts = new ArrayList<>();
    for (Map<Var, Expr> assignment : values.assignments) {
      Expr disjunct = substituteValues(condition.source(), assignment);
      if (disjunct == null) {
        return null;
      }
      disjuncts.add(disjunct);
    }
    return Connectives.createDisjunction(disjuncts);
  }

  private void visitPattern(Pattern pattern) {
    CompilationDeadline.countStep();
    switch (pattern) {
      case Pattern.Join join -> join.items().forEach(this::visitPattern);
      case Pattern.LeftJoin join -> visitPattern(join.left());
      case Pattern.Values values -> addTable(values);
      case Pattern.Extend extend -> {
        if (variablesBySlot.containsKey(extend.slot()) && hasOneValue(extend)) {
          addRows(
              List.of(Map.of(variablesBySlot.remove(extend.slot()), extend.formula().source())));
        }
        visitPattern(extend.input());
      }
      default -> {}
    }
  }

  /** After an error, another pattern or an enclosing EXISTS could bind the variable. */
  private boolean hasOneValue(Pattern.Extend extend) {
    Formula formula = extend.formula();
    int slot = extend.slot();
    return formula.slots().isEmpty()
        && formula.tests().isEmpty()
        && formula.isDeterministic()
        && (extend.scope().certain().contains(slot)
            || !(names.symbols().needsStoreIds(slot) || names.outerSlots().contains(slot)));
  }

  private void addTable(Pattern.Values values) {
    if (values.rows().isEmpty()
        || (long) values.rows().size() * assignments.size()
            > TextRestriction.MAX_ALTERNATIVE_COUNT) {
      return;
    }
    Map<Integer, Var> variablesByColumn = new HashMap<>();
    for (int column = 0; column < values.slots().length; column++) {
      int slot = values.slots()[column];
      if (values.scope().certain().contains(slot) && variablesBySlot.containsKey(slot)) {
        variablesByColumn.put(column, variablesBySlot.remove(slot));
      }
    }
    if (variablesByColumn.isEmpty()) {
      return;
    }
    List<Map<Var, Expr>> rows = new ArrayList<>();
    for (int[] operands : values.rows()) {
      Map<Var, Expr> row = new HashMap<>();
      variablesByColumn.forEach((column, variable) ->
          row.put(variable, ExprLib.nodeToExpr(names.symbols().getConstant(operands[column]))));
      rows.add(row);
    }
    addRows(rows);
  }

  private void addRows(List<Map<Var, Expr>> rows) {
    List<Map<Var, Expr>> product = new ArrayList<>();
    for (Map<Var, Expr> assignment : assignments) {
      for (Map<Var, Expr> row : rows) {
        product.add(new HashMap<>(assignment));
        product.getLast().putAll(row);
      }
    }
    assignments = product;
  }

  /** Returns null if a call does not accept its new argument. */
  private static @Nullable Expr substituteValues(Expr expression, Map<Var, Expr> assignment) {
    CompilationDeadline.countStep();
    if (!(expression instanceof ExprFunction call)) {
      return expression.isVariable()
          ? assignment.getOrDefault(expression.asVar(), expression)
          : expression;
    }
    List<Expr> arguments = new ArrayList<>();
    for (Expr argument : call.getArgs()) {
      Expr substituted = substituteValues(argument, assignment);
      if (substituted == null || call instanceof E_Bound) {
        return null;
      }
      arguments.add(substituted);
    }
    try {
      return Calls.replaceArguments(call, arguments);
    } catch (ExprException invalidPattern) {
      // Jena compiles the constant pattern of REGEX and REPLACE when it creates the call.
      return null;
    }
  }
}
