package org.nunatak.query.algebra;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprVar;
import org.nunatak.expression.Expression;
import org.nunatak.query.table.SlotSet;

/** Creates the formulas of rewrites, whose operands are slots without a variable of the query. */
final class SlotFormulas {
  private SlotFormulas() {}

  static Expr createVariable(int slot) {
    return new ExprVar("_" + slot);
  }

  static Formula createCopy(int slot) {
    Expr source = createVariable(slot);
    return new Formula(
        source,
        Expression.compile(source, _ -> 0),
        new int[] {slot},
        List.of(),
        SlotSet.of(slot),
        Costs.ID_FORMULA);
  }

  /** Compiles {@code expression}, whose variables must be results of {@link #createVariable}. */
  static Formula createFormula(Symbols symbols, Expr expression) {
    Map<Var, Integer> slots = new HashMap<>();
    expression
        .getVarsMentioned()
        .forEach(v -> slots.put(v, Integer.parseInt(v.getName().substring(1))));
    return new ExpressionTranslator(
            new Namespace(symbols, slots, Operands.NONE), _ -> Patterns.UNIT)
        .translateFormula(expression);
  }
}
