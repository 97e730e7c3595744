package org.nunatak.sequencer.coordination;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.nunatak.placement.ObservationSnapshot;
import org.nunatak.placement.PlacementAction;
import org.nunatak.protocol.ClusterState;
import org.nunatak.sequencer.leader.LeaderContext;

/**
 * Plans placement on its own loop, so that planning a large cluster delays no commit or snapshot.
 */
public final class PlacementRunner {
  private final LeaderContext context;
  private final Executor planningExecutor;
  private final Consumer<List<PlacementAction>> actionHandler;
  private boolean isPlanning;

  /** {@code actionHandler} is called on the leader's loop. */
  public PlacementRunner(
      LeaderContext context,
      Executor planningExecutor,
      Consumer<List<PlacementAction>> actionHandler) {
    this.context = context;
    this.planningExecutor = planningExecutor;
    this.actionHandler = actionHandler;
  }

  /** Starts a round unless one is running. */
  public void startRound() {
    if (isPlanning) {
      return;
    }
    isPlanning = true;
    ObservationSnapshot observation = new ObservationSnapshot(context.nodes());
    planningExecutor.execute(() -> {
      List<PlacementAction> actions = context.placement().planActions(observation);
      context.loop().execute(() -> finishRound(observation.getState(), actions));
    });
  }

  private void finishRound(ClusterState plannedState, List<PlacementAction> actions) {
    isPlanning = false;
    // A load that began to stage meanwhile relies on its ranges keeping their voters.
    boolean hasNewStaging =
        context.getState().getLoads().stream()
            .anyMatch(load -> load.isStaging() && !plannedState.getLoads().contains(load));
    if (!actions.isEmpty() && !hasNewStaging) {
      context.counters().recordPlan();
      actionHandler.accept(actions);
    }
  }
}
