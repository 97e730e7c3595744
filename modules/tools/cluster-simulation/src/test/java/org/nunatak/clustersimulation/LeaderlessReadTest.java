package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Empty;
import org.nunatak.simulatedruntime.Simulation;

/** Four of six nodes fail. One that is no replica or voter reads a known snapshot from the last. */
final class LeaderlessReadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 6, createSettings()));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Member replica = findFollower(true);
  private final Member reader = findFollower(false);

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, false", "2, true"})
  void readsAfterMissedElectionsOrARestartOfTheReplica(int electionCount, boolean restartsReplica) {
    assertThat(readWithoutLeader(reader, electionCount, restartsReplica)).isCompleted();
  }

  @Test
  void readsFromAReplicaThatMissedAnElection() {
    CompletableFuture<?> read = readWithoutLeader(replica, 1, false);

    assertThat(read).isCompleted();
  }

  /** {@code lagging} learns of the elections neither from a heartbeat nor from the log. */
  private CompletableFuture<?> readWithoutLeader(
      Member lagging, int electionCount, boolean restartsReplica) {
    Member current = lagging == reader ? replica : reader;
    simulation.await(settled.workload().getWriters().runPlainTransaction(replica.getSession()));
    simulation.runFor(Duration.ofSeconds(1));
    long snapshot = getTracker(reader).getKnownSnapshot();
    simulation.getNetwork().partition(List.of(lagging.getMachine()));
    for (int index = 0; index < electionCount; index++) {
      cluster.startMember(cluster.findMember(getTracker(current).getLeader().nodeId()));
      simulation.runFor(Duration.ofSeconds(5));
    }
    if (restartsReplica) {
      Session session = replica.getSession();
      simulation.await(session.call("shutdown", _ -> session.getNode().prepareShutdown()));
    }
    cluster.listMembers().stream()
        .filter(member -> member != replica && member != reader)
        .forEach(member -> member.getMachine().kill());
    simulation.runFor(TIMEOUT);
    if (restartsReplica) {
      cluster.startMember(replica);
      simulation.runUntil(() -> replica.getSession() != null, TIMEOUT);
    }
    Session session = reader.getSession();
    simulation.getNetwork().heal();

    var read =
        session.call(
            "read",
            _ ->
                session
                    .getScan()
                    .read(
                        snapshot, List.of(Span.ofAll(Keyspace.SPO)), _ -> Empty.INSTANCE, TIMEOUT));
    simulation.runFor(TIMEOUT);
    return read;
  }

  private Member findFollower(boolean storesRanges) {
    return cluster.listMembers().stream()
        .filter(member -> member.getNodeId() != settled.status().leaderId())
        .filter(member ->
            ClusterState.of(settled.status().metadata()).getRangeMap().getRanges().stream()
                .allMatch(range -> range.voters().contains(member.getNodeId()) == storesRanges))
        .filter(member ->
            storesRanges || !settled.status().metadata().logVoters().contains(member.getNodeId()))
        .findFirst()
        .orElseThrow();
  }

  private static LeaderTracker getTracker(Member member) {
    return member.getSession().getNode().getGateway().getLeaderTracker();
  }

  /** Without balancing, three nodes store no range. No checkpoint of the log is due in the test. */
  private static ClusterSettings createSettings() {
    Duration hour = Duration.ofHours(1);
    return new ClusterSettings(3, hour, hour, 1 << 30, hour, hour, 1 << 20, false);
  }
}
