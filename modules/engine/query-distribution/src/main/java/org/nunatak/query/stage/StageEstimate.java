package org.nunatak.query.stage;

import org.jspecify.annotations.Nullable;
import org.nunatak.query.exchange.Grid;
import org.nunatak.query.execution.Step;

/**
 * What the coordinator expects of a stage.
 *
 * @param rowCount the work of all its nodes, in processed rows
 * @param hashNodeCount its nodes, if any node may run it
 * @param pieceCount the tasks whose fixed costs its work justifies, or that its tables need
 * @param timeNanos its cost, as {@link JoinCosts} defines it
 * @param outputStep the step of the plan whose rows the stage returns, if there is one
 * @param grid the cells of a stage that closes a cycle
 */
public record StageEstimate(
    double rowCount,
    int hashNodeCount,
    double pieceCount,
    double timeNanos,
    @Nullable Step outputStep,
    @Nullable Grid grid,
    TaskMemory taskMemory) {
  /** The samples of a scan do not divide it more finely. */
  public static final int MAX_PIECES_PER_NODE = 64;
}
