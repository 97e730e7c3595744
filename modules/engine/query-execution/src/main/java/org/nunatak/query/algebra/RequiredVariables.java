package org.nunatak.query.algebra;

import java.util.HashSet;
import java.util.Set;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_Coalesce;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_If;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_OneOfBase;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprVar;

/** Finds variables without which a condition cannot be true. */
final class RequiredVariables {
  private RequiredVariables() {}

  static Set<Var> findVariables(Expr condition) {
    CompilationDeadline.countStep();
    Set<Var> variables = new HashSet<>();
    switch (condition) {
      case E_Bound bound -> addStrictVariables(bound.getArg(), variables);
      case E_LogicalAnd and -> and.getArgs().forEach(side -> variables.addAll(findVariables(side)));
      case E_LogicalOr or -> {
        variables.addAll(findVariables(or.getArg1()));
        variables.retainAll(findVariables(or.getArg2()));
      }
      default -> addStrictVariables(condition, variables);
    }
    return variables;
  }

  /** Adds variables without which {@code expression} is an error. */
  private static void addStrictVariables(Expr expression, Set<Var> variables) {
    switch (expression) {
      case ExprVar variable -> variables.add(variable.asVar());
      case E_Bound _, E_Coalesce _, E_LogicalAnd _, E_LogicalOr _, E_Function _ -> {}
      case E_If conditional -> addStrictVariables(conditional.getArg1(), variables);
      case E_OneOfBase membership -> {
        if (!membership.getRHS().isEmpty()) {
          addStrictVariables(membership.getLHS(), variables);
        }
      }
      case ExprFunction call ->
          call.getArgs().forEach(argument -> addStrictVariables(argument, variables));
      default -> {}
    }
  }
}
