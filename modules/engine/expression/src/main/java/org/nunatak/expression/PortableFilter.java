package org.nunatak.expression;

import java.util.Map;
import java.util.function.Supplier;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprTransform;
import org.apache.jena.sparql.expr.ExprTransformCopy;
import org.apache.jena.sparql.expr.ExprTransformer;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.sse.SSE;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermNodes;

/**
 * A filter on one term, in a form that the node that stores the term can evaluate. Constants travel
 * as term bytes, so that no escaping or IRI resolution can change them.
 *
 * @param text an S-expression in which ?0 is the term, and ?1 and up are the constants
 * @param constants an empty term is an unbound variable
 */
public record PortableFilter(String text, TermBatch constants) {
  /** The outcome for a term that was not tested; the others are 0 and 1. */
  public static final byte UNDECIDED = -1;

  /** Tests terms on the nodes that store them. */
  @FunctionalInterface
  public interface RemoteTester {
    /** Returns the outcome for each ID, or null if it is better to decode the terms here. */
    byte @Nullable [] testTerms(Supplier<PortableFilter> filter, long[] ids, Deadline deadline);
  }

  /** Returns whether {@code expr} can be sent, and is likely to need the text of its operands. */
  static boolean isPushdownCandidate(Expr expr) {
    return Expression.isPortable(expr) && Expression.readsStrings(expr);
  }

  /**
   * Returns {@code expr} as a filter on {@code varyingColumn}; the frame's other columns are
   * constant.
   */
  static PortableFilter createFilter(
      Expr expr, Map<Var, Integer> columns, EvaluationFrame frame, int varyingColumn) {
    TermBatchBuilder constants = new TermBatchBuilder();
    ExprTransform transform =
        new ExprTransformCopy() {
          @Override
          public Expr transform(NodeValue constant) {
            return new ExprVar(String.valueOf(1 + TermNodes.addNode(constants, constant.asNode())));
          }

          @Override
          public Expr transform(ExprVar variable) {
            int column = columns.getOrDefault(variable.asVar(), -1);
            if (column == varyingColumn) {
              return new ExprVar("0");
            }
            long[] id = {column < 0 ? TermIds.UNBOUND : frame.columns[column][0]};
            return new ExprVar(
                String.valueOf(1 + constants.addTerm(frame.getTerms().getTerms(id, 1), 0)));
          }

          @Override
          public Expr transform(ExprAggregator aggregate) {
            return transform(aggregate.getAggVar());
          }
        };
    Expr renamed = ExprTransformer.transform(transform, ArgumentGroups.groupCalls(expr));
    return new PortableFilter(ArgumentGroups.flattenCalls(renamed).toString(), constants.build());
  }

  /** Compiles the {@code text} of a filter. */
  public static Expression compileText(String text) {
    return Expression.compile(
        SSE.parseExpr(text), variable -> Integer.parseInt(variable.getName()));
  }

  /** Returns 1 for each of {@code ids} that passes {@code compiled}, this filter's text, else 0. */
  public byte[] testTerms(Expression compiled, long[] ids, QueryTerms terms) {
    long[] constantIds = terms.registerTerms(constants);
    long[][] columns = new long[1 + constantIds.length][];
    columns[0] = ids;
    for (int index = 0; index < constantIds.length; index++) {
      columns[1 + index] = new long[] {constantIds[index]};
    }
    int[] selected = new int[ids.length];
    byte[] outcomes = new byte[ids.length];
    for (int index = compiled.filter(columns, ids.length, selected, terms) - 1;
        index >= 0;
        index--) {
      outcomes[selected[index]] = 1;
    }
    return outcomes;
  }
}
