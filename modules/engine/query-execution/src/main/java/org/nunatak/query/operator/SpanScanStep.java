package org.nunatak.query.operator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.IntFunction;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;
import org.nunatak.storage.key.KeyInterval;

/**
 * Replaces the divided scan below a {@link MergeJoinStep}. Each input batch has two rows, with the
 * first and the last key to read among those that are assigned to this node.
 */
public final class SpanScanStep extends Step {
  private final LookupStep scan;
  private final int keySlot;

  /** The assigned keys of {@code scan} must be sorted by {@code keySlot}. */
  public SpanScanStep(LookupStep scan, int keySlot) {
    this.scan = scan;
    this.keySlot = keySlot;
    setEstimatedRowCount(scan.getEstimatedRowCount());
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return Demand.of(SlotSet.of(keySlot), false);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return scan.describeStep(formatOperand);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    ScanKeys keys = requireNonNull(driver.getExecution().getPlanPart().scanKeys().get(scan));
    if (keys.intervals().isEmpty()) {
      return _ -> true;
    }
    IndexJoin join =
        new IndexJoin(
            driver,
            new BoundQuad(scan.getQuad(), 0, driver.getBindings()),
            keys.path(),
            driver.getBindings().source().openReader(keys.path().order()),
            Demand.of(SlotSet.of(scan.getLiveSlots()), scan.ignoresDuplicates()),
            new BatchWriter(driver, scan.getLiveSlots(), next));
    Batch unit = driver.getExecution().createUnitBatch();
    join.groupInput(unit);
    return span -> {
      long[] bounds = span.getColumn(keySlot);
      List<KeyInterval> intervals =
          keys.selectIntervals(
              new KeyInterval(keys.createKey(bounds[0]), keys.createKey(bounds[1] + 1)));
      return intervals.isEmpty() || join.joinMorsel(unit, intervals);
    };
  }
}
