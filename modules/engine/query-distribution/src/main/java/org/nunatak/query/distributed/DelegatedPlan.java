package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.StagePlanner;

/** Lets the node {@code delegate} coordinate a fragment, and choose its stages. */
record DelegatedPlan(StagePlanner planner, int pipelineIndex, int delegate)
    implements AttemptRun.StageSupplier {

  @Override
  public void updateStages(FragmentAttempt attempt) {
    if (attempt.getStages().isEmpty()) {
      attempt.setStages(
          FragmentId.fromFragment(planner.getFragment(pipelineIndex)),
          List.of(StagePlacement.placeOnNode(delegate)));
    }
  }

  @Override
  public Fragment getFragment(FragmentAttempt attempt) {
    return attempt.isFinished()
        ? requireNonNull(
                attempt
                    .getStages()
                    .getLast()
                    .streamResults()
                    .findFirst()
                    .orElseThrow()
                    .delegatedFragment())
            .deriveFragment(planner)
        : planner.getFragment(pipelineIndex);
  }
}
