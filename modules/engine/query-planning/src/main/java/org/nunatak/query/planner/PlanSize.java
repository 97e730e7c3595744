package org.nunatak.query.planner;

import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.schedule.RunningQuery;

/**
 * The dimensions that decide the heap and the stack of a plan. Each step has state for each slot,
 * so the heap grows with the square of the patterns.
 *
 * @param depth the number of steps through which one row passes, each of which is a nested call
 * @param planBytes the estimated heap of all steps, also of those in the alternative pipelines of a
 *     path, which {@code stepCount} omits
 */
public record PlanSize(int stepCount, int slotCount, int depth, long planBytes) {
  /** The stack of any thread has room for this many steps. */
  private static final int MAX_ORDINARY_DEPTH = 256;

  /** The operators of an ordinary plan are within the allowance of their thread. */
  private static final long MAX_ORDINARY_OPERATOR_BYTES = 4 << 20;

  /** An ordinary plan is within the reservation of its request. */
  private static final long MAX_ORDINARY_PLAN_BYTES = 64 << 10;

  /** So are operators of this size. */
  private static final long MAX_UNRESERVED_OPERATOR_BYTES = 64 << 10;

  /** The nodes that run stages derive the plan again, outside any memory account. */
  private static final long MAX_STAGED_PLAN_BYTES = 1 << 20;

  private static final int STEP_BYTES = 512;
  private static final int OPERATOR_BYTES = 4096;

  /** An operator has about four arrays of references to columns, and some short columns. */
  private static final int OPERATOR_BYTES_PER_SLOT = 24;

  public static PlanSize measurePipeline(Pipeline pipeline, int slotCount, long planBytes) {
    int stepCount = 0;
    int depth = 0;
    for (Step step : pipeline.steps()) {
      int childDepth = 0;
      for (Pipeline child : step.getChildren()) {
        PlanSize childSize = measurePipeline(child, slotCount, 0);
        stepCount += childSize.stepCount;
        childDepth = Math.max(childDepth, childSize.depth);
      }
      stepCount++;
      depth += 1 + childDepth;
    }
    return new PlanSize(stepCount, slotCount, depth, planBytes);
  }

  /** Returns an estimate of the heap of one step, with its list of live slots. */
  static long estimateStepBytes(int slotCount) {
    return STEP_BYTES + (long) slotCount * Integer.BYTES;
  }

  /** Returns whether a query that runs the plan must reserve {@link #planBytes}. */
  public boolean needsReservation() {
    return planBytes > MAX_ORDINARY_PLAN_BYTES;
  }

  /** Returns an estimate of the heap of one thread's operators. */
  public long getOperatorBytes() {
    return stepCount * (OPERATOR_BYTES + (long) slotCount * OPERATOR_BYTES_PER_SLOT);
  }

  /**
   * Reserves one thread's operators of {@code pipeline}, which has this size, with small batches.
   */
  public void reserveOperators(RunningQuery query, Pipeline pipeline, int batchRowLimit) {
    long columnBytes =
        (long) Math.min(batchRowLimit, BatchWriter.SMALL_BATCH_ROW_COUNT) * Long.BYTES;
    long excessBytes = getOperatorBytes() - MAX_UNRESERVED_OPERATOR_BYTES;
    // The upper bound spares a small query the counting of its columns.
    if (excessBytes + columnBytes * stepCount * slotCount > 0) {
      query.reserveOperators(Math.max(0, excessBytes + columnBytes * pipeline.countColumns()));
    }
  }

  /** Returns whether the plan must run on one thread, with a large stack and reserved memory. */
  public boolean isOversized() {
    return depth > MAX_ORDINARY_DEPTH
        || getOperatorBytes() > MAX_ORDINARY_OPERATOR_BYTES
        || planBytes > MAX_STAGED_PLAN_BYTES;
  }
}
