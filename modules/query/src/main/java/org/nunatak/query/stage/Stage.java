package org.nunatak.query.stage;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.LookupStep;

/**
 * A pipeline that runs on several nodes at once, each on its own part of the input.
 *
 * @param input the first step, or null in the first stage
 * @param scans the scans among which the first stage is divided; with none it runs on one node
 * @param ownerLookups the lookups whose keys the input has been routed to
 * @param output holds the pipeline, and receives its rows in the next stage
 * @param rowLimit the number of output rows after which a node may stop
 */
public record Stage(
    @Nullable ExchangeStep input,
    List<LookupStep> scans,
    Set<Step> ownerLookups,
    ExchangeStep output,
    long rowLimit) {

  /** Returns the steps of the stage and all steps below them, in the same order on every node. */
  public List<Step> listSteps() {
    return output.getProducer().steps().stream().flatMap(Steps::streamSteps).toList();
  }

  /** Returns whether the threads of the stage are expected to wait for other nodes. */
  public boolean readsRemotely() {
    return listSteps().stream()
        .anyMatch(step ->
            step instanceof LookupStep && !ownerLookups.contains(step) && !scans.contains(step));
  }
}
