package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.HistoryCheck;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedNetwork;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.slf4j.LoggerFactory;

/**
 * All nodes but one are rolled back and go on without commits that the last one has. That loss is
 * beyond the guarantees, so the checkers do not run.
 */
final class DivergedNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int LOST_COMMIT_COUNT = 300;

  private final List<Member> haltedMembers = new ArrayList<>();
  private final List<Throwable> haltCauses = new ArrayList<>();
  private RunContext context;
  private Simulation simulation;
  private SimulatedCluster cluster;
  private long commitCount;
  private Member diverged;
  private List<Member> others;
  private final ListAppender<ILoggingEvent> serviceLog = new ListAppender<>();
  private final Logger serviceLogger =
      (Logger) LoggerFactory.getLogger("org.nunatak.sequencer.leader.ServiceState");

  @BeforeEach
  void attachLog() {
    serviceLog.start();
    serviceLogger.setLevel(Level.ERROR);
    serviceLogger.addAppender(serviceLog);
  }

  @AfterEach
  void detachLog() {
    serviceLogger.detachAppender(serviceLog);
    serviceLogger.setLevel(null);
  }

  /** The cluster's log then ends before the node's position, includes it, or starts after it. */
  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "400, false", "400, true", "4000, false"})
  void stopsWithoutAnsweringOrDisturbingTheOthers(int laterCommitCount, boolean isPartitioned) {
    Key lostQuad = createQuad(commitCount);
    divergeNode(3, laterCommitCount, isPartitioned);

    simulation.getNetwork().heal();
    if (!isPartitioned) {
      cluster.startMember(diverged);
      simulation.runUntil(() -> diverged.getSession() != null, TIMEOUT);
    }
    CompletableFuture<Long> divergedCommit = commitQuad(diverged);
    for (int count = 0; count < 30; count++) {
      long startNanos = context.getNanoTime();
      commitQuads(others.getLast(), 1);
      assertThat(Duration.ofNanos(context.getNanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(1));
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(haltedMembers).containsExactly(diverged);
    assertThat(Throwables.getCausalChain(haltCauses.getFirst()))
        .hasAtLeastOneElementOfType(DivergenceException.class);
    assertThat(divergedCommit).isCompletedExceptionally();
    try (RecoveredReplica disk = RecoveredReplica.recoverReplica(diverged, context.scenario())) {
      assertThat(disk.read().getServedSpans().isComplete()).isTrue();
      assertThat(disk.read().getView().getLastChange(IndexOrder.SPO, lostQuad, Long.MAX_VALUE))
          .isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersNoReadOfAnotherNodeBeforeItIsChecked(boolean isPartitioned) {
    divergeNode(3, 5, isPartitioned);
    Session reader = others.getFirst().getSession();
    long snapshot = simulation.await(commitQuad(others.getFirst()));
    if (!isPartitioned) {
      simulation.getNetwork().partition(List.of(diverged.getMachine()));
      cluster.startMember(diverged);
      simulation.runUntil(() -> diverged.getSession() != null, TIMEOUT);
    }
    diverged
        .getSession()
        .getTransport()
        .setCallDelay(LeaderMethods.CHECK_HISTORY.name(), CompletableFuture::new);
    others.getLast().getMachine().kill();
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getNetwork().heal();

    // The reader's own replica has not reached this position, so only the diverged one can answer.
    var read =
        reader.call(
            "read",
            _ ->
                reader
                    .getScan()
                    .read(
                        snapshot + 100,
                        List.of(Span.ofAll(Keyspace.SPO)),
                        _ -> Empty.INSTANCE,
                        TIMEOUT));
    simulation.runFor(TIMEOUT);

    assertThat(read).isCompletedExceptionally();
  }

  @Test
  void isAnsweredByNoNodeThatKnowsTheEndOfItsLeadership() {
    divergeNode(3, 2 * LOST_COMMIT_COUNT, true);

    for (Member member : others) {
      assertThatThrownBy(
              () -> getTracker(member).checkSharedHistory(getTracker(diverged).getKnownPoint()))
          .isInstanceOf(StoreException.class);
    }
  }

  @Test
  void stopsAfterAThousandLeaderships() {
    // The fourth node is no log voter, whose log would reveal the divergence.
    divergeNode(4, 2 * LOST_COMMIT_COUNT, false);
    for (int count = 0; count < 1030; count++) {
      replaceLeader();
    }
    // These commits release the log entry at the position of the node.
    commitQuads(others.getFirst(), 4000);

    cluster.startMember(diverged);
    simulation.runFor(TIMEOUT);

    assertThat(haltedMembers).as("the diverged node stops").containsExactly(diverged);
    assertThat(Throwables.getRootCause(haltCauses.getFirst()))
        .hasMessageContaining("this node holds commits");
  }

  @Test
  void anIntactNodeResumesAfterAThousandLeadershipsAndARestartOfAllVoters() {
    startCluster(4);
    commitQuads(diverged, 1);
    diverged.getMachine().kill();
    for (int count = 0; count < 1030; count++) {
      replaceLeader();
    }
    commitQuads(others.getFirst(), 4000);
    others.forEach(cluster::startMember);
    simulation.runFor(TIMEOUT);

    cluster.startMember(diverged);
    simulation.runFor(TIMEOUT);

    assertThat(haltedMembers).isEmpty();
    assertThat(diverged.getSession().getNode().isReady()).isTrue();
  }

  /** The founding checkpoint precedes the lineage, as every entry of release 0.2.0 does. */
  @Test
  void aReleasedPointBeforeTheLineageIsNotConfirmed() {
    startCluster(4);
    commitQuads(diverged, 4000);
    Lineage.Point point = new Lineage.Point(Lineage.NO_LEADERSHIP, 2, 1);
    LeaderTracker tracker = getTracker(diverged);
    TappedTransport leader =
        cluster.findMember(tracker.getLeader().nodeId()).getSession().getTransport();
    HistoryCheck check = new HistoryCheck(tracker.getKnownPoint().leadershipId(), point, null);
    LogFetch fetch =
        new LogFetch(
            diverged.getNodeId(),
            point.position(),
            point.hash(),
            point.leadershipId(),
            LogFetch.UNFILTERED,
            null);

    assertThat(simulation.await(leader.callHandler(LeaderMethods.CHECK_HISTORY, check)))
        .isEqualTo(HistoryCheck.Result.UNVERIFIABLE);
    assertThat(simulation.await(leader.callHandler(LogFetch.METHOD, fetch)))
        .isInstanceOf(LogFetch.Unavailable.class);
  }

  @Test
  void stopsIfItIsAheadInALeadershipThatTheClusterHasLost() {
    startCluster(4);
    List<Runnable> rollbacks = takeDeviceSnapshots();
    commitQuads(diverged, LOST_COMMIT_COUNT);
    replaceLeader();
    rollBackOthers(rollbacks, 5, false);

    cluster.startMember(diverged);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(haltedMembers).containsExactly(diverged);
    commitQuads(others.getFirst(), 1);
  }

  /** Of three nodes, the diverged one is a log voter. */
  @ParameterizedTest
  @CsvSource({"4, 0, 5", "4, 1, 5", "4, 1, 400", "3, 0, 5", "3, 3, 5", "3, 0, 400", "3, 3, 400"})
  void stopsIfItReturnsWhileTheOthersRestart(
      int nodeCount, int lostLeadershipCount, int laterCommitCount) {
    startCluster(nodeCount);
    List<Runnable> rollbacks = takeDeviceSnapshots();
    commitQuads(diverged, LOST_COMMIT_COUNT);
    for (int count = 0; count < lostLeadershipCount; count++) {
      replaceLeader();
    }
    rollBackOthers(rollbacks, laterCommitCount, false);
    simulation.runFor(Duration.ofSeconds(1));

    cluster.listMembers().forEach(cluster::startMember);
    simulation.runFor(TIMEOUT);

    assertThat(haltedMembers).as("halted by %s", haltCauses).containsExactly(diverged);
    commitQuads(others.getFirst(), 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 400})
  void aPartitionedVoterWithAHigherTermIsNotElected(int laterCommitCount) {
    startCluster(3);
    List<Runnable> rollbacks = takeDeviceSnapshots();
    commitQuads(diverged, LOST_COMMIT_COUNT);
    for (int count = 0; count < 3; count++) {
      replaceLeader();
    }
    rollBackOthers(rollbacks, laterCommitCount, true);

    simulation.getNetwork().heal();
    simulation.runFor(TIMEOUT);

    assertThat(haltedMembers).as("halted by %s", haltCauses).containsExactly(diverged);
    commitQuads(others.getFirst(), 1);
  }

  /** The check is the one that answers a late first heartbeat of the deposed leadership. */
  @Test
  void aDeposedLeaderNeitherReportsALossNorStopsANodeOfItsSuccessor() {
    startCluster(4);
    Member predecessor = cluster.findMember(getTracker(diverged).getLeader().nodeId());
    List<Heartbeat> heartbeats = new ArrayList<>();
    simulation.getNetwork().partition(List.of(predecessor.getMachine()));
    long term = getTracker(diverged).getTerm();
    getTracker(diverged).addListener(heartbeats::add);
    simulation.runUntil(() -> getTracker(diverged).getTerm() > term, TIMEOUT);
    simulation.getNetwork().heal();
    Heartbeat first =
        heartbeats.stream().filter(heartbeat -> heartbeat.term() > term).findFirst().orElseThrow();
    commitQuads(diverged, 20);
    simulation.runFor(Duration.ofSeconds(1));
    Member leader = cluster.findMember(first.leader().nodeId());

    leader.getMachine().suspend(Duration.ofSeconds(5));
    simulation.getNetwork().partition(List.of(leader.getMachine()));
    simulation.runUntil(() -> getTracker(diverged).getTerm() > first.term(), TIMEOUT);
    commitQuads(diverged, 20);
    Lineage.Mark firstMark = first.lineage().marks().getLast();
    assertThat(first.snapshot()).as("the snapshot of a leader that does not serve yet").isZero();
    assertThat(firstMark.firstPosition()).isLessThanOrEqualTo(first.committedPosition());
    HistoryCheck check =
        new HistoryCheck(
            firstMark.leadershipId(), getTracker(diverged).getAppliedPoint(), firstMark);
    HistoryCheck.Result result =
        simulation.await(
            leader.getSession().getTransport().callHandler(LeaderMethods.CHECK_HISTORY, check));
    simulation.getNetwork().heal();
    simulation.runFor(TIMEOUT);

    assertThat(result).isEqualTo(HistoryCheck.Result.LEADER_INCOMPLETE);
    assertThat(countLossReports()).isZero();
    assertThat(haltedMembers).isEmpty();
    commitQuads(leader, 1);
  }

  private long countLossReports() {
    return serviceLog.list.stream()
        .filter(event -> event.getMessage().contains("nunatak recover"))
        .count();
  }

  /** The new leader's own entries cover the position of one commit, but not those of 20. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void theClusterRefusesServiceIfTheCommitsReturnBeforeItsNextWrite(int lostCommitCount) {
    startCluster(4);
    List<Runnable> rollbacks = takeDeviceSnapshots();
    commitQuads(diverged, lostCommitCount);
    rollBackOthers(rollbacks, 0, false);

    cluster.startMember(diverged);
    simulation.runFor(Duration.ofSeconds(1));

    // The attempts span several handovers.
    List<CompletableFuture<Long>> commits = new ArrayList<>();
    for (int count = 0; count < 600; count++) {
      commits.add(commitQuad(others.get(count % others.size())));
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runFor(TIMEOUT);
    assertThat(commits).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(countLossReports()).isPositive();
    assertThat(haltedMembers).isEmpty();
  }

  /** The other nodes report to each new leader before the diverged node's check arrives. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSuccessorOfAnIncompleteLeaderWaitsForADelayedHistoryCheck(boolean killsLeader) {
    Member leader = startClusterWithIncompleteLeader();
    delayHistoryChecks();
    if (killsLeader) {
      leader.getMachine().kill();
    }

    assertCommitsAreRefused(leader == others.getFirst() ? others.getLast() : others.getFirst());
  }

  /** The link to one voter fails before the notice. That voter wins the election in most cases. */
  @ParameterizedTest
  @CsvSource({"0, 100", "1, 100", "0, 200", "1, 200"})
  void aSuccessorThatMissedTheNoticeWaitsForADelayedHistoryCheck(
      int followerIndex, long crashDelayMillis) {
    Member leader = startRolledBackCluster();
    Member follower =
        getGateway(leader).getClusterState().getLogVoters().stream()
            .map(cluster::findMember)
            .filter(voter -> voter != leader)
            .toList()
            .get(followerIndex);
    SimulatedNetwork network = simulation.getNetwork();
    network.setRequestListener(
        LeaderMethods.CHECK_HISTORY.name(),
        (_, _) -> network.blockLink(leader.getMachine(), follower.getMachine()));
    startDivergedNode();
    delayHistoryChecks();
    simulation.runFor(Duration.ofMillis(crashDelayMillis));
    leader.getMachine().kill();

    assertCommitsAreRefused(follower);
  }

  private void delayHistoryChecks() {
    diverged
        .getSession()
        .getTransport()
        .setCallDelay(
            LeaderMethods.CHECK_HISTORY.name(), () -> context.delay(Duration.ofMillis(700)));
  }

  private void assertCommitsAreRefused(Member writer) {
    List<CompletableFuture<Long>> commits = new ArrayList<>();
    for (int count = 0; count < 250; count++) {
      commits.add(commitQuad(writer));
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runFor(TIMEOUT);

    assertThat(commits).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(countLossReports()).isGreaterThan(2);
    assertThat(haltedMembers).isEmpty();
  }

  @Test
  void theClusterResumesServiceAfterTheNodeWithTheLostCommitsIsStopped() {
    startClusterWithIncompleteLeader();

    diverged.getMachine().kill();
    simulation.runFor(Duration.ofSeconds(13));

    assertThat(simulation.await(commitQuad(others.getFirst()))).isPositive();
  }

  /** Returns the leader. The cluster has a majority without it and the diverged node. */
  private Member startClusterWithIncompleteLeader() {
    Member leader = startRolledBackCluster();
    startDivergedNode();
    simulation.runFor(Duration.ofMillis(500));
    return leader;
  }

  /** Returns the leader. The diverged node is stopped. */
  private Member startRolledBackCluster() {
    startCluster(7);
    List<Runnable> rollbacks = takeDeviceSnapshots();
    commitQuads(diverged, LOST_COMMIT_COUNT);
    rollBackOthers(rollbacks, 0, false);
    return cluster.findMember(getTracker(others.getFirst()).getLeader().nodeId());
  }

  private void startDivergedNode() {
    cluster.startMember(diverged);
    simulation.runUntil(() -> countLossReports() > 0, TIMEOUT);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 0", "true, 0, 0", "true, 1, 0", "true, 0, 3"})
  void anIntactNodeDoesNotUseTheTermIdsOfLostCommits(
      boolean readsDivergedNode, int lostLeadershipCount, int missedLeadershipCount) {
    Member reader = startClusterWithPartitionedReader();
    List<Runnable> rollbacks = takeDeviceSnapshots();
    restartLeaders(lostLeadershipCount);
    TermBatch lostTerms = internTerms("lost");
    simulation.runFor(Duration.ofSeconds(1));
    others.forEach(member -> member.getMachine().crash());
    if (!readsDivergedNode) {
      diverged.getMachine().kill();
    }
    assertThat(readTermsWithoutLeader(reader, lostTerms) > 0).isEqualTo(readsDivergedNode);
    if (missedLeadershipCount > 0) {
      simulation.getNetwork().partition(List.of(reader.getMachine()));
    }
    long snapshot = replaceLostCommits(rollbacks);
    restartLeaders(missedLeadershipCount);
    assertLostTermsAreUnknown(
        reader, lostTerms, snapshot, readsDivergedNode ? List.of(reader) : List.of());
  }

  /** The simulation runs on inside a batch, as if the apply thread were preempted. */
  @Test
  void anIntactNodeDoesNotUseTheTermIdsOfALostBatchThatItsPeerWasApplying() throws Exception {
    Member reader = startClusterWithPartitionedReader();

    List<Runnable> rollbacks = takeDeviceSnapshots();
    TermBatch lostTerms = createTerms("lost");
    List<Long> readCounts = new ArrayList<>();
    ApplyInterceptor.runAfterInterning(
        diverged.getSession().getNode(),
        () -> {
          others.forEach(member -> member.getMachine().crash());
          readCounts.add(readTermsWithoutLeader(reader, lostTerms));
        });
    others
        .getFirst()
        .getSession()
        .call("intern", gateway -> gateway.getTermResolver().internTerms(lostTerms));
    simulation.runUntil(() -> !readCounts.isEmpty(), Duration.ofMinutes(1));
    assertThat(readCounts.getFirst()).as("IDs read during the batch").isPositive();

    long snapshot = replaceLostCommits(rollbacks);
    assertLostTermsAreUnknown(reader, lostTerms, snapshot, List.of(reader));
  }

  @Test
  void aReadFromTheNewHistoryDoesNotHideOneFromALostHistory() {
    Member reader = startClusterWithPartitionedReader();
    List<Runnable> rollbacks = takeDeviceSnapshots();
    TermBatch lostTerms = internTerms("lost");
    simulation.runFor(Duration.ofSeconds(1));
    others.forEach(member -> member.getMachine().crash());
    assertThat(readTermsWithoutLeader(reader, lostTerms)).isPositive();
    simulation.getNetwork().partition(List.of(reader.getMachine()));
    long snapshot = replaceLostCommits(rollbacks);

    // The effect of a reply that arrives before the first heartbeat.
    getTracker(reader).observeSourcePoint(getTracker(others.getFirst()).getAppliedPoint());
    assertLostTermsAreUnknown(reader, lostTerms, snapshot, List.of(reader));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepairedLexiconDoesNotKeepTheTermsOfLostCommits(boolean copiesDivergedNode) {
    startCluster(12);
    simulation.runFor(TIMEOUT);
    ClusterState state = getGateway(diverged).getClusterState();
    List<Member> replicas =
        state.getRangeMap().getRanges(Keyspace.LEXICON).stream()
            .map(range ->
                range.voters().stream()
                    .filter(nodeId -> !state.getLogVoters().contains(nodeId))
                    .map(cluster::findMember)
                    .toList())
            .filter(nonVoters -> nonVoters.size() > 1)
            .findFirst()
            .orElseThrow();
    Member damaged = replicas.getFirst();
    diverged = replicas.getLast();
    others =
        cluster.listMembers().stream()
            .filter(member -> member != damaged && member != diverged)
            .toList();
    internTerms("early");
    simulation.runFor(Duration.ofSeconds(1));
    simulation.await(damaged.getSession().getNode().prepareShutdown());
    damaged.getMachine().kill();
    Disk lexicon =
        damaged
            .getMachine()
            .getDisk()
            .openDirectory(damaged.getStorePath())
            .openDirectory("lexicon");
    lexicon.listNames().forEach(lexicon::delete);
    simulation.runFor(Duration.ofSeconds(1));
    List<Runnable> rollbacks = takeDeviceSnapshots();
    TermBatch lostTerms = internTerms("lost");
    simulation.runFor(Duration.ofSeconds(1));
    others.forEach(member -> member.getMachine().crash());
    if (!copiesDivergedNode) {
      diverged.getMachine().kill();
    }
    cluster.startMember(damaged);
    simulation.runFor(TIMEOUT.multipliedBy(3));
    diverged.getMachine().kill();
    rollbacks.forEach(Runnable::run);
    others.forEach(cluster::startMember);
    simulation.runFor(TIMEOUT);

    long snapshot = simulation.await(commitQuad(others.getFirst()));
    long[] ids = simulation.await(findIds(damaged, lostTerms, snapshot));

    assertThat(ids).containsOnly(TermIds.UNBOUND);
  }

  private Member startClusterWithPartitionedReader() {
    startCluster(9);
    // Until the initial layout, only log voters store ranges.
    simulation.runFor(TIMEOUT);
    List<Member> nonVoters =
        cluster.listMembers().stream()
            .filter(member ->
                !getGateway(member).getClusterState().getLogVoters().contains(member.getNodeId()))
            .sorted(Comparator.comparingLong(DivergedNodeTest::countLexiconRanges))
            .toList();
    Member reader = nonVoters.getFirst();
    diverged = nonVoters.getLast();
    others =
        cluster.listMembers().stream()
            .filter(member -> member != reader && member != diverged)
            .toList();
    simulation.getNetwork().partition(List.of(reader.getMachine()));
    simulation.runFor(Duration.ofMillis(100));
    return reader;
  }

  /** Kills the diverged node afterwards, and returns the number of IDs that it has sent. */
  private long readTermsWithoutLeader(Member reader, TermBatch terms) {
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(4));
    List<CompletableFuture<long[]>> reads =
        IntStream.range(0, terms.getCount())
            .mapToObj(index -> findIds(reader, terms.viewTerm(index), RangeReader.ANY_SNAPSHOT))
            .toList();
    simulation.runFor(TIMEOUT);
    diverged.getMachine().kill();
    return reads.stream()
        .filter(
            read -> read.state() == Future.State.SUCCESS && read.resultNow()[0] != TermIds.UNBOUND)
        .count();
  }

  /** Returns a snapshot after the positions of the lost commits. */
  private long replaceLostCommits(List<Runnable> rollbacks) {
    rollbacks.forEach(Runnable::run);
    others.forEach(cluster::startMember);
    simulation.runFor(TIMEOUT);
    internTerms("later");
    commitQuads(others.getFirst(), 50);
    return simulation.await(commitQuad(others.getFirst()));
  }

  private void assertLostTermsAreUnknown(
      Member reader, TermBatch lostTerms, long snapshot, List<Member> permittedHalts) {
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(haltedMembers).isSubsetOf(permittedHalts);
    haltedMembers.forEach(cluster::startMember);
    simulation.runFor(TIMEOUT);
    assertThat(simulation.await(findIds(reader, lostTerms, snapshot)))
        .containsOnly(TermIds.UNBOUND);
    commitQuads(reader, 1);
  }

  private void restartLeaders(int restartCount) {
    for (int count = 0; count < restartCount; count++) {
      Member leader = cluster.findMember(getTracker(others.getFirst()).getLeader().nodeId());
      leader.getMachine().kill();
      simulation.runFor(Duration.ofSeconds(3));
      cluster.startMember(leader);
      simulation.runFor(Duration.ofSeconds(3));
    }
  }

  private static TermBatch createTerms(String prefix) {
    return TermBatch.fromNodes(
        IntStream.range(0, 50)
            .mapToObj(index -> NodeFactory.createLiteralString(prefix + " literal " + index))
            .toList());
  }

  private TermBatch internTerms(String prefix) {
    TermBatch terms = createTerms(prefix);
    simulation.await(
        others
            .getFirst()
            .getSession()
            .call("intern", gateway -> gateway.getTermResolver().internTerms(terms)));
    return terms;
  }

  private static CompletableFuture<long[]> findIds(Member member, TermBatch terms, long snapshot) {
    return member
        .getSession()
        .call("find", gateway -> gateway.getTermResolver().findIds(terms, snapshot));
  }

  private static long countLexiconRanges(Member member) {
    return getGateway(member).getClusterState().getRangeMap().getRanges().stream()
        .filter(range -> range.span().isLexicon() && range.voters().contains(member.getNodeId()))
        .count();
  }

  private static Gateway getGateway(Member member) {
    return member.getSession().getNode().getGateway();
  }

  private void replaceLeader() {
    Member leader = cluster.findMember(getTracker(others.getFirst()).getLeader().nodeId());
    Member follower = leader == others.getFirst() ? others.getLast() : others.getFirst();
    long term = getTracker(others.getFirst()).getTerm();
    simulation.getNetwork().partition(List.of(leader.getMachine()));
    simulation.runUntil(() -> getTracker(follower).getTerm() > term, TIMEOUT);
    simulation.getNetwork().heal();
    commitQuads(others.getFirst(), 1);
  }

  private static LeaderTracker getTracker(Member member) {
    return getGateway(member).getLeaderTracker();
  }

  private void divergeNode(int nodeCount, int laterCommitCount, boolean isPartitioned) {
    startCluster(nodeCount);
    List<Runnable> rollbacks = takeDeviceSnapshots();
    commitQuads(diverged, LOST_COMMIT_COUNT);
    rollBackOthers(rollbacks, laterCommitCount, isPartitioned);
  }

  private void startCluster(int nodeCount) {
    context =
        RunContext.create(
            Scenario.createLarge(
                1,
                nodeCount,
                new ClusterSettings(
                    3,
                    Duration.ofMinutes(1),
                    Duration.ofMinutes(1),
                    128 << 10,
                    Duration.ofHours(1),
                    Duration.ofSeconds(10),
                    1 << 20,
                    true)),
            _ -> {});
    simulation = context.simulation();
    cluster = context.cluster();
    Checkers checkers = Checkers.create(context);
    cluster.start();
    ClusterStatus status =
        new Recovery(context, checkers, new Workload(context, checkers)).awaitSettled();
    cluster.setHaltListener((member, cause) -> {
      haltedMembers.add(member);
      haltCauses.add(cause);
    });
    diverged =
        cluster.listMembers().stream()
            .filter(member ->
                !ClusterState.of(status.metadata()).getLogVoters().contains(member.getNodeId()))
            .findFirst()
            .orElseGet(() -> cluster.findMember(status.leaderId()));
    others = cluster.listMembers().stream().filter(member -> member != diverged).toList();
  }

  private List<Runnable> takeDeviceSnapshots() {
    return others.stream()
        .map(member -> member.getMachine().getDisk().takeDeviceSnapshot())
        .toList();
  }

  private void rollBackOthers(
      List<Runnable> rollbacks, int laterCommitCount, boolean isPartitioned) {
    simulation.runFor(Duration.ofSeconds(1));

    if (isPartitioned) {
      simulation.getNetwork().partition(List.of(diverged.getMachine()));
    } else {
      diverged.getMachine().kill();
    }
    others.forEach(member -> member.getMachine().crash());
    rollbacks.forEach(Runnable::run);
    others.forEach(cluster::startMember);
    simulation.runFor(TIMEOUT);
    commitQuads(others.getFirst(), laterCommitCount);
  }

  private void commitQuads(Member member, int count) {
    for (int index = 0; index < count; index++) {
      simulation.await(commitQuad(member));
    }
  }

  /** The quad has no minted term, so no lexicon reveals the loss. */
  private CompletableFuture<Long> commitQuad(Member member) {
    Transaction transaction =
        new Transaction(
            null,
            "writer",
            Transaction.CURRENT_SNAPSHOT,
            Quads.flatten(List.of(createQuad(commitCount++))),
            new long[0],
            TermBatch.EMPTY);
    return member.getSession().call("commit", gateway -> gateway.commit(transaction, TIMEOUT));
  }

  private static Key createQuad(long number) {
    long id = TermIds.createId(TermIds.TAG_INTEGER, number);
    return new Key(id, id, id, IndexOrder.DEFAULT_GRAPH);
  }
}
