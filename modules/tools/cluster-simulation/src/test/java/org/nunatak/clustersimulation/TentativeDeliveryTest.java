package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.node.ForcedRecovery;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.Submission;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.Simulation;

/** Replicas fsync each round while the log replicates it, and commits count those copies. */
final class TentativeDeliveryTest {
  private static final int NODE_COUNT = 21;
  private static final Latency SLOW_DISK = Latency.ofMicros(20_000, 40_000);

  private SettledCluster settled;
  private Simulation simulation;
  private SimulatedCluster cluster;
  private Member leader;

  private List<Member> followers;
  private List<Member> nonVoters;

  @Test
  void acknowledgesTentativeCopiesUnderLostAndRepeatedMessages() {
    startCluster(1);
    checkEveryAcknowledgement();
    simulation.getNetwork().setLossProbability(0.02);
    simulation.getNetwork().setDuplicationProbability(0.1);
    simulation.getNetwork().setStragglers(0.1, Latency.ofMicros(2000, 20_000));
    runTransactions(40, Duration.ofMillis(4));
    simulation.getNetwork().setLossProbability(0);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(countTentativeAcknowledgements()).isPositive();
    settled.recovery().checkRecovery();
  }

  @Test
  void waitsForCommitMarkersInTwoZones() {
    startCluster(2);
    checkEveryAcknowledgement();
    String fastZone = leader.getZone();
    slowLogDown();
    nonVoters.stream()
        .filter(member -> !member.getZone().equals(fastZone))
        .forEach(member -> member.getMachine().setIoLatency(SLOW_DISK));
    runTransactions(20, Duration.ofMillis(100));

    assertThat(getCount("acknowledgements checked on disk")).isGreaterThan(10);
    settled.recovery().checkRecovery();
  }

  @Test
  void aCheckpointKeepsTentativeEntries() {
    startCluster(3);
    List<Member> holders = deliverUncommittedEntries();
    followers.forEach(follower -> follower.getMachine().crash());
    List<Long> positions = holders.stream().map(this::readTentativePosition).toList();
    holders.forEach(member -> simulation.await(member.getSession().getNode().prepareShutdown()));

    assertThat(holders.stream().map(this::readTentativePosition)).isEqualTo(positions);
  }

  @Test
  void ignoresTentativeCopiesOfAnEarlierLeadership() {
    startCluster(4);
    List<Member> holders = deliverUncommittedEntries();
    leader.getMachine().crash();
    simulation.getNetwork().heal();
    checkEveryAcknowledgement();
    simulation.runFor(Duration.ofSeconds(2));
    holders.stream()
        .filter(member -> !isRelay(member))
        .forEach(member -> member.getMachine().setIoLatency(SLOW_DISK));
    for (int count = 0; count < 5; count++) {
      commitTransaction(followers.getFirst());
    }

    assertThat(getCount("acknowledgements checked on disk")).isPositive();
    cluster.startMember(leader);
    settled.recovery().checkRecovery();
  }

  /**
   * The counterexample of journal/commit-hops.md: only the commit markers tell of the lost entry.
   */
  @Test
  void aVoterThatLosesTheLastEntryInAPowerLossDoesNotVote() {
    startCluster(5);
    List<Member> lagging = followers.subList(0, 2);
    List<Member> returning = followers.subList(0, 3);
    lagging.forEach(member -> member.getMachine().crash());
    simulation.runFor(Duration.ofSeconds(1));
    slowLogDown();
    // An acknowledgement that did not wait for the markers would precede their fsync.
    nonVoters.forEach(member -> member.getMachine().setIoLatency(Latency.ofMicros(15_000, 16_000)));
    CompletableFuture<Runnable> rollback = new CompletableFuture<>();
    // The commit's terms may take an earlier trip through the log, of which all nodes learn.
    leader
        .getSession()
        .getTransport()
        .setSubmissionDelay(() -> {
          simulation.schedule(
              Duration.ofMillis(600),
              () ->
                  rollback.complete(followers.get(2).getMachine().getDisk().takeDeviceSnapshot()));
          return rollback.thenAccept(_ -> {});
        });
    cutPowerAtAcknowledgement(() -> runTransactions(1, Duration.ZERO));
    rollback.resultNow().run();
    Stream.concat(returning.stream(), nonVoters.stream()).forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(8));

