package org.nunatak.query.algebra;

import java.util.Arrays;
import java.util.List;
import org.apache.jena.sparql.expr.Expr;
import org.nunatak.expression.Expression;
import org.nunatak.query.table.SlotSet;

/**
 * A compiled expression.
 *
 * @param source the expression with each EXISTS replaced by a variable
 * @param operands the operand of each input column of {@code expression}
 * @param tests the pattern tests whose result slots the expression reads
 * @param slots the slots that the expression and its tests read
 * @param rowCost the estimated work per row, in scanned rows
 */
public record Formula(
    Expr source,
    Expression expression,
    int[] operands,
    List<PatternTest> tests,
    SlotSet slots,
    int rowCost) {
  /** Returns the input of a formula whose operands are all constants. */
  long[][] createConstantColumns(long[] constants) {
    return Arrays.stream(operands)
        .mapToObj(operand -> new long[] {Operands.getValue(operand, constants)})
        .toArray(long[][]::new);
  }
}
