package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;

/** Of four nodes, the one that is no log voter is down, and a new leader hears from only two. */
final class LeaderPollTest {
  private static final Duration ELECTION_TIME = Duration.ofSeconds(10);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 4, ClusterSettings.DEFAULTS));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Workload workload = settled.workload();
  private final Member leader = cluster.findMember(settled.status().leaderId());
  private final List<Member> followers =
      settled.status().metadata().logVoters().stream()
          .map(cluster::findMember)
          .filter(member -> !member.equals(leader))
          .toList();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void intactVotersServeQueriesButNoWrites(boolean restartsFollowers) {
    crashOthers();
    if (restartsFollowers) {
      followers.forEach(cluster::startMember);
    }
    simulation.runFor(ELECTION_TIME);

    Session session = followers.getFirst().getSession();
    assertThat(session.getNode().isReady()).isTrue();
    simulation.await(workload.getReaders().requestTimestamp(session));
    checkWriteRefused(session);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredVotersServeNothingUntilAnEmptiedNodeHasRejoined(boolean restartsFollowers) {
    List<Member> voters = List.of(leader, followers.getFirst(), followers.getLast());
    crashOthers();
    voters.forEach(LeaderPollTest::restoreDisk);
    // The voters verify each other, but the third one fails before they have elected a leader.
    voters.forEach(cluster::startMember);
    simulation.runUntil(() -> followers.stream().noneMatch(Member::hasVerifiedLog), ELECTION_TIME);
    simulation.runUntil(() -> followers.stream().allMatch(Member::hasVerifiedLog), ELECTION_TIME);
    leader.getMachine().crash();
    simulation.runFor(ELECTION_TIME);
    if (restartsFollowers) {
      restartFollowers();
    }

    Session session = followers.getFirst().getSession();
    assertThat(session.getNode().isReady()).isFalse();
    assertThatThrownBy(() -> simulation.await(workload.getReaders().requestTimestamp(session)))
        .hasCauseInstanceOf(StoreException.class);
    checkWriteRefused(session);

    checkEmptiedLeaderRejoins();
  }

  @Test
  void restoredVotersThatHaveServedCountAsIntact() {
    for (Member member : cluster.listMembers()) {
      restoreDisk(member);
    }
    cluster.listMembers().forEach(cluster::startMember);
    simulation.runFor(ELECTION_TIME);
    crashOthers();
    restartFollowers();

    simulation.await(workload.getReaders().requestTimestamp(followers.getFirst().getSession()));
  }

  @Test
  void votersServeAfterAPowerLossAndAChangeOfAttributes() {
    crashOthers();
    followers.getFirst().getMachine().crash();
    followers.getFirst().getMachine().getDisk().changeAttributes();
    restartFollowers();

    assertThat(followers.getLast().getSession().getNode().isReady()).isTrue();
  }

  @Test
  void anEmptiedNodeJoinsTheLeaderThatNeedsIt() {
    crashOthers();

    checkEmptiedLeaderRejoins();
  }

  private static void restoreDisk(Member member) {
    member.getMachine().crash();
    SimulatedDisk disk = member.getMachine().getDisk();
    disk.restoreFrom(disk.copy());
  }

  private void restartFollowers() {
    followers.forEach(cluster::startMember);
    simulation.runFor(ELECTION_TIME);
  }

  private void crashOthers() {
    simulation.await(workload.getWriters().runPlainTransaction(leader.getSession()));
    simulation.runFor(Duration.ofSeconds(1));
    cluster.listMembers().stream()
        .filter(member -> !followers.contains(member))
        .forEach(member -> member.getMachine().crash());
  }

  private void checkEmptiedLeaderRejoins() {
    leader.getMachine().getDisk().wipe();
    leader.setDiskLossNanos(simulation.getNanoTime());
    cluster.startMember(leader);
    simulation.runFor(ELECTION_TIME.multipliedBy(2));

    assertThat(leader.getSession().getNode().isReady()).isTrue();
    simulation.await(workload.getReaders().requestTimestamp(leader.getSession()));
  }

  private void checkWriteRefused(Session session) {
    assertThatThrownBy(() -> simulation.await(workload.getWriters().runPlainTransaction(session)))
        .cause()
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.UNAVAILABLE));
  }
}
