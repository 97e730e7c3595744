package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.TermProbe;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;

/** Voters lose acknowledged entries without a trace, and only other nodes know of them. */
final class WitnessPollTest {
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(15);

  private SettledCluster settled;
  private Simulation simulation;
  private SimulatedCluster cluster;
  private Member leader;
  private List<Member> voters;
  private List<Member> followers;
  private List<Member> nonVoters;
  private long acknowledgedTimestamp;

  /** A new leader's own entries would cover the positions of one commit, but not those of 20. */
  @ParameterizedTest
  @CsvSource({"4, 1, false", "4, 20, false", "4, 1, true", "9, 1, false", "20, 1, true"})
  void refusesServiceUntilAVoterWithTheCommitsReturns(
      int nodeCount, int commitCount, boolean restartsNonVoters) {
    startCluster(nodeCount);
    List<Member> lagging = followers.subList(0, followers.size() / 2);
    Member victim = followers.getLast();
    crashMembers(lagging);
    commitAndRollBack(List.of(victim), commitCount);
    if (restartsNonVoters) {
      crashMembers(nonVoters);
      nonVoters.forEach(cluster::startMember);
    }
    lagging.forEach(cluster::startMember);
    cluster.startMember(victim);

    checkServiceRefused();
    checkRecovery();
  }

  @Test
  void waitsForNodesThatBecomeReachableTogetherWithTheMajority() {
    startCluster(4);
    Member lagging = followers.getFirst();
    Member victim = followers.getLast();
    simulation.getNetwork().partition(List.of(lagging.getMachine()));
    commitAndRollBack(List.of(victim), 1);
    crashMembers(nonVoters);
    cluster.startMember(victim);
    simulation.runFor(OUTAGE_DURATION);
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(1));
    nonVoters.forEach(cluster::startMember);

    checkServiceRefused();
    checkRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void overwritesNothingIfAllVotersHaveLostTheCommits(int commitCount) {
    startCluster(4);
    commitAndRollBack(voters, commitCount);
    voters.forEach(cluster::startMember);

    checkServiceRefused();
    assertThat(cluster.listSessions()).hasSize(4);
  }

  @Test
  void servesAfterAPlainRestartOfAMajorityWithoutTheOtherNodes() {
    startCluster(4);
    commitAndRollBack(List.of(), 1);
    crashMembers(nonVoters);
    followers.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(6));

