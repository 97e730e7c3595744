package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.nunatak.query.execution.BatchSlicer;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;

/** Passes each row through every branch. */
public final class UnionStep extends Step {
  private final List<Pipeline> branches;

  public UnionStep(List<Pipeline> branches) {
    this.branches = branches;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return Pipeline.applyDemand(branches, demand);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Union";
  }

  @Override
  public List<Pipeline> getChildren() {
    return branches;
  }

  /** Small outputs of the branches are combined, so that later steps run once for all of them. */
  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    boolean[] isCombining = {false};
    Operator collector =
        batch ->
            isCombining[0]
                ? writer.appendRows(
                    batch, Batch.ALL_ROWS, null, Batch.ALL_ROWS, batch.getRowCount())
                : writer.pushRows(batch, Batch.ALL_ROWS, batch.getRowCount());
    Operator[] chains = new Operator[branches.size()];
    Arrays.setAll(chains, i -> driver.createChain(branches.get(i), collector));
    Operator union =
        batch -> {
          isCombining[0] = true;
          boolean needsMoreRows = true;
          for (int i = 0; i < chains.length && needsMoreRows; i++) {
            needsMoreRows = chains[i].pushBatch(batch);
          }
          isCombining[0] = false;
          return needsMoreRows && writer.flushRows();
        };
    return chains.length > 1 ? new BatchSlicer(driver, chains.length - 1, union) : union;
  }
}
