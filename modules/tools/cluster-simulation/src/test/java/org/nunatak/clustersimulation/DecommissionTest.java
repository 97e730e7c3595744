package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.node.Node;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.simulatedruntime.Simulation;

/** A decommission either ends, or is refused before it changes anything. */
final class DecommissionTest {
  private static final ClusterSettings DEFAULTS = ClusterSettings.DEFAULTS;

  private SettledCluster settled;
  private Simulation simulation;
  private List<Member> members;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void threeUnreplicatedNodesShrinkToOne(boolean keepsFounder) {
    startCluster(3, 1);
    List<Member> ordered = keepsFounder ? members : members.reversed();
    Session session = ordered.getFirst().getSession();
    for (int nodeCount = 2; nodeCount >= 1; nodeCount--) {
      Member leaving = ordered.get(nodeCount);
      simulation.await(session.getNode().decommission(leaving.getNodeId()));
      simulation.runUntil(leaving::isRetired, Duration.ofMinutes(2));

      assertThat(settled.recovery().awaitSettled().nodes()).hasSize(nodeCount);
      simulation.await(settled.workload().getWriters().runPlainTransaction(session));
    }
  }

  @Test
  void aDeadNodeDoesNotCountAsRemaining() {
    startCluster(4, 3);
    members.getLast().getMachine().crash();
    simulation.runFor(DEFAULTS.repairDelay().plusSeconds(10));

    assertRefused(members.get(1).getNodeId());
  }

  @Test
  void severalNodesAreRefusedTogether() {
    startCluster(4, 3);

    assertRefused(members.get(1).getNodeId(), members.get(2).getNodeId());
  }

  private void assertRefused(long... nodeIds) {
    Node node = members.getFirst().getSession().getNode();
    assertThatThrownBy(() -> simulation.await(node.decommission(nodeIds)))
        .hasMessageContaining("would leave 2 nodes");
    assertThat(simulation.await(node.getClusterStatus()).metadata().nodes())
        .hasSize(4)
        .allMatch(member -> member.state() == NodeInfo.State.ACTIVE);
  }

  private void startCluster(int nodeCount, int replicationFactor) {
    ClusterSettings settings = SettledCluster.createSettings(replicationFactor);
    settled = SettledCluster.startCluster(Scenario.createLarge(1, nodeCount, settings));
    simulation = settled.context().simulation();
    members = settled.context().cluster().listMembers();
  }
}