    assertThat(requestTimestamp(followers.getFirst().getSession()))
        .isGreaterThanOrEqualTo(acknowledgedTimestamp);
  }

  @Test
  void asksNobodyInAFailoverWithoutARestart() {
    startCluster(20);
    Long expectedCount = simulation.getNetwork().getMessageCounts().get("log.witness");
    crashMembers(
        cluster.listMembers().stream()
            .filter(member -> member.getZone().equals(leader.getZone()))
            .toList());
    long startNanos = simulation.getNanoTime();
    requestTimestamp(cluster.listSessions().getFirst());

    assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
    assertThat(simulation.getNetwork().getMessageCounts())
        .containsEntry("log.witness", expectedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRolledBackVoterDoesNotCompleteTheMajorityOfAStaleLeader(int seed) {
    startCluster(seed, 7);
    Member victim = followers.getLast();
    Runnable rollback = victim.getMachine().getDisk().takeDeviceSnapshot();
    leader.getMachine().pause(OUTAGE_DURATION);
    followers.getFirst().getMachine().pause(OUTAGE_DURATION);
    simulation.runFor(Duration.ofSeconds(4));
    startTransactions(Duration.ofSeconds(1));
    simulation.runFor(Duration.ofSeconds(1));
    crashMembers(followers.subList(1, followers.size()));
    rollback.run();

    cluster.startMember(victim);
    startTransactions(OUTAGE_DURATION);

    checkServiceRefused();
    checkRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aRollbackDuringAChangeOfVotersLosesNothing(int seed) {
    startCluster(seed, 7);
    Member victim = followers.getLast();
    Runnable rollback = victim.getMachine().getDisk().takeDeviceSnapshot();
    long initialBound = requestVoterChangeBound(victim);
    simulation.getNetwork().blockLink(leader.getMachine(), followers.get(1).getMachine());
    startTransactions(Duration.ofMillis(200));
    var _ = leader.getSession().getNode().decommission(followers.getFirst().getNodeId());
    for (int count = 0; requestVoterChangeBound(victim) == initialBound; count++) {
      assertThat(count).isLessThan(60_000);
      simulation.runFor(Duration.ofMillis(1));
    }
    simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(12)));
    crashMembers(List.of(leader, victim));
    rollback.run();

    simulation.getNetwork().heal();
    cluster.startMember(victim);
    startTransactions(Duration.ofSeconds(6));

    cluster.startMember(leader);
    settled.recovery().checkRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aVoterResumesFromBeforeTheRemovalOfAllOtherVoters(int seed) {
    startCluster(seed, seed == 1 ? 3 : 9);
    Member victim = followers.getLast();
    Runnable rollback = victim.getMachine().getDisk().takeDeviceSnapshot();
    for (Member voter : voters.stream().filter(member -> member != victim).toList()) {
      cluster.addMember();
      simulation.runFor(Duration.ofSeconds(3));
      simulation.await(victim.getSession().getNode().decommission(voter.getNodeId()));
      simulation.runUntil(voter::isRetired, Duration.ofMinutes(2));
    }
    settled.recovery().awaitSettled();
    victim.getMachine().crash();
    rollback.run();

    cluster.startMember(victim);

    settled.recovery().checkRecovery();
  }

  /** The checkers see the outcomes, and the snapshots that are requested between them. */
  private void startTransactions(Duration duration) {
    for (int count = 0; count < duration.toMillis() / 100; count++) {
      Session session = cluster.listSessions().get(count % cluster.listSessions().size());
      var _ = settled.workload().getWriters().runPlainTransaction(session);
      var _ = settled.workload().getReaders().requestTimestamp(session);
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  private long requestVoterChangeBound(Member member) {
    return simulation
        .await(member.getSession().getTransport().callHandler(TermProbe.METHOD, Empty.INSTANCE))
        .voterChangeBound();
  }

  private void startCluster(int nodeCount) {
    startCluster(1, nodeCount);
  }

  private void startCluster(long seed, int nodeCount) {
    settled =
        SettledCluster.startCluster(
            Scenario.createLarge(seed, nodeCount, ClusterSettings.DEFAULTS));
    simulation = settled.context().simulation();
    cluster = settled.context().cluster();
    leader = cluster.findMember(settled.status().leaderId());
    voters = settled.status().metadata().logVoters().stream().map(cluster::findMember).toList();
    followers = voters.stream().filter(member -> !member.equals(leader)).toList();
    nonVoters = cluster.listMembers().stream().filter(member -> !voters.contains(member)).toList();
  }

  /** Commits, stops all voters, and returns the devices of {@code victims} to before that. */
  private void commitAndRollBack(List<Member> victims, int commitCount) {
    List<Runnable> rollbacks =
        victims.stream().map(member -> member.getMachine().getDisk().takeDeviceSnapshot()).toList();
    for (int count = 0; count < commitCount; count++) {
      simulation.await(settled.workload().getWriters().runPlainTransaction(leader.getSession()));
    }
    acknowledgedTimestamp = requestTimestamp(leader.getSession());
    simulation.runFor(Duration.ofSeconds(1));
    crashMembers(voters);
    rollbacks.forEach(Runnable::run);
  }

  private void checkServiceRefused() {
    simulation.runFor(OUTAGE_DURATION);
    assertThat(cluster.listSessions()).isNotEmpty();
    for (Session session : cluster.listSessions()) {
      assertThatThrownBy(() -> requestTimestamp(session)).hasCauseInstanceOf(StoreException.class);
    }
  }

  /** The checkers compare each replica with the log from before the rollback. */
  private void checkRecovery() {
    voters.stream().filter(member -> member.getSession() == null).forEach(cluster::startMember);
    settled.recovery().checkRecovery();
  }

  private long requestTimestamp(Session session) {
    return simulation.await(settled.workload().getReaders().requestTimestamp(session));
  }

  private static void crashMembers(List<Member> members) {
    members.forEach(member -> member.getMachine().crash());
  }
}
