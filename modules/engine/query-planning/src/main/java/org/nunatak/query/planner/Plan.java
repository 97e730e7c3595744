package org.nunatak.query.planner;

import org.nunatak.query.execution.Pipeline;

/**
 * An executable plan. OFFSET and LIMIT of an unsorted query apply to the output of the pipeline.
 *
 * @param cost the estimated work, in nanoseconds
 * @param totalCost the same if no LIMIT ends the plan early
 * @param batchRowLimit the size of a batch, which is small in a plan with very many columns
 */
public record Plan(
    Pipeline pipeline,
    long offset,
    long limit,
    double cost,
    double totalCost,
    int batchRowLimit,
    PlanSize size,
    PlanInputs inputs) {
  /**
   * Returns whether the plan is for the typical run of a short query, which meets no hub. A run
   * that proves large must start again with measured join sizes. See journal/guessed-plans.md.
   */
  public boolean isGuessed() {
    return inputs.assumesUniformKeys() && !inputs.measurements().isEmpty();
  }
}
