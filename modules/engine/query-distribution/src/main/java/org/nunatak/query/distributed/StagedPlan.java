package org.nunatak.query.distributed;

import com.google.common.primitives.Ints;
import java.util.List;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.stage.Fragment;

/**
 * The fragments of a plan.
 *
 * @param description an encoded {@link PlanDescription}
 * @param planBytes the estimated heap of the steps
 */
public record StagedPlan(
    List<Fragment> fragments,
    int slotCount,
    int batchRowLimit,
    ClusterShape shape,
    byte[] description,
    long planBytes) {
  static final StagedPlan NONE =
      new StagedPlan(
          List.of(),
          0,
          0,
          new ClusterShape(0, 0, false, ClusterShape.Basis.ESTIMATES),
          new byte[0],
          0);

  /** Returns the estimated heap that a cache retains with this plan. */
  int estimateRetainedBytes() {
    return Ints.saturatedCast(planBytes + description.length);
  }
}
