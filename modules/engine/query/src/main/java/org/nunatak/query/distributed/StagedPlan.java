package org.nunatak.query.distributed;

import java.util.List;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.stage.Fragment;

/**
 * The fragments of a plan.
 *
 * @param description an encoded {@link PlanDescription}
 */
public record StagedPlan(
    List<Fragment> fragments,
    int slotCount,
    int batchRowLimit,
    ClusterShape shape,
    byte[] description) {
  static final StagedPlan NONE =
      new StagedPlan(
          List.of(),
          0,
          0,
          new ClusterShape(0, 0, false, ClusterShape.Basis.ESTIMATES),
          new byte[0]);
}
