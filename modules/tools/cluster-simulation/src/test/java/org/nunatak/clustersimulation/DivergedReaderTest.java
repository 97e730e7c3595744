package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Empty;
import org.nunatak.simulatedruntime.Simulation;

final class DivergedReaderTest {
  /** A stage reads at the snapshot of its coordinator, which its own node may not know. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicaRefusesAReaderWhoseLeadershipEndsEarlyWhileTheReadWaits(boolean knowsLostCommits) {
    SettledCluster settled =
        SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
    Simulation simulation = settled.context().simulation();
    Member leader = settled.context().cluster().findMember(settled.status().leaderId());
    List<Member> followers =
        settled.context().cluster().listMembers().stream()
            .filter(member -> !member.equals(leader))
            .toList();
    Session reader = followers.getFirst().getSession();
    Peer replica = followers.getLast().getMachine().createPeer(followers.getLast().getNodeId());
    long snapshot = settled.context().history().getPosition() + 1;

    CompletableFuture<long[]> read =
        reader.call(
            "read",
            gateway -> {
              // The reader knows of commits in this leadership that the cluster lacks.
              if (knowsLostCommits) {
                gateway.getLeaderTracker().observeSnapshot(snapshot + 100);
              }
              return reader
                  .getScan()
                  .readFrom(
                      replica,
                      snapshot,
                      List.of(Span.ofAll(Keyspace.SPO)),
                      Empty.INSTANCE,
                      Readers.TIMEOUT);
            });
    simulation.runFor(Duration.ofMillis(5));
    leader.getSession().getNode().prepareShutdown();

    assertThatThrownBy(() -> simulation.await(read)).hasMessageContaining("history lacks position");
  }
}
