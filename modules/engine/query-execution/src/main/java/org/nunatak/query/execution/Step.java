package org.nunatak.query.execution;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.table.Buffers;

/**
 * One operator of a physical plan. A step joins, extends, filters or replaces its input rows. It is
 * immutable once {@link Pipeline#applyDemand} has run, and then serves many executions at once.
 */
public abstract class Step {
  private double estimatedRowCount;
  private double inputRowCost;
  private int[] liveSlots = Buffers.NO_INTS;

  /** Creates the operator of one thread, which pushes its output to {@code next}. */
  protected abstract Operator createOperator(PipelineDriver driver, Operator next);

  /** Passes {@code demand} to nested pipelines and returns the demand on this step's input. */
  protected abstract Demand propagateDemand(Demand demand);

  /** Returns one line for an explained plan; {@code formatOperand} names a slot or constant. */
  public abstract String describeStep(IntFunction<String> formatOperand);

  public List<Pipeline> getChildren() {
    return List.of();
  }

  /**
   * Returns the measured rows that the step will output in {@code execution}, if it starts a
   * pipeline.
   */
  public OptionalLong findRowCount(Execution execution) {
    return OptionalLong.empty();
  }

  /** Returns the estimated output rows for each input row of the enclosing pipeline. */
  public final double getEstimatedRowCount() {
    return estimatedRowCount;
  }

  public final void setEstimatedRowCount(double rowCount) {
    estimatedRowCount = rowCount;
  }

  /** Returns the estimated work for each input row, in nanoseconds. */
  protected double getInputRowCost() {
    return inputRowCost;
  }

  public final void setInputRowCost(double cost) {
    inputRowCost = cost;
  }

  /** Returns the variables that later steps read. */
  public final int[] getLiveSlots() {
    return liveSlots;
  }

  /** Returns the number of columns that the step is expected to buffer. */
  protected int countOutputColumns() {
    return liveSlots.length;
  }

  final Demand applyDemand(Demand demand) {
    liveSlots = demand.slots().toArray();
    return propagateDemand(demand);
  }

  protected static String formatOperands(int[] operands, IntFunction<String> formatOperand) {
    return Arrays.stream(operands)
        .filter(operand -> operand != Operands.NONE)
        .mapToObj(formatOperand)
        .collect(Collectors.joining(" "));
  }
}
