package org.nunatak.query.distributed;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.StageKey;
import org.nunatak.query.stage.StagePlanner;

/**
 * Supplies the stages of one attempt, and replaces the remaining ones when a finished stage shows
 * that their estimates are wrong. See journal/adaptive-stages.md.
 */
final class AdaptivePlan implements AttemptRun.StageSupplier {
  private static final int MAX_REPLAN_COUNT = 3;

  /** Estimates are for one core per node, and tasks use several. */
  private static final double CORES_PER_TASK = 3;

  private final StagePlanner planner;
  private final StagePlacer placer;
  private final Set<StageRun> measuredRuns = new HashSet<>();
  private final Runnable replanListener;
  private Fragment fragment;
  private int replanCount;

  /** {@code replanListener} is called whenever the stages are replaced by different ones. */
  AdaptivePlan(
      StagePlanner planner, int pipelineIndex, StagePlacer placer, Runnable replanListener) {
    this.replanListener = replanListener;
    this.planner = planner;
    this.placer = placer;
    this.fragment = planner.getFragment(pipelineIndex);
  }

  @Override
  public void updateStages(FragmentAttempt attempt) {
    List<StageRun> runs = attempt.getStages();
    int misestimatedIndex = -1;
    for (int index = 0; index < runs.size(); index++) {
      StageRun run = runs.get(index);
      if (run.isFinished()
          && measuredRuns.add(run)
          && planner.recordRowCount(fragment.stages().get(index), run.countRows())) {
        misestimatedIndex = index;
      }
    }
    boolean replans =
        misestimatedIndex >= 0 && !runs.getLast().isStarted() && replanCount++ < MAX_REPLAN_COUNT;
    if (replans) {
      StageKey previousKey = fragment.stages().getLast().key();
      fragment =
          planner.replanFragment(
              fragment,
              attempt::isStageStarted,
              fragment.stages().get(misestimatedIndex),
              CORES_PER_TASK * runs.get(misestimatedIndex).getTasks().getElapsedNanos());
      if (!fragment.stages().getLast().key().equals(previousKey)) {
        replanListener.run();
      }
    }
    if (replans || runs.isEmpty()) {
      attempt.setStages(
          FragmentId.fromFragment(fragment), placer.placeStages(fragment, attempt::isStageStarted));
    }
  }

  @Override
  public Fragment getFragment(FragmentAttempt attempt) {
    return fragment;
  }
}
