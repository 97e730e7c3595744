package org.nunatak.query.execution;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.protocol.GraphScope;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.access.ValueRanges;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;

/**
 * The data on which one execution of a plan runs.
 *
 * @param constants the term ID of each constant operand
 * @param readableGraphs the graphs to which {@code source} is restricted
 * @param textCandidates by the index of a text restriction, [start, end) pairs of the IDs that can
 *     satisfy it. Planning fills the map, and leaves out the restrictions that are only tested
 */
public record Bindings(
    StatementSource source,
    QueryTerms terms,
    long[] constants,
    GraphSet defaultGraphs,
    GraphSet namedGraphs,
    GraphScope readableGraphs,
    Map<Integer, long[]> textCandidates) {
  /** Returns what {@link ValueRanges#findRanges} does in this execution. */
  public @Nullable ValueRanges findRanges(Pattern.Quad quad) {
    return ValueRanges.findRanges(quad, constants, textCandidates, terms);
  }

  /** Returns the graphs among which a pattern with {@code graphOperand} matches. */
  public GraphSet getGraphs(int graphOperand) {
    return switch (graphOperand) {
      case Operands.NONE -> defaultGraphs;
      case Operands.ALL_GRAPHS -> GraphSet.of(null, true);
      default -> namedGraphs;
    };
  }

  public long getConstant(int operand) {
    return Operands.getValue(operand, constants);
  }
}
