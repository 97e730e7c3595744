package org.nunatak.clustersimulation;

import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.runtime.ProgramVersion;

/** A simulated cluster under all checkers, and its {@code status} when it first settled. */
record SettledCluster(
    RunContext context,
    Checkers checkers,
    Workload workload,
    Recovery recovery,
    ClusterStatus status) {
  static SettledCluster startCluster(Scenario scenario) {
    return startCluster(scenario, ProgramVersion.CURRENT);
  }

  static SettledCluster startCluster(Scenario scenario, ProgramVersion program) {
    RunContext context = RunContext.create(scenario, _ -> {});
    context.cluster().setProgram(program);
    Checkers checkers = Checkers.start(context);
    Workload workload = new Workload(context, checkers);
    Recovery recovery = new Recovery(context, checkers, workload);
    context.cluster().start();
    return new SettledCluster(context, checkers, workload, recovery, recovery.awaitSettled());
  }

  /** Returns the default settings with {@code replicationFactor}. */
  static ClusterSettings createSettings(int replicationFactor) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    return new ClusterSettings(
        replicationFactor,
        defaults.retention(),
        defaults.maximumQueryAge(),
        defaults.logByteLimit(),
        defaults.repairDelay(),
        defaults.loadTimeout(),
        defaults.rangeByteLimit(),
        defaults.isBalancingEnabled());
  }
}
