package org.nunatak.query.operator;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Formula;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;

/** Keeps the rows for which a formula is true. */
public final class FilterStep extends Step {

  private final Formula formula;
  private final @Nullable DecodedColumn decodedColumn;

  public FilterStep(Formula formula, @Nullable DecodedColumn decodedColumn) {
    this.formula = formula;
    this.decodedColumn = decodedColumn;
  }

  /** Returns the column of which the formula decodes many terms, if there is one. */
  public @Nullable DecodedColumn findDecodedColumn() {
    return decodedColumn;
  }

  /** Returns whether the formula needs the text of terms, which may be on other nodes. */
  public boolean decodesTerms() {
    return formula.rowCost() >= Costs.TEXT_FORMULA;
  }

  /** Returns the variables that the formula reads. */
  public SlotSet getInputSlots() {
    return formula.slots().add(formula.operands());
  }

  /** Returns a finished step with the same formula that passes on {@code slots}. */
  public FilterStep copyStep(SlotSet slots) {
    FilterStep copy = new FilterStep(formula, decodedColumn);
    new Pipeline(List.of(copy)).applyDemand(Demand.of(slots, false));
    return copy;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand.addFormula(formula);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Filter " + formula.source();
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    FormulaInputs inputs = new FormulaInputs(formula, driver.getWorker());
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    return new Operator() {
      private int[] selectedRows = Buffers.NO_INTS;

      @Override
      public boolean pushBatch(Batch batch) {
        int rowCount = batch.getRowCount();
        selectedRows = Buffers.ensureLength(selectedRows, rowCount);
        int count =
            formula
                .expression()
                .filter(
                    inputs.getColumns(batch), rowCount, selectedRows, driver.getBindings().terms());
        writer.setSortedSlot(batch.getSortedSlot());
        return writer.pushRows(batch, selectedRows, count);
      }
    };
  }
}
