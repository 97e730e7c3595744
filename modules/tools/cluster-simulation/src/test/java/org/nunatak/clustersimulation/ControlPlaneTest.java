package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.ControlPlaneStatistics;
import org.nunatak.simulatedruntime.SimulatedNetwork;

/**
 * A cluster with dedicated voters. The properties {@code seed} and {@code nodeCount} select other
 * runs.
 */
final class ControlPlaneTest {
  private static final Duration IDLE_DURATION = Duration.ofSeconds(35);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(3);

  private final CommitTraffic setup =
      new CommitTraffic(Long.getLong("seed", 1), Integer.getInteger("nodeCount", 24));
  private final RunContext context = setup.getContext();

  @Test
  void anUnchangedClusterHasNoElectionsPlansOrRelayChanges() {
    context.simulation().runFor(Duration.ofSeconds(5));
    Member leader = setup.findLeader();
    ControlPlaneStatistics initialStatistics = getStatistics(leader);
    SimulatedNetwork network = context.simulation().getNetwork();
    Map<String, Long> initialCounts = network.getMessageCounts();
    context.simulation().runFor(IDLE_DURATION);

    Map<String, Long> rates = network.getMessageCounts();
    rates.replaceAll((method, count) ->
        (count - initialCounts.getOrDefault(method, 0L)) / IDLE_DURATION.toSeconds());
    rates.values().removeIf(rate -> rate == 0);
    System.out.printf("%s; idle messages per second: %s%n", initialStatistics, rates);
    assertThat(getState(leader).getDedicatedVoters())
        .hasSizeGreaterThanOrEqualTo(3)
        .contains(leader.getNodeId());
    assertThat(
            rates.values().stream().mapToLong(Long::longValue).sum()
                / context.cluster().listMembers().size())
        .as("messages per second and node")
        .isLessThan(80);
    assertThat(setup.findLeader()).isSameAs(leader);
    assertThat(getStatistics(leader)).isEqualTo(initialStatistics);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDedicatedVoterResumesCommitsWithinASecondOfTheLeadersFailure(boolean includesZone) {
    context.simulation().runFor(Duration.ofSeconds(10));
    Member leader = setup.findLeader();
    Set<Long> dedicatedIds = getState(leader).getDedicatedVoters();
    List<Member> survivors = new ArrayList<>(context.cluster().listMembers());
    List<Member> victims =
        survivors.stream()
            .filter(member ->
                includesZone ? member.getZone().equals(leader.getZone()) : member.equals(leader))
            .toList();
    survivors.removeAll(victims);
    FailoverTraffic traffic = new FailoverTraffic(context, survivors);
    long startNanos = context.getNanoTime();
    context.simulation().runFor(Duration.ofMillis(500));
    victims.forEach(victim -> victim.getMachine().crash());
    context.simulation().runFor(FAULT_DURATION);

    assertThat(traffic.finishRequests()).isEmpty();
    double latencyMillis =
        traffic.getLatencyMillis(FailoverTraffic.Kind.COMMIT, 1, startNanos, FAULT_DURATION);
    System.out.printf("%d nodes failed; longest commit: %.0f ms%n", victims.size(), latencyMillis);
    assertThat(latencyMillis).isLessThan(1000);
    assertThat(survivors)
        .filteredOn(
            member -> getStatistics(member).electionCountsByCause().get("leader_timeout") > 0)
        .map(Member::getNodeId)
        .singleElement()
        .isIn(dedicatedIds);
  }

  private static ControlPlaneStatistics getStatistics(Member member) {
    return member.getSession().getNode().getControlPlaneStatistics();
  }

  private static ClusterState getState(Member member) {
    return member.getSession().getNode().getGateway().getClusterState();
  }
}
