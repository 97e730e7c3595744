package org.nunatak.simulation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.nunatak.simulator.Simulation;

/** What the workload, the faults and the checkers of one run share. */
record RunContext(
    Scenario scenario,
    Simulation simulation,
    Recorder recorder,
    SimulatedCluster cluster,
    History history) {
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
