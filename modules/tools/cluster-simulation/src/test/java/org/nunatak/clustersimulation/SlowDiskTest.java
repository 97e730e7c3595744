package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.Simulation;

/** Disks of a cluster of three are slow, but no fsync reaches the timeout of a stall. */
final class SlowDiskTest {
  private static final Duration SLOW_SYNC_DURATION = Duration.ofSeconds(3);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final RunContext context = settled.context();
  private final Simulation simulation = context.simulation();
  private final Session leader =
      context.cluster().findMember(settled.status().leaderId()).getSession();
  private final List<Session> followers =
      context.cluster().listSessions().stream().filter(session -> !session.equals(leader)).toList();
  private final Writers writers = settled.workload().getWriters();

  @Test
  void aLeaderHandsOverBeforeItsOwnBacklogStopsWrites() {
    setDiskLatency(leader, Duration.ofSeconds(9));
    commitMebibytes(40);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(getLeaderId()).isNotEqualTo(leader.getMember().getNodeId());
    commitMebibytes(30);
  }

  @Test
  void aLeaderStaysIfItsBacklogIsBrief() {
    setDiskLatency(leader, Duration.ofMillis(800));
    commitMebibytes(50);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(getLeaderId()).isEqualTo(leader.getMember().getNodeId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadSkipsASlowDiskUntilItRecovers(boolean isLeaderSlow) {
    Session slowNode = isLeaderSlow ? leader : followers.getLast();
    setDiskLatency(slowNode, SLOW_SYNC_DURATION);
    commitRepeatedly();
    assertThat(isSkipped(slowNode)).isTrue();
    assertThat(runLoad()).isNotEmpty().doesNotContain(slowNode.getMember().getNodeId());

    setDiskLatency(slowNode, Duration.ofMillis(1));
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(runLoad()).contains(slowNode.getMember().getNodeId());
  }

  @Test
  void aSlowDiskIsUsedOnceAMajorityNeedsIt() {
    setDiskLatency(leader, SLOW_SYNC_DURATION);
    commitRepeatedly();
    assertThat(isSkipped(leader)).isTrue();

    followers.getLast().getMember().getMachine().pause(Duration.ofMinutes(1));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(isSkipped(leader)).isFalse();
  }

  @Test
  void equallySlowDisksAreNeverSkipped() {
    List<Long> skippedIds = new ArrayList<>();
    leader
        .getNode()
        .getGateway()
        .getLeaderTracker()
        .addListener(heartbeat -> skippedIds.addAll(heartbeat.slowDiskNodeIds()));
    context
        .cluster()
        .listSessions()
        .forEach(session -> setDiskLatency(session, Duration.ofMillis(700)));
    commitRepeatedly();

    assertThat(runLoad()).hasSize(3);
    assertThat(skippedIds).isEmpty();
    assertThat(getLeaderId()).isEqualTo(leader.getMember().getNodeId());
  }

  private static void setDiskLatency(Session session, Duration latency) {
    session.getMember().getMachine().setIoLatency(new Latency(latency, latency));
  }

  private long getLeaderId() {
    return simulation.await(followers.getFirst().getNode().getClusterStatus()).leaderId();
  }

  private boolean isSkipped(Session session) {
    return followers
        .getFirst()
        .getNode()
        .getGateway()
        .getPeerMonitor()
        .isSkippedInStaging(session.getMember().getNodeId());
  }

  private void commitRepeatedly() {
    for (int count = 0; count < 30; count++) {
      simulation.await(writers.runPlainTransaction(followers.getFirst()));
      simulation.runFor(Duration.ofMillis(500));
    }
  }

  /** The user name gives each log entry its size, because the checkers keep every statement. */
  private void commitMebibytes(int mebibyteCount) {
    String user = "u".repeat(1 << 20);
    Session client = followers.getFirst();
    for (int count = 0; count < mebibyteCount; count++) {
      Change change = simulation.await(writers.createChange(client, 1, 0));
      context.history().registerCommit(change);
      Transaction transaction =
          new Transaction(null, user, 0, Quads.flatten(change.adds()), new long[0], change.terms());
      simulation.await(
          client.call("commit", gateway -> gateway.commit(transaction, Readers.TIMEOUT)));
    }
  }

  /** Publishes a load, and returns the nodes on which it staged segments. */
  private List<Long> runLoad() {
    Session client = followers.getFirst();
    Loaders loaders = new Loaders(context, writers);
    Loaders.Load load =
        simulation.await(
            writers
                .createChange(client, 20, 0)
                .thenCompose(change -> loaders.beginLoad(client, change)));
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(client, load.loadId(), load.change()));
    context.history().registerLoad(load.loadId(), load.change());
    simulation.await(load.commit().publishLoad(receipts, null, null, "loader"));
    return receipts.stream().flatMap(receipt -> receipt.nodeIds().stream()).distinct().toList();
  }
}
