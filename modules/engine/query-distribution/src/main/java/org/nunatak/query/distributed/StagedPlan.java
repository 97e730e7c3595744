package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.StagePlanner;

/**
 * The fragments of a plan.
 *
 * @param planner null if the plan has no stages
 * @param pipelineIndexes the pipelines that this node has selected to run in stages
 * @param description an encoded {@link PlanDescription}
 * @param planBytes the estimated heap of the steps
 */
public record StagedPlan(
    @Nullable StagePlanner planner,
    List<Integer> pipelineIndexes,
    int slotCount,
    int batchRowLimit,
    ClusterShape shape,
    byte[] description,
    long planBytes) {
  public static final StagedPlan NONE =
      new StagedPlan(
          null,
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

  /** Returns a view of the best fragment for each selected pipeline. */
  public List<Fragment> fragments() {
    return Lists.transform(pipelineIndexes, index -> getPlanner().getFragment(index));
  }

  StagePlanner getPlanner() {
    return requireNonNull(planner);
  }
}
