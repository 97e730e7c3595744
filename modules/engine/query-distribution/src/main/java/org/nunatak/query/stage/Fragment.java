package org.nunatak.query.stage;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Objects;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;

/**
 * The stages that compute the first part of a pipeline on the cluster.
 *
 * @param stages each stage follows those that it reads, and the last one gathers
 * @param replacedStep the first step of the pipeline
 * @param remainder the pipeline that the coordinator runs instead, from the gathered rows
 */
public record Fragment(
    FragmentSpec spec, List<Stage> stages, Step replacedStep, Pipeline remainder) {
  /** Returns the index of the stage that sends its rows to {@code exchange}. */
  public int findProducer(ExchangeStep exchange) {
    int index = Lists.transform(stages, Stage::output).indexOf(exchange);
    return Objects.checkIndex(index, stages.size());
  }

  /** Returns the index of the stage that reads the rows of {@code exchange}, or -1 for the last. */
  public int findConsumer(ExchangeStep exchange) {
    return Iterables.indexOf(stages, stage -> stage.listInputs().contains(exchange));
  }
}
