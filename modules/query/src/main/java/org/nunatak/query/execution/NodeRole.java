package org.nunatak.query.execution;

import java.util.Map;
import java.util.Set;

/**
 * The part of a plan that one node runs.
 *
 * @param substitutes pipelines that run in place of those of the plan, keyed by the first step
 * @param scanKeys for a scan that is divided among nodes, the keys of this node
 * @param ownerLookups the lookups whose input has been sent to the nodes that store its keys
 */
public record NodeRole(
    Map<Step, Pipeline> substitutes, Map<Step, ScanKeys> scanKeys, Set<Step> ownerLookups) {
  /** The role of a node that runs the whole plan. */
  public static final NodeRole WHOLE_PLAN = new NodeRole(Map.of(), Map.of(), Set.of());

  Pipeline getPipeline(Pipeline planned) {
    return substitutes.isEmpty() || planned.steps().isEmpty()
        ? planned
        : substitutes.getOrDefault(planned.steps().getFirst(), planned);
  }
}
