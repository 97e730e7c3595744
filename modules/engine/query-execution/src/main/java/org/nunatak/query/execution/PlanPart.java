package org.nunatak.query.execution;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The part of a plan that one node runs.
 *
 * @param substitutes pipelines that run in place of those of the plan, keyed by the first step
 * @param replacements joins that run in place of those of the plan
 * @param scanKeys for a scan that is divided among nodes, the keys of this node
 * @param ownerLookups the lookups whose input has been sent to the nodes that store its keys
 * @param isStage whether other nodes run the same steps on other rows
 */
public record PlanPart(
    Map<Step, Pipeline> substitutes,
    Map<Step, Step> replacements,
    Map<Step, ScanKeys> scanKeys,
    Set<Step> ownerLookups,
    boolean isStage) {
  /** The part of a node that runs a query alone. */
  public static final PlanPart WHOLE_PLAN =
      new PlanPart(Map.of(), Map.of(), Map.of(), Set.of(), false);

  /** Returns the steps that this node runs for {@code planned}. */
  public List<Step> getSteps(Pipeline planned) {
    List<Step> steps = planned.steps();
    if (!substitutes.isEmpty() && !steps.isEmpty()) {
      steps = substitutes.getOrDefault(steps.getFirst(), planned).steps();
    }
    return replacements.isEmpty()
        ? steps
        : Lists.transform(steps, step -> replacements.getOrDefault(step, step));
  }
}
