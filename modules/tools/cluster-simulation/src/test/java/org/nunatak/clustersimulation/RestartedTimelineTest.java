package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Timeline;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** The timestamps after a full stop, which may hide a return to older data directories. */
final class RestartedTimelineTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final RunContext context = RunContext.create(Scenario.createLarge(1, 4), _ -> {});
  private final Simulation simulation = context.simulation();
  private final SimulatedCluster cluster = context.cluster();
  private ClusterStatus status;
  private Member client;
  private long commitCount;

  /** A rollback loses commits, so the checkers do not run. */
  @BeforeEach
  void startCluster() {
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