    assertThatThrownBy(() ->
            simulation.await(
                settled
                    .workload()
                    .getReaders()
                    .requestTimestamp(nonVoters.getFirst().getSession())))
        .hasCauseInstanceOf(StoreException.class);
    cluster.startMember(leader);
    cluster.startMember(followers.getLast());
    settled.recovery().checkRecovery();
  }

  @Test
  void aRecoveryWithoutALogKeepsACommitThatIsOnlyTentative() {
    CommitTraffic traffic = new CommitTraffic(6, 42);
    // The commit touches every node that has ranges, so that all of them save its position.
    int quadCount = 1000;
    traffic.setCommitSize(quadCount, 250);
    simulation = traffic.getContext().simulation();
    cluster = traffic.getContext().cluster();
    ClusterState state = traffic.pickSession().getNode().getGateway().getClusterState();
    List<Member> survivors =
        cluster.listMembers().stream()
            .filter(member -> !state.isDedicatedNode(member.getNodeId()))
            .toList();
    // The power then fails during the fsync of the committed copies.
    survivors.forEach(member -> member.getMachine().setIoLatency(SLOW_DISK));
    long timestamp = cutPowerAtAcknowledgement(traffic::startCommit);
    survivors.forEach(
        member -> member.getMachine().getDisk().openDirectory(member.getStorePath()).delete("log"));
    ForcedRecovery recovery = Survivors.openRecovery(survivors);
    recovery.applyPlan(new SplittableRandom(0), _ -> {});

    assertThat(recovery.getPlan().keepsLog()).isFalse();
    assertThat(recovery.getPlan().lastPosition()).isEqualTo(timestamp);
    cluster.listMembers().stream()
        .filter(member -> !survivors.contains(member))
        .forEach(cluster::retireMember);
    survivors.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(countQuads(survivors.getFirst().getSession())).isEqualTo(quadCount);
  }

  @Test
  void aRecoveryOmitsTentativeEntriesThatALaterLeadershipHasReplaced() {
    startCluster(7);
    List<Member> holders = deliverUncommittedEntries();
    cluster.listMembers().forEach(member -> member.getMachine().crash());
    long committedPosition = readReplica(holders.getFirst()).position();
    assertThat(Survivors.openRecovery(holders).getPlan().lastPosition())
        .isEqualTo(findTentativePositionOfAllRanges(holders))
        .isGreaterThan(committedPosition);

    simulation.getNetwork().heal();
    Stream.concat(followers.stream(), Stream.of(holders.getLast())).forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(6));
    cluster.listMembers().forEach(member -> member.getMachine().crash());

    assertThat(Survivors.openRecovery(holders).getPlan().lastPosition())
        .isEqualTo(committedPosition);
  }

  private void startCluster(long seed) {
    settled =
        SettledCluster.startCluster(
            Scenario.createLarge(seed, NODE_COUNT, ClusterSettings.DEFAULTS));
    simulation = settled.context().simulation();
    cluster = settled.context().cluster();
    leader = cluster.findMember(settled.status().leaderId());
    List<Member> voters =
        settled.status().metadata().logVoters().stream().map(cluster::findMember).toList();
    ClusterState state = ClusterState.of(settled.status().metadata());
    // The first two store no ranges, so that their failure blocks no commit.
    followers =
        voters.stream()
            .filter(member -> !member.equals(leader))
            .sorted(Comparator.comparing(member -> !state.isDedicatedVoter(member.getNodeId())))
            .toList();
    nonVoters = cluster.listMembers().stream().filter(member -> !voters.contains(member)).toList();
    commitTransaction(leader);
    simulation.runFor(Duration.ofSeconds(1));
  }

  /** Lets the tentative copies be reported long before their commit. */
  private void slowLogDown() {
    followers.forEach(
        follower -> follower.getMachine().setIoLatency(Latency.ofMicros(50_000, 60_000)));
  }

  private void checkEveryAcknowledgement() {
    cluster.addSubmissionListener(new DurableAcknowledgements(settled.context(), 1));
  }

  private void commitTransaction(Member member) {
    simulation.await(settled.workload().getWriters().runPlainTransaction(member.getSession()));
  }

  private void runTransactions(int count, Duration interval) {
    for (int index = 0; index < count; index++) {
      var _ = settled.workload().getWriters().runPlainTransaction(leader.getSession());
      simulation.runFor(interval);
    }
  }

  /**
   * Cuts the leader off from its followers while it orders commits. Returns the nodes that have
   * them.
   */
  private List<Member> deliverUncommittedEntries() {
    followers.forEach(
        follower -> simulation.getNetwork().blockLink(leader.getMachine(), follower.getMachine()));
    runTransactions(40, Duration.ofMillis(2));
    simulation.runFor(Duration.ofMillis(20));
    List<Member> holders = listTentativeHolders();
    assertThat(holders).isNotEmpty();
    return holders;
  }

  /** Returns the last position that each range has on one of {@code holders}. */
  private long findTentativePositionOfAllRanges(List<Member> holders) {
    return readReplica(holders.getFirst()).metadata().ranges().stream()
        .mapToLong(range ->
            holders.stream()
                .filter(holder -> range.isStoredOn(holder.getNodeId()))
                .mapToLong(this::readTentativePosition)
                .max()
                .orElseThrow())
        .min()
        .orElseThrow();
  }

  private List<Member> listTentativeHolders() {
    return nonVoters.stream().filter(member -> readTentativePosition(member) > 0).toList();
  }

  /** Returns the end of the tentative entries that the node has fsynced, or 0 if it has none. */
  private long readTentativePosition(Member member) {
    try (RecoveredReplica recovered =
        RecoveredReplica.recoverReplica(member, settled.context().scenario(), Long.MAX_VALUE)) {
      long position = recovered.read().getTimestamp();
      return position > recovered.committedPosition() ? position : 0;
    }
  }

  /**
   * Cuts the power of all machines when the leader acknowledges a commit, and returns its
   * timestamp.
   */
  private long cutPowerAtAcknowledgement(Runnable startCommit) {
    CompletableFuture<Long> timestamp = new CompletableFuture<>();
    cluster.addSubmissionListener((_, _, response) -> {
      if (response instanceof Submission.Committed committed
          && timestamp.complete(committed.timestamp())) {

        simulation.schedule(
            Duration.ZERO,
            () -> cluster.listMembers().forEach(member -> member.getMachine().crash()));
      }
    });
    startCommit.run();
    long acknowledgedTimestamp = simulation.await(timestamp);
    simulation.runFor(Duration.ofMillis(1));
    return acknowledgedTimestamp;
  }

  private int countQuads(Session session) {
    return simulation
        .await(
            session.call(
                "scan",
                gateway ->
                    gateway
                        .openSnapshot(Readers.TIMEOUT)
                        .thenCompose(snapshot ->
                            session
                                .getScan()
                                .read(
                                    snapshot.getTimestamp(),
                                    List.of(Span.ofAll(Keyspace.SPO)),
                                    _ -> Empty.INSTANCE,
                                    Readers.TIMEOUT))))
        .stream()
        .mapToInt(part -> Quads.toKeys(part.response()).size())
        .sum();
  }

  private long countTentativeAcknowledgements() {
    return getCount(DurableAcknowledgements.TENTATIVE_EVENT);
  }

  private long getCount(String eventName) {
    return settled.context().recorder().getCounts().getOrDefault(eventName, 0L);
  }

  private static ReplicaSummary readReplica(Member member) {
    return Survivors.openDirectory(member).createReport().replica();
  }

  private static boolean isRelay(Member member) {
    Peer relay = member.getSession().getNode().getGateway().getLeaderTracker().getRelay();
    return relay != null && relay.nodeId() == member.getNodeId();
  }
}
