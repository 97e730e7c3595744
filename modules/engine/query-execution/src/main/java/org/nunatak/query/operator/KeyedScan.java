package org.nunatak.query.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.PlanPart;
import org.nunatak.query.execution.Step;

/**
 * Replaces a scan whose rows probe a hash table by lookups of the table's keys, if the table turns
 * out to be much smaller than the planner expected.
 */
public final class KeyedScan {

  private final LookupStep scan;
  private final HashJoinStep join;
  private final int slot;

  private KeyedScan(LookupStep scan, HashJoinStep join, int slot) {
    this.scan = scan;
    this.join = join;
    this.slot = slot;
  }

  /** Enables the replacement if {@code steps} start with a scan, any filters and a hash join. */
  public static void attachTo(List<Step> steps) {
    int index = 1;
    while (index < steps.size() && steps.get(index) instanceof FilterStep) {
      index++;
    }
    if (index < steps.size()
        && steps.getFirst() instanceof LookupStep scan
        && scan.getBoundSlots().isEmpty()
        && steps.get(index) instanceof HashJoinStep join) {
      for (int position : new int[] {Pattern.Quad.OBJECT, Pattern.Quad.SUBJECT}) {
        int operand = scan.getQuad().operands()[position];
        if (join.getKeySlots().contains(operand)) {
          scan.setKeyedScan(new KeyedScan(scan, join, operand));
        }
      }
    }
  }

  /** Builds the table, and returns its keys or null if the scan costs less. */
  long @Nullable [] findKeys(PipelineDriver driver) {
    if (!driver.getExecution().getPlanPart().equals(PlanPart.WHOLE_PLAN)) {
      return null;
    }
    return join.getTable(driver).getRowCount() * Costs.SEEK
            < scan.getEstimatedRowCount() * Costs.SCAN_ROW
        ? join.findKeys(driver, slot)
        : null;
  }

  int getSlot() {
    return slot;
  }
}
