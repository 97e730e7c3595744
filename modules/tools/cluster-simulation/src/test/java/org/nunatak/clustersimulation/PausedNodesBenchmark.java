package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.nunatak.clustersimulation.FailoverTraffic.Kind;
import org.nunatak.gateway.Gateway;
import org.nunatak.simulatedruntime.Simulation;

/**
 * Prints the latencies of 21 simulated nodes without pauses, and then while 3 of them pause for
 * half of the time and the others for a twentieth. Each argument is a seed.
 */
final class PausedNodesBenchmark {
  private static final int NODE_COUNT = 21;
  private static final int SLOW_NODE_COUNT = 3;
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(5);
  private static final Duration MEASURED_DURATION = Duration.ofSeconds(10);
  private static final Duration AGENT_INTERVAL = Duration.ofMillis(500);

  private final RunContext context;
  private final Simulation simulation;
  private final List<Member> members;

  /** Has each member as often as its weight says. */
  private final List<Member> gateways = new ArrayList<>();

  private final FailoverTraffic traffic;

  private PausedNodesBenchmark(long seed) {
    context = new CommitTraffic(seed, NODE_COUNT).getContext();
    simulation = context.simulation();
    members = new ArrayList<>(context.cluster().listMembers());
    gateways.addAll(members);
    traffic = new FailoverTraffic(context, gateways);
  }

  static void main(String[] arguments) {
    for (String seed : arguments) {
      new PausedNodesBenchmark(Long.parseLong(seed)).runPhases();
    }
  }

  private void runPhases() {
    measurePhase("no pauses", true);
    Collections.shuffle(members, context.getRandom());
    members.subList(SLOW_NODE_COUNT, NODE_COUNT).forEach(member -> schedulePause(member, 0.05, 5));
    measurePhase("short pauses", true);
    members.subList(0, SLOW_NODE_COUNT).forEach(member -> schedulePause(member, 0.5, 30));
    measurePhase("all pauses", true);
    measurePhase("all pauses, random nodes", false);
  }

  private void schedulePause(Member member, double pausedFraction, double meanMillis) {
    Duration pause = drawDuration(meanMillis);
    member.getMachine().pause(pause);
    simulation.schedule(
        pause.plus(drawDuration(meanMillis * (1 - pausedFraction) / pausedFraction)),
        () -> schedulePause(member, pausedFraction, meanMillis));
  }

  private Duration drawDuration(double meanMillis) {
    return Duration.ofNanos((long) (context.getRandom().nextExponential() * meanMillis * 1e6));
  }

  private void measurePhase(String name, boolean usesWeights) {
    long startNanos = simulation.getNanoTime() + SETTLING_DURATION.toNanos();
    long startCount = countMessages();
    while (simulation.getNanoTime() < startNanos + MEASURED_DURATION.plusSeconds(1).toNanos()) {
      gateways.clear();
      members.forEach(member ->
          gateways.addAll(Collections.nCopies(usesWeights ? getWeight(member) : 1, member)));
      simulation.runFor(AGENT_INTERVAL);
    }
    StringBuilder line = new StringBuilder("%-25s".formatted(name));
    for (Kind kind : Kind.values()) {
      line.append(
          " %s p50 %5.1f, p99 %5.1f ms;"
              .formatted(
                  kind,
                  traffic.getLatencyMillis(kind, 0.5, startNanos, MEASURED_DURATION),
                  traffic.getLatencyMillis(kind, 0.99, startNanos, MEASURED_DURATION)));
    }
    System.out.printf("%s %,d messages%n", line, countMessages() - startCount);
  }

  private long countMessages() {
    return simulation.getNetwork().getMessageCounts().values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private static int getWeight(Member member) {
    Gateway gateway = member.getSession().getNode().getGateway();
    return gateway.getClusterState().isDedicatedNode(gateway.getNodeId())
        ? 0
        : gateway.getPeerMonitor().getHealth().computeWeightPercent(gateway.getNodeId(), 0);
  }
}
