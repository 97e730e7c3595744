package org.nunatak.query.execution;

import org.nunatak.expression.QueryTerms;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.algebra.Operands;

/**
 * The data on which one execution of a plan runs.
 *
 * @param constants the term ID of each constant operand
 */
public record Bindings(
    StatementSource source,
    QueryTerms terms,
    long[] constants,
    GraphSet defaultGraphs,
    GraphSet namedGraphs) {
  public long getConstant(int operand) {
    return Operands.getValue(operand, constants);
  }
}
