package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * Turns a later filter {@code ?source = ?target} into a join, by binding the target to the source
 * wherever that equals only itself. Numbers and dates leave the target unbound, unless the later
 * test is for the same term.
 */
public final class EqualityStep extends Step {
  private final int source;
  private final int targetSlot;
  private final boolean isSameTerm;

  /**
   * {@code source} is a constant or a slot that the input binds. The input must not bind {@code
   * targetSlot}.
   */
  public EqualityStep(int source, int targetSlot, boolean isSameTerm) {
    this.isSameTerm = isSameTerm;
    this.source = source;
    this.targetSlot = targetSlot;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand.addSlots(SlotSet.of(source));
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Equate " + formatOperand.apply(targetSlot) + " with " + formatOperand.apply(source);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    Batch targets = driver.getExecution().createBatch();
    return batch -> {
      long[] ids = new long[batch.getRowCount()];
      if (Operands.isVariable(source)) {
        System.arraycopy(batch.getColumn(source), 0, ids, 0, ids.length);
      } else {
        Arrays.fill(ids, driver.getBindings().getConstant(source));
      }
      Arrays.setAll(
          ids, row -> isSameTerm || equalsOnlyItself(ids[row]) ? ids[row] : TermIds.UNBOUND);
      targets.setColumn(targetSlot, driver.getBindings().terms().canonicalizeIds(ids, ids.length));
      return writer.pushRows(batch, Batch.ALL_ROWS, targets, Batch.ALL_ROWS, ids.length);
    };
  }

  /** Returns whether {@code =} is true for the bound {@code id} and no other term. */
  public static boolean equalsOnlyItself(long id) {
    TermKind kind = TermIds.getKind(id);
    return kind != TermKind.NUMERIC && kind != TermKind.TEMPORAL && kind != TermKind.OTHER;
  }
}
