package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.nunatak.simulatedruntime.SimulatedNetwork;
import org.nunatak.simulatedruntime.Simulation;

/** One seeded run: a cluster forms, serves a workload under faults, and must then recover. */
final class ClusterSimulation {
  /**
   * What a run did.
   *
   * @param traceHash a hash of all events and messages, equal for equal scenarios
   * @param counts the number of faults, requests and checks by name
   */
  record Summary(
      long traceHash,
      Map<String, Long> counts,
      Map<String, Long> messageCounts,
      Map<String, Long> byteCounts,
      Duration virtualTime) {}

  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration DISK_CHECK_INTERVAL = Duration.ofSeconds(2);

  private ClusterSimulation() {}

  /**
   * Runs {@code scenario}, and passes a line for each notable event to {@code traceConsumer}.
   *
   * @throws Violation if a checker fails
   */
  static Summary run(Scenario scenario, Consumer<String> traceConsumer) {
    RunContext context = RunContext.create(scenario, traceConsumer);
    Simulation simulation = context.simulation();
    Recorder recorder = context.recorder();
    Checkers checkers = Checkers.start(context);
    Workload workload = new Workload(context, checkers);
    Faults faults =
        scenario.delaysCopies()
            ? new CatchUpSchedule(context, checkers.minorityRefusal())
            : new FaultSchedule(context, checkers.minorityRefusal());
    Recovery recovery = new Recovery(context, checkers, workload);

    traceConsumer.accept(scenario.toString());
    context.cluster().start();
    simulation.runUntil(() -> context.history().getPosition() > 0, START_TIMEOUT);
    if (scenario.startsSettled()) {
      recovery.awaitSettled();
    }
    RecognizedHistories histories = new RecognizedHistories(context);
    histories.recordFirstPoint();
    workload.start();
    faults.start();
    checkers.retainedData().runWithChecks(scenario.duration(), DISK_CHECK_INTERVAL);
    recorder.traceEvent("faults stopped", "position " + context.history().getPosition());
    faults.stop();
    workload.stop();
    recovery.awaitSettled();
    faults.deliverHeldMessages();
    recovery.checkRecovery();
    workload.getMetadataChanges().checkAcknowledgedChanges();
    histories.checkFirstPoint();
    new BoundedStall(context, checkers, workload).checkStalls(recovery.awaitSettled());
    SimulatedNetwork network = simulation.getNetwork();
    return new Summary(
        simulation.getTraceHash(),
        recorder.getCounts(),
        network.getMessageCounts(),
        network.getByteCounts(),
        Duration.ofNanos(simulation.getNanoTime()));
  }
}
