package org.nunatak.query.operator;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.IntFunction;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PairWriter;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;

/** Combines each row with each row of a table, whose variables the input does not bind. */
public final class ValuesStep extends Step {
  private final Pattern.Values values;

  public ValuesStep(Pattern.Values values) {
    this.values = values;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand;
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Values %s (%d rows)"
        .formatted(formatOperands(values.slots(), formatOperand), values.rows().size());
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    PairWriter pairs = new PairWriter(writer);
    Batch table = driver.getExecution().createBatch();
    return batch -> {
      for (List<int[]> rows : Lists.partition(values.rows(), Batch.MAX_ROW_COUNT)) {
        for (int column = 0; column < values.slots().length; column++) {
          long[] ids = new long[rows.size()];
          for (int row = 0; row < ids.length; row++) {
            ids[row] = driver.getBindings().getConstant(rows.get(row)[column]);
          }
          table.setColumn(values.slots()[column], ids);
        }
        if (!pairs.appendProduct(batch, table, rows.size())) {
          return false;
        }
      }
      return writer.flushRows();
    };
  }
}
