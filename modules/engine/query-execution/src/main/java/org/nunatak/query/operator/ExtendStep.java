package org.nunatak.query.operator;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Formula;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;

/** Binds a variable to the value of a formula. A row that binds it to another term is dropped. */
public final class ExtendStep extends Step {
  private final int slot;
  private final Formula formula;
  private final boolean needsStoreIds;
  private final int runColumn;
  private final @Nullable DecodedColumn decodedColumn;

  /** Whether the formula is a variable. */
  private final boolean isCopy;

  /** If {@code needsStoreIds} is false, no later step compares the results by ID. */
  public ExtendStep(
      int slot, Formula formula, boolean needsStoreIds, @Nullable DecodedColumn decodedColumn) {
    this.slot = slot;
    this.formula = formula;
    this.runColumn = RunEvaluator.findRunColumn(formula);
    this.needsStoreIds = needsStoreIds;
    this.decodedColumn = decodedColumn;
    this.isCopy = formula.source().isVariable() && Operands.isVariable(formula.operands()[0]);
  }

  /** Returns the column of which the formula decodes many terms, if there is one. */
  public @Nullable DecodedColumn findDecodedColumn() {
    return decodedColumn;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand.addFormula(formula).addSlots(SlotSet.of(slot));
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Bind " + formatOperand.apply(slot) + " := " + formula.source();
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    RunEvaluator evaluator =
        new RunEvaluator(formula, runColumn, needsStoreIds, driver.getWorker());
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    Batch results = driver.getExecution().createBatch();
    return batch -> {
      int rowCount = batch.getRowCount();
      long[] values = isCopy ? copyColumn(driver, batch) : evaluator.evaluateRows(batch);
      results.setColumn(slot, values);
      writer.setSortedSlot(batch.getSortedSlot());
      long[] existing = batch.findColumn(slot);
      if (existing == null) {
        return writer.pushRows(batch, Batch.ALL_ROWS, results, Batch.ALL_ROWS, rowCount);
      }
      int[] rows =
          IntStream.range(0, rowCount)
              .filter(row -> Batch.areCompatible(existing[row], values[row]))
              .toArray();
      return writer.pushRows(batch, rows, results, rows, rows.length);
    };
  }

  private long[] copyColumn(PipelineDriver driver, Batch batch) {
    long[] ids = batch.getColumn(formula.operands()[0]);
    return needsStoreIds
        ? driver.getBindings().terms().canonicalizeIds(ids, batch.getRowCount())
        : ids;
  }
}
