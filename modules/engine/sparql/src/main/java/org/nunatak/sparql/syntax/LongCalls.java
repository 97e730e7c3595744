package org.nunatak.sparql.syntax;

import org.apache.jena.query.Query;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementBind;
import org.apache.jena.sparql.syntax.ElementFilter;
import org.nunatak.expression.ArgumentGroups;

/** Applies {@link ArgumentGroups} to each part of a request as soon as it is parsed. */
final class LongCalls {
  private LongCalls() {}

  static Element groupArguments(Element element) {
    return switch (element) {
      case ElementFilter filter -> new ElementFilter(ArgumentGroups.groupCalls(filter.getExpr()));
      case ElementBind bind ->
          new ElementBind(bind.getVar(), ArgumentGroups.groupCalls(bind.getExpr()));
      default -> element;
    };
  }

  /** Rewrites the expressions of {@code query} that are outside its pattern. */
  static void groupArguments(Query query) {
    query.getProject().getExprs().replaceAll((_, value) -> ArgumentGroups.groupCalls(value));
    query.getGroupBy().getExprs().replaceAll((_, key) -> ArgumentGroups.groupCalls(key));
    query.getHavingExprs().replaceAll(ArgumentGroups::groupCalls);
    query.getAggregators().replaceAll(LongCalls::groupArguments);
    if (query.hasOrderBy()) {
      query
          .getOrderBy()
          .replaceAll(key ->
              new SortCondition(
                  ArgumentGroups.groupCalls(key.getExpression()), key.getDirection()));
    }
  }

  private static ExprAggregator groupArguments(ExprAggregator call) {
    ExprList arguments = call.getAggregator().getExprList();
    if (arguments == null || arguments.isEmpty()) {
      return call;
    }
    ExprList grouped =
        new ExprList(arguments.getList().stream().map(ArgumentGroups::groupCalls).toList());
    return new ExprAggregator(call.getVar(), call.getAggregator().copy(grouped));
  }
}
