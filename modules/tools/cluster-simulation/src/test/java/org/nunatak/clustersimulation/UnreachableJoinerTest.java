package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;

/** Added nodes that the cluster cannot reach must not cost it its majority. */
final class UnreachableJoinerTest {
  private static final ClusterSettings DEFAULTS = ClusterSettings.DEFAULTS;

  /** Without balancing, an added node stores nothing. */
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          3,
          DEFAULTS.retention(),
          DEFAULTS.maximumQueryAge(),
          DEFAULTS.logByteLimit(),
          DEFAULTS.repairDelay(),
          DEFAULTS.loadTimeout(),
          DEFAULTS.rangeByteLimit(),
          false);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, SETTINGS));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();
  private final List<Session> sessions = cluster.listSessions();
  private final Session client = sessions.getFirst();

  @Test
  void aNodeJoinsOnlyOnceTheLeaderCanCallIt() {
    StoreException refusal = new StoreException(StoreException.Code.UNAVAILABLE, "refused");
    sessions.forEach(session ->
        session
            .getTransport()
            .setCallDelay("node.discover", () -> CompletableFuture.failedFuture(refusal)));
    cluster.addMember();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(listNodes()).hasSize(3);

    sessions.forEach(session -> session.getTransport().setCallDelay("node.discover", null));

    assertThat(settled.recovery().awaitSettled().nodes()).hasSize(4);
  }

  @Test
  void silentMembersWithoutDataCanBeDecommissioned() {
    List<Member> added = Stream.generate(cluster::addMember).limit(3).toList();
    while (listNodes().size() < 6) {
      simulation.runFor(Duration.ofMillis(1));
    }
    long[] addedIds = added.stream().mapToLong(Member::getNodeId).toArray();
    added.forEach(cluster::retireMember);
    simulation.runFor(Duration.ofSeconds(5));

    simulation.await(client.call("decommission", _ -> client.getNode().decommission(addedIds)));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(listNodes()).hasSize(3);
    settled.recovery().checkRecovery();
  }

  private List<NodeInfo> listNodes() {
    return client.getNode().getGateway().getClusterState().getNodes();
  }
}
