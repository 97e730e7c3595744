package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nunatak.log.LogEntry;
import org.nunatak.log.StoredLog;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Lineage;
import org.nunatak.runtime.Disk;
import org.nunatak.simulatedruntime.Simulation;

/** Elections during a change of voters, in a cluster with relays. */
final class RepeatedElectionTest {
  private static final int ELECTION_COUNT = 6;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noReplicaStopsBetweenAnElectionAndItsFirstRecord(long seed) {
    SettledCluster settled =
        SettledCluster.startCluster(Scenario.createLarge(seed, 10, createSettings()));
    SimulatedCluster cluster = settled.context().cluster();
    Simulation simulation = settled.context().simulation();
    List<Long> voterIds = settled.status().metadata().logVoters();
    Session client =
        cluster.listSessions().stream()
            .filter(session -> !voterIds.contains(session.getMember().getNodeId()))
            .toList()
            .getLast();
    assertThat(client.getNode().getGateway().getLeaderTracker().getRelay()).isNotNull();
    long leavingId = Choices.pick(simulation.getRandom(), voterIds);
    Member leaving = cluster.findMember(leavingId);
    simulation.await(client.getNode().decommission(leavingId));

    Set<Long> appliedPositions = new HashSet<>();
    // A pause of a leader that has just been deposed causes no election.
    for (int pauseCount = 0; pauseCount < 2 * ELECTION_COUNT; pauseCount++) {
      Member leader =
          cluster.findMember(simulation.await(client.getNode().getClusterStatus()).leaderId());
      leader.getMachine().pause(Duration.ofSeconds(3));
      long leadershipId = getAppliedPoint(client).leadershipId();
      for (int step = 0;
          step < 300 && getAppliedPoint(client).leadershipId() == leadershipId;
          step++) {
        var _ = settled.workload().getWriters().runPlainTransaction(client);
        var _ =
            simulation.tryRunUntil(
                () -> {
                  cluster
                      .listSessions()
                      .forEach(
                          session -> appliedPositions.add(getAppliedPoint(session).position()));
                  return false;
                },
                Duration.ofMillis(simulation.getRandom().nextInt(10, 100)));
      }
    }

    simulation.runUntil(leaving::isRetired, Duration.ofMinutes(2));
    assertThat(settled.recovery().awaitSettled().metadata().logVoters()).doesNotContain(leavingId);
    List<Long> withheldPositions = listWithheldPositions(cluster);
    assertThat(withheldPositions)
        .hasSizeGreaterThan(ELECTION_COUNT)
        .doesNotContainAnyElementsOf(appliedPositions);
  }

  private static Lineage.Point getAppliedPoint(Session session) {
    return session.getNode().getGateway().getLeaderTracker().getAppliedPoint();
  }

  /** Returns the positions from each election to before the next record. */
  private static List<Long> listWithheldPositions(SimulatedCluster cluster) {
    List<LogEntry> entries =
        cluster.listSessions().stream()
            .map(session -> readLog(session.getMember()))
            .max(Comparator.comparingInt(List::size))
            .orElseThrow();
    List<Long> positions = new ArrayList<>();
    boolean isWithheld = false;
    for (LogEntry entry : entries) {
      isWithheld = entry.startsTerm() || (isWithheld && entry.payload().length == 0);
      if (isWithheld) {
        positions.add(entry.position());
      }
    }
    return positions;
  }

  private static List<LogEntry> readLog(Member member) {
    Disk store = member.getMachine().getDisk().copy().openDirectory(member.getStorePath());
    return StoredLog.readEntries(
        store.openDirectory("log"), member.getNodeId(), 1, Long.MAX_VALUE - 1);
  }

  private static ClusterSettings createSettings() {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    return new ClusterSettings(
        3,
        defaults.retention(),
        defaults.maximumQueryAge(),
        defaults.logByteLimit(),
        defaults.repairDelay(),
        defaults.loadTimeout(),
        defaults.rangeByteLimit(),
        true,
        defaults.localCopyByteLimit(),
        defaults.copyBytesPerSecond(),
        /* relayThreshold= */ 6,
        /* directRoundSize= */ 0);
  }
}
