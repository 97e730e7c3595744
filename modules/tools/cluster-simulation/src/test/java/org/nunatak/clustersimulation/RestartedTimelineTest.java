package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Timeline;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** The timestamps after a full stop, which may hide a return to older data directories. */
final class RestartedTimelineTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private ClusterStatus status;
  private Member client;
  private long commitCount;

  @BeforeEach
  void startCluster() {
    startCluster(Scenario.createLarge(1, 4));
  }

  /** A rollback loses commits, so the checkers do not run. */
  private void startCluster(Scenario scenario) {
    RunContext context = RunContext.create(scenario, _ -> {});
    simulation = context.simulation();
    cluster = context.cluster();
    Checkers checkers = Checkers.create(context);
    cluster.start();
    status = new Recovery(context, checkers, new Workload(context, checkers)).awaitSettled();
    client =
        cluster.listMembers().stream()
            .filter(member -> !status.metadata().logVoters().contains(member.getNodeId()))
            .findFirst()
            .orElseThrow();
  }

  @Test
  void refusesTheTimestampsThatARollbackOfAllDevicesAbandons() {
    long keptPosition = commitQuad();
    long keptTimestamp = getTimeline().toTimestamp(keptPosition);
    simulation.runFor(Duration.ofSeconds(1));
    List<Runnable> rollbacks =
        cluster.listMembers().stream()
            .map(member -> member.getMachine().getDisk().takeDeviceSnapshot())
            .toList();
    List<Long> abandonedTimestamps = new ArrayList<>();
    for (int historyIndex = 0; historyIndex < 3; historyIndex++) {
      List<Long> positions = Stream.generate(this::commitQuad).limit(30).toList();
      Timeline timeline = getTimeline();
      assertThat(timeline.toPosition(keptTimestamp)).isEqualTo(keptPosition);
      for (long timestamp : abandonedTimestamps) {
        assertThatThrownBy(() ->
                simulation.await(
                    client
                        .getSession()
                        .call(
                            "find",
                            gateway -> gateway.getTimelines().findPosition(timestamp, TIMEOUT))))
            .hasMessageFindingMatch("is (of a history|newer than)");
      }
      positions.forEach(position -> abandonedTimestamps.add(timeline.toTimestamp(position)));
      cluster.listMembers().forEach(member -> member.getMachine().crash());
      rollbacks.forEach(Runnable::run);
      cluster.listMembers().forEach(cluster::startMember);
      simulation.runFor(TIMEOUT);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheTimesThatAStartFromOldCopiesAbandons(boolean isInPlace) {
    // The default retention outlasts this test.
    startCluster(Scenario.createLarge(1, 4, ClusterSettings.DEFAULTS));
    synchronizeClocks();
    commitQuad();
    long keptMillis = getTrueMillis();
    long keptSnapshot = findSnapshot(keptMillis);
    simulation.runFor(Duration.ofSeconds(1));
    commitQuad();
    simulation.runFor(Duration.ofSeconds(1));
    Map<SimulatedDisk, SimulatedDisk> copiesByDisk =
        Maps.toMap(
            cluster.listMembers().stream().map(member -> member.getMachine().getDisk()).toList(),
            SimulatedDisk::copy);
    commitQuad();
    long abandonedMillis = getTrueMillis();
    assertThat(findSnapshot(abandonedMillis)).isGreaterThan(keptSnapshot);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.listMembers().forEach(member -> member.getMachine().kill());
    copiesByDisk.forEach(isInPlace ? SimulatedDisk::restoreInPlace : SimulatedDisk::restoreFrom);

    // The second start is a plain one.
    for (int startIndex = 0; startIndex < 2; startIndex++) {
      cluster.listMembers().forEach(cluster::startMember);
      synchronizeClocks();
      long position = commitQuad();
      assertThatThrownBy(() -> findSnapshot(abandonedMillis))
          .hasMessageContaining("names no snapshot");
      assertThat(findSnapshot(keptMillis)).isEqualTo(keptSnapshot);
      assertThat(findSnapshot(getTrueMillis())).isGreaterThanOrEqualTo(position);
      cluster.listMembers().forEach(member -> member.getMachine().kill());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void refusesTheTimesThatCopiesOfTheOtherVotersAbandon(int seed) {
    startCluster(Scenario.createLarge(seed, 4, ClusterSettings.DEFAULTS));
    synchronizeClocks();
    commitQuad();
    simulation.runFor(Duration.ofSeconds(1));
    Member original = cluster.findMember(status.leaderId());
    List<Member> copied =
        cluster.listMembers().stream().filter(member -> member != original).toList();
    cluster.listMembers().forEach(member -> member.getMachine().kill());
    Map<SimulatedDisk, SimulatedDisk> copiesByDisk =
        Maps.toMap(
            copied.stream().map(member -> member.getMachine().getDisk()).toList(),
            SimulatedDisk::copy);
    copied.forEach(cluster::startMember);
    synchronizeClocks();
    commitQuad();
    long abandonedMillis = getTrueMillis();
    findSnapshot(abandonedMillis);

    copied.forEach(member -> member.getMachine().kill());
    copiesByDisk.forEach(SimulatedDisk::restoreFrom);
    cluster.listMembers().forEach(cluster::startMember);
    synchronizeClocks();

    assertThatThrownBy(() -> findSnapshot(abandonedMillis))
        .hasMessageContaining("names no snapshot");
  }

  @Test
  void keepsTheTimelineInAFailover() {
    Timeline timeline = getTimeline();
    cluster.findMember(status.leaderId()).getMachine().crash();
    simulation.runFor(TIMEOUT);
    commitQuad();
    assertThat(getTimeline()).isEqualTo(timeline);
  }

  @Test
  void givesASurvivingNodeNoSnapshotWithoutItsTimeline() {
    long lastPosition = commitQuad();
    Timeline oldTimeline = getTimeline();
    List<Member> voters = status.metadata().logVoters().stream().map(cluster::findMember).toList();
    voters.forEach(member -> member.getMachine().kill());
    voters.forEach(cluster::startMember);
    List<Map.Entry<Long, Long>> conversions = new ArrayList<>();
    for (int count = 0; count < 1000; count++) {
      client
          .getSession()
          .call(
              "snapshot",
              gateway ->
                  gateway
                      .requestTimestamp(gateway.getSnapshotTicket(), TIMEOUT)
                      .thenApply(position ->
                          conversions.add(
                              Map.entry(position, gateway.getTimelines().toTimestamp(position)))));
      simulation.runFor(Duration.ofMillis(4));
    }
    Timeline timeline = getTimeline();
    assertThat(timeline.extendsTimeline(oldTimeline)).isTrue();
    assertThat(conversions)
        .anyMatch(entry -> entry.getKey() > lastPosition)
        .allMatch(entry -> timeline.toTimestamp(entry.getKey()) == entry.getValue());
  }

  @Test
  void resolvesNoTimeForASurvivingNodeWithoutItsTimeline() {
    long lastPosition = commitQuad();
    Gateway gateway = client.getSession().getNode().getGateway();
    CommitHistory history = gateway.getCommitHistory();
    long epochMillis =
        simulation
            .await(history.readPage(lastPosition - 1, lastPosition))
            .entries()
            .getLast()
            .attribution()
            .epochMillis();
    CompletableFuture<Void> delivery = new CompletableFuture<>();
    TappedTransport transport = client.getSession().getTransport();
    transport.setCallDelay(LeaderMethods.FIND_SNAPSHOT.name(), () -> delivery);
    CompletableFuture<Map.Entry<Long, Long>> conversion =
        history
            .findSnapshot(epochMillis)
            .thenApply(position -> Map.entry(position, getTimeline().toTimestamp(position)));

    CompletableFuture<Void> reconnection = new CompletableFuture<>();
    transport.setCallDelay("", () -> reconnection);
    gateway.getLeaderTracker().setHeartbeatFilter(_ -> reconnection.isDone());
    List<Member> voters = status.metadata().logVoters().stream().map(cluster::findMember).toList();
    voters.forEach(member -> member.getMachine().kill());
    voters.forEach(cluster::startMember);
    voters.forEach(member -> member.getMachine().shiftWallClock(Duration.ofDays(14)));
    simulation.runFor(Duration.ofMillis(1800));
    delivery.complete(null);
    simulation.runFor(Duration.ofMillis(300));
    reconnection.complete(null);

    Map.Entry<Long, Long> entry = simulation.await(conversion);
    simulation.runFor(TIMEOUT);
    assertThat(entry.getKey()).isGreaterThan(getTimeline().forks().getLast().basePosition());
    assertThat(entry.getValue()).isEqualTo(getTimeline().toTimestamp(entry.getKey()));
  }

  private long findSnapshot(long epochMillis) {
    return simulation.await(
        client.getSession().getNode().getGateway().getCommitHistory().findSnapshot(epochMillis));
  }

  /** Returns a time that is later than the initial time of every simulated clock. */
  private long getTrueMillis() {
    return Duration.ofDays(1000).plusNanos(simulation.getNanoTime()).toMillis();
  }

  private void synchronizeClocks() {
    for (Member member : cluster.listMembers()) {
      long errorMillis = member.getMachine().getEnvironment().getEpochMillis() - getTrueMillis();
      member.getMachine().shiftWallClock(Duration.ofMillis(-errorMillis));
    }
    simulation.runFor(TIMEOUT);
  }

  private long commitQuad() {
    long id = TermIds.createId(TermIds.TAG_INTEGER, commitCount++);
    Transaction transaction =
        new Transaction(
            null,
            "writer",
            Transaction.CURRENT_SNAPSHOT,
            new long[] {id, id, id, IndexOrder.DEFAULT_GRAPH},
            new long[0],
            TermBatch.EMPTY);
    return simulation.await(
        client.getSession().call("commit", gateway -> gateway.commit(transaction, TIMEOUT)));
  }

  private Timeline getTimeline() {
    return client.getSession().getNode().getGateway().getTimelines().getTimeline();
  }
}
