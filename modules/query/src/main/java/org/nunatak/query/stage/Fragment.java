package org.nunatak.query.stage;

import java.util.List;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;

/**
 * The stages that compute the first part of a pipeline on the cluster.
 *
 * @param replacedStep the first step of that pipeline
 * @param remainder the pipeline that the coordinator runs instead, from the gathered rows
 */
public record Fragment(List<Stage> stages, Step replacedStep, Pipeline remainder) {}
