package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.runtime.SyncMonitor;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.Simulation;

/** One node of three runs and answers, but its fsyncs take very long. */
final class StalledDiskTest {
  private static final Duration STALL_DURATION = Duration.ofHours(1);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final RunContext context = settled.context();
  private final Simulation simulation = context.simulation();
  private final Writers writers = settled.workload().getWriters();
  private final Member leader = context.cluster().findMember(settled.status().leaderId());
  private final List<Session> followers =
      context.cluster().listSessions().stream()
          .filter(session -> !session.getMember().equals(leader))
          .toList();

  @Test
  void aLeaderHandsOverAndCountsAsFailed() {
    leader.getMachine().setIoLatency(new Latency(STALL_DURATION, STALL_DURATION));
    simulation.await(writers.runPlainTransaction(followers.getFirst()));
    simulation.runFor(SyncMonitor.STALL_TIMEOUT.plusSeconds(5));

    ClusterStatus status = simulation.await(followers.getFirst().getNode().getClusterStatus());
    assertThat(status.leaderId()).isNotEqualTo(leader.getNodeId());
    assertThat(status.isSettled()).isFalse();
    assertThat(leader.getSession().getNode().isReady()).isFalse();
    simulation.await(writers.runPlainTransaction(followers.getFirst()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLeaderStaysWhileNoSuccessorCouldBeElected(int stalledFollowerCount) {
    Latency latency = new Latency(STALL_DURATION, STALL_DURATION);
    leader.getMachine().setIoLatency(latency);
    simulation.await(writers.runPlainTransaction(followers.getFirst()));
    simulation.runFor(Duration.ofSeconds(3));
    followers
        .subList(0, stalledFollowerCount)
        .forEach(session -> session.getMember().getMachine().setIoLatency(latency));

    for (int second = 0; second < 30; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      simulation.await(settled.workload().getReaders().requestTimestamp(followers.getLast()));
    }
  }

  @Test
  void aLoadDoesNotWaitForAFollower() {
    Session client = leader.getSession();
    Loaders loaders = new Loaders(context, writers);
    Change change = simulation.await(writers.createChange(client, 20, 0));
    Loaders.Load load = simulation.await(loaders.beginLoad(client, change));
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(client, load.loadId(), change));
    followers
        .getFirst()
        .getMember()
        .getMachine()
        .setIoLatency(new Latency(STALL_DURATION, STALL_DURATION));
    simulation.await(writers.runPlainTransaction(client));
    simulation.runFor(SyncMonitor.STALL_TIMEOUT.plusSeconds(1));

    context.history().registerLoad(load.loadId(), change);
    CompletableFuture<Long> publication = load.commit().publishLoad(receipts, null, null, "loader");
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(publication).isCompleted();
    assertThat(
            client
                .getNode()
                .getGateway()
                .getLeaderTracker()
                .isSuspected(followers.getFirst().getMember().getNodeId()))
        .isTrue();
  }

  @Test
  void slowFsyncsCauseNoElection() {
    Duration latency = SyncMonitor.STALL_TIMEOUT.dividedBy(4);
    leader.getMachine().setIoLatency(new Latency(latency, latency));
    for (int second = 0; second < 60; second++) {
      simulation.await(writers.runPlainTransaction(followers.getFirst()));
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(
              followers.getFirst().getNode().getGateway().getLeaderTracker().getLeader().nodeId())
          .isEqualTo(leader.getNodeId());
    }
  }
}
