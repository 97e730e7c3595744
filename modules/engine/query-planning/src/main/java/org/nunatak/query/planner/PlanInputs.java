package org.nunatak.query.planner;

import java.util.List;

/**
 * Everything apart from the query on which a plan depends. Another node derives the same plan from
 * it, so that steps need no wire format.
 *
 * @param estimates the size of each triple pattern, in the order of {@code LogicalQuery.listQuads}
 * @param isLocal whether the plan is for a node that serves all statements
 * @param assumesUniformKeys whether each join key counts as having the mean number of matches
 * @param measurements the results of the {@link Measurements}, in the order of their requests
 */
public record PlanInputs(
    List<QuadEstimate> estimates,
    boolean isLocal,
    boolean assumesUniformKeys,
    long heapByteLimit,
    List<Double> measurements) {
  /** Returns the estimated statements that match the triple pattern {@code quadIndex}. */
  public long getRowCount(int quadIndex) {
    return estimates.get(quadIndex).rowCount();
  }
}
