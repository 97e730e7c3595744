package org.nunatak.query.stage;

import com.google.common.math.Quantiles;
import java.util.Arrays;

/**
 * What the hash tables of one task can hold, in a stage whose inputs are all divided by a hash.
 *
 * @param maxRowCount the rows above which the tables spill
 * @param heldSourceShare the rows that a grouping holds for each row of the source
 */
public record TaskMemory(double maxRowCount, double heldSourceShare) {
  /** With more, pulling each row that often would take about as long as spilling. */
  private static final int MAX_KEY_SHARE_COUNT = 16;

  /** Divides the keys however few the rows are. */
  static final TaskMemory FORCED = new TaskMemory(0, 1);

  private static final int FORCED_KEY_SHARE_COUNT = 2;

  /**
   * Returns the pieces among which the keys of each partition must be divided. The median partition
   * decides, since a frequent key cannot be divided.
   */
  public int countKeyShares(long[] sourceRowCounts, long[] tableRowCounts) {
    if (equals(FORCED)) {
      return FORCED_KEY_SHARE_COUNT;
    }
    double[] heldRowCounts = new double[sourceRowCounts.length];
    Arrays.setAll(
        heldRowCounts, index -> heldSourceShare * sourceRowCounts[index] + tableRowCounts[index]);
    return Math.clamp(
        (long) Math.ceil(Quantiles.median().compute(heldRowCounts) / maxRowCount),
        1,
        MAX_KEY_SHARE_COUNT);
  }
}
