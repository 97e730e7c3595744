package org.nunatak.query.algebra;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprVars;
import org.nunatak.expression.Expression;
import org.nunatak.query.table.SlotSet;

/**
 * A compiled expression.
 *
 * @param source the expression with each EXISTS replaced by a variable
 * @param operands the operand of each input column of {@code expression}
 * @param tests the pattern tests whose result slots the expression reads
 * @param slots the slots that the expression and its tests read
 * @param rowCost the estimated work per row, in nanoseconds
 */
public record Formula(
    Expr source,
    Expression expression,
    int[] operands,
    List<PatternTest> tests,
    SlotSet slots,
    double rowCost) {
  /** Returns whether equal rows of one query give equal results. */
  boolean isDeterministic() {
    return expression.isDeterministic() && tests.stream().allMatch(PatternTest::isDeterministic);
  }

  /** Returns the input of a formula whose operands are all constants. */
  long[][] createConstantColumns(long[] constants) {
    return Arrays.stream(operands)
        .mapToObj(operand -> new long[] {Operands.getValue(operand, constants)})
        .toArray(long[][]::new);
  }

  /** Returns this formula, which must have no tests, with {@code newSlot} for {@code oldSlot}. */
  Formula replaceSlot(int oldSlot, int newSlot) {
    int[] inputs = Arrays.stream(operands).map(slot -> slot == oldSlot ? newSlot : slot).toArray();
    return new Formula(source, expression, inputs, tests, SlotSet.of(inputs), rowCost);
  }

  /** Returns the formula of {@code operand}, which is a part of a source without tests. */
  Formula extractOperand(Expr operand) {
    List<Var> allVariables = listVariables(source);
    List<Var> variables = listVariables(operand);
    int[] inputs =
        variables.stream().mapToInt(variable -> operands[allVariables.indexOf(variable)]).toArray();
    return new Formula(
        operand,
        Expression.compile(operand, variables::indexOf),
        inputs,
        List.of(),
        SlotSet.of(inputs),
        rowCost);
  }

  /** Returns the variables of {@code expression}, in the order of the operands of its formula. */
  static List<Var> listVariables(Expr expression) {
    Set<Var> variables = new LinkedHashSet<>();
    ExprVars.varsMentioned(variables, expression);
    return List.copyOf(variables);
  }
}
