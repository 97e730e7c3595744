package org.nunatak.clustersimulation;

import org.nunatak.protocol.ClusterStatus;

/** A simulated cluster under all checkers, and its {@code status} when it first settled. */
record SettledCluster(
    RunContext context,
    Checkers checkers,
    Workload workload,
    Recovery recovery,
    ClusterStatus status) {
  static SettledCluster startCluster(Scenario scenario) {
    RunContext context = RunContext.create(scenario, _ -> {});
    Checkers checkers = Checkers.start(context);
    Workload workload = new Workload(context, checkers);
    Recovery recovery = new Recovery(context, checkers, workload);
    context.cluster().start();
    return new SettledCluster(context, checkers, workload, recovery, recovery.awaitSettled());
  }
}
