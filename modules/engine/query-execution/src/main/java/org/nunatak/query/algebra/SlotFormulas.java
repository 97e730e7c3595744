package org.nunatak.query.algebra;

import java.util.HashMap;
import java.util.Map;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprVar;

/** Creates the formulas of rewrites, whose operands are slots without a variable of the query. */
final class SlotFormulas {
  private SlotFormulas() {}

  static Expr createVariable(int slot) {
    return new ExprVar("_" + slot);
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
