package org.nunatak.query.stage;

import java.util.List;

/**
 * What a node that has the plan needs to derive a fragment.
 *
 * @param pipelineIndex 0 for the pipeline of the plan, and then the pipelines of its hash tables
 * @param options the decisions of the coordinator
 */
public record FragmentSpec(int pipelineIndex, List<Integer> options) {}
