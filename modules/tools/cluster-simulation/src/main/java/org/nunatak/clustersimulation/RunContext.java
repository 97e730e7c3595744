package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.nunatak.simulatedruntime.Simulation;

/** What the workload, the faults and the checkers of one run share. */
record RunContext(
    Scenario scenario,
    Simulation simulation,
    Recorder recorder,
    SimulatedCluster cluster,
    ReferenceModel history,
    JustifiedRetirement retirement) {
  RunContext(
      Scenario scenario,
      Simulation simulation,
      Recorder recorder,
      SimulatedCluster cluster,
      ReferenceModel history) {
    this(
        scenario,
        simulation,
        recorder,
        cluster,
        history,
        new JustifiedRetirement(recorder, cluster, history));
  }

  /** Creates a simulation and a cluster that has not started. */
  static RunContext create(Scenario scenario, Consumer<String> traceConsumer) {
    Simulation simulation = new Simulation(scenario.seed());
    Recorder recorder = new Recorder(simulation, traceConsumer);
    return new RunContext(
        scenario,
        simulation,
        recorder,
        new SimulatedCluster(scenario, simulation, recorder),
        new ReferenceModel());
  }

  RandomGenerator getRandom() {
    return simulation.getRandom();
  }

  long getNanoTime() {
    return simulation.getNanoTime();
  }

  /** Returns a future that completes after {@code delay}. */
  CompletableFuture<Void> delay(Duration delay) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    simulation.schedule(delay, () -> future.complete(null));
    return future;
  }
}
