package org.nunatak.sparql.syntax;

import java.util.HashSet;
import java.util.Set;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryParseException;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.ExprTransformer;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.aggregate.AggSample;
import org.apache.jena.sparql.syntax.PatternVars;

/** Applies the rules of SPARQL for the variables of a query that Jena omits. */
final class GroupScopes {
  private GroupScopes() {}

  /** Checks and rewrites {@code query}, but not its subqueries. */
  static void applyRules(Query query) {
    checkTrailingValues(query);
    if (!query.hasGroupBy() || query.getQueryPattern() == null) {
      return;
    }
    Set<Var> ungroupedVariables = new HashSet<>();
    PatternVars.vars(ungroupedVariables, query.getQueryPattern());
    query
        .getGroupBy()
        .forEachExpr((variable, expression) -> {
          if (ungroupedVariables.contains(variable) && !variable.equals(expression.asVar())) {
            throw new QueryParseException(
                "GROUP BY assigns to %s, which the pattern already binds".formatted(variable),
                -1,
                -1);
          }
        });
    query.getGroupBy().getVars().forEach(ungroupedVariables::remove);
    query.getProject().getExprs().keySet().forEach(ungroupedVariables::remove);
    query
        .getHavingExprs()
        .replaceAll(condition -> sampleVariables(condition, ungroupedVariables, query));
    if (query.hasOrderBy()) {
      query
          .getOrderBy()
          .replaceAll(key ->
              new SortCondition(
                  sampleVariables(key.getExpression(), ungroupedVariables, query),
                  key.getDirection()));
    }
  }

  /** Section 18.2.4.3 joins VALUES before SELECT assigns, so its variables are in scope there. */
  private static void checkTrailingValues(Query query) {
    if (!query.hasValues()) {
      return;
    }
    for (Var variable : query.getValuesVariables()) {
      if (query.getProject().hasExpr(variable)) {
        throw new QueryParseException(
            "SELECT assigns to %s, which the trailing VALUES already binds".formatted(variable),
            -1,
            -1);
      }
    }
  }

  /** Section 18.2.4.1 replaces a variable that is outside all aggregates by a SAMPLE of it. */
  private static Expr sampleVariables(Expr expression, Set<Var> variables, Query query) {
    return ExprTransformer.transform(
        new ExprTransformCopy() {
          @Override
          public Expr transform(ExprVar variable) {
            return variables.contains(variable.asVar())
                ? query.allocAggregate(new AggSample(variable))
                : variable;
          }

          @Override
          public Expr transform(ExprFunctionOp test, ExprList arguments, Op pattern) {
            return test;
          }
        },
        expression);
  }
}
