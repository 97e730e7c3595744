package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.node.Node;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.runtime.DiskSpaceMonitor;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

/** Small commits must leave the nodes the disk space for deletions. */
final class FullDiskTest {
  private static final long[] NO_QUADS = new long[0];
  private static final long[] QUAD = {1, 2, 3, 0};

  /** The checkers identify a commit by an add, so a run with a pure deletion has none. */
  private final RunContext context =
      RunContext.create(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS), _ -> {});

  private final Simulation simulation = context.simulation();
  private List<Member> members;

  @BeforeEach
  void startCluster() {
    context.cluster().start();
    simulation.runFor(Duration.ofSeconds(30));
    members = context.cluster().listMembers();
  }

  @Test
  void aMajorityWithFullDisksAcceptsOnlyDeletions() {
    long timestamp = commitQuads(0, QUAD, NO_QUADS);
    setFreeBytes(members.subList(0, 2), 24 << 20);

    assertThatThrownBy(() -> commitQuads(0, QUAD, NO_QUADS))
        .hasMessageContaining("free disk space");
    assertThat(commitQuads(timestamp, NO_QUADS, QUAD)).isGreaterThan(timestamp);

    setFreeBytes(members, 1 << 30);
    assertThat(commitQuads(0, QUAD, NO_QUADS)).isGreaterThan(timestamp);
  }

  @Test
  void aFullDiskStopsAddsOnlyWhileTheMajorityNeedsIt() {
    setFreeBytes(members.subList(1, 2), 8 << 20);
    assertThat(commitQuads(0, QUAD, NO_QUADS)).isPositive();

    members.getLast().getMachine().crash();
    simulation.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(() -> commitQuads(0, QUAD, NO_QUADS))
        .hasMessageContaining("free disk space");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aFullMinorityPausesRestartsAndCatchesUp(int memberIndex) {
    Member full = members.get(memberIndex);
    members = members.stream().filter(member -> !member.equals(full)).toList();
    setFreeBytes(List.of(full), 6 << 20);

    long timestamp = 0;
    for (int index = 0; index < 60; index++) {
      long[] quads = simulation.getRandom().longs(4 * 4000, 1, 1L << 50).toArray();
      timestamp = commitQuads(0, quads, NO_QUADS);
    }
    simulation.runFor(Duration.ofSeconds(5));
    assertWaitsForSpace(full);

    full.getMachine().crash();
    context.cluster().startMember(full);
    simulation.runFor(Duration.ofSeconds(10));
    assertWaitsForSpace(full);

    setFreeBytes(List.of(full), 1 << 30);
    simulation.runFor(Duration.ofSeconds(5));
    members.getLast().getMachine().crash();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(full.getSession().getNode().isReady()).isTrue();
    assertThat(commitQuads(0, QUAD, NO_QUADS)).isGreaterThan(timestamp);
  }

  @Test
  void aClusterRestartsWithLessSpaceThanAnyFloor() {
    commitQuads(0, QUAD, NO_QUADS);
    setFreeBytes(members, 1 << 20);

    members.forEach(member -> member.getMachine().crash());
    members.forEach(context.cluster()::startMember);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(members).allMatch(member -> member.getSession().getNode().isReady());
  }

  @Test
  void deletionsAndCompactionsLeaveTheLastSpaceFree() {
    Node node = members.getFirst().getSession().getNode();
    commitQuads(0, QUAD, NO_QUADS);
    simulation.await(node.prepareShutdown());
    long baseSnapshot = commitQuads(0, QUAD, NO_QUADS);
    setFreeBytes(members, 8 << 20);
    long compactedRowCount = node.getStoreMaintenance().getStatistics().compactedRowCount();

    assertThatThrownBy(() -> commitQuads(baseSnapshot, NO_QUADS, QUAD))
        .hasMessageContaining("free disk space");
    simulation.await(node.prepareShutdown());
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(node.getStoreMaintenance().getStatistics().compactedRowCount())
        .isEqualTo(compactedRowCount);

    setFreeBytes(members, 1 << 30);
    assertThat(node.getStoreMaintenance().getStatistics().compactedRowCount())
        .isGreaterThan(compactedRowCount);
  }

  @Test
  void refusedTermsTakeNoDiskSpace() {
    setFreeBytes(members, 24 << 20);
    List<CompletableFuture<long[]>> interns = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      TermBatch terms =
          TermBatch.fromNodes(List.of(NodeFactory.createLiteralString(index + "x".repeat(50_000))));
      interns.add(
          members
              .getFirst()
              .getSession()
              .call("intern", gateway -> gateway.getTermResolver().internTerms(terms)));
    }

    assertThat(measureMinFreeBytes(interns)).isGreaterThan(23 << 20);
    assertThatThrownBy(interns.getFirst()::join).hasMessageContaining("free disk space");
  }

  @Test
  void aMinorityWithoutSpaceDoesNotDelayStagedTerms() {
    setFreeBytes(members.subList(2, 3), 24 << 20);
    TermBatch terms =
        TermBatch.fromNodes(List.of(NodeFactory.createLiteralString("x".repeat(50_000))));

    CompletableFuture<long[]> ids =
        members
            .getFirst()
            .getSession()
            .call("intern", gateway -> gateway.getTermResolver().internTerms(terms));
    simulation.runFor(Duration.ofMillis(200));

    assertThat(ids).isCompleted();
  }

  @Test
  void concurrentCommitsShareTheReportedSpace() {
    setFreeBytes(members, 36 << 20);
    List<CompletableFuture<Long>> commits = new ArrayList<>();
    for (int index = 0; index < 32; index++) {
      long[] quads = simulation.getRandom().longs(4 * 4000, 1, 1L << 50).toArray();
      commits.add(startCommit(0, quads, NO_QUADS));
    }

    assertThat(measureMinFreeBytes(commits)).isGreaterThan(31 << 20);
    assertThat(commits).anyMatch(commit -> !commit.isCompletedExceptionally());
  }

  @Test
  void aNewLeaderRefusesAddsBeforeTheFirstReports() {
    setFreeBytes(members, 24 << 20);
    Member leader = findLeader();
    members = members.stream().filter(member -> !member.equals(leader)).toList();

    leader.getMachine().crash();
    List<CompletableFuture<Long>> commits = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      commits.add(startCommit(0, QUAD, NO_QUADS));
      simulation.runFor(Duration.ofMillis(10));
    }
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(commits).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(commitQuads(0, NO_QUADS, new long[] {4, 5, 6, 0})).isPositive();
  }

  @Test
  void aFullLeaderNeitherResignsNorAppendsWhileNoMajorityHasSpace() {
    commitQuads(0, QUAD, NO_QUADS);
    Member leader = findLeader();
    LeaderTracker tracker = leader.getSession().getNode().getGateway().getLeaderTracker();
    long position = tracker.getCommittedPosition();

    // The followers have neither refused a record nor reported the lack of space yet.
    for (Member member : members) {
      SimulatedDisk disk = member.getMachine().getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + (1 << 20));
    }
    // The node's periodic sample must not replace the exhausted one before the next heartbeat.
    for (long count = 0; count <= LeaderTracker.HEARTBEAT_INTERVAL.toMillis(); count++) {
      refuseRecords(leader);
      simulation.runFor(Duration.ofMillis(1));
    }
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(leader.getSession().getNode().isDiskFull()).isTrue();
    assertThat(findLeader()).isEqualTo(leader);
    assertThat(tracker.getCommittedPosition()).isLessThan(position + 5);

    setFreeBytes(members.stream().filter(member -> !member.equals(leader)).toList(), 1 << 30);
    assertThat(findLeader()).isNotEqualTo(leader);
  }

  @Test
  void aRefusalNamesTheFullDisksOfSilentNodes() {
    setFreeBytes(members, 1 << 20);
    members.forEach(FullDiskTest::refuseRecords);
    simulation.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(() -> commitQuads(0, QUAD, NO_QUADS))
        .hasMessageContaining("have no free disk space");
  }

  /** Has the effect of a commit that arrives after another program has filled the disk. */
  private static void refuseRecords(Member member) {
    DiskSpaceMonitor monitor = member.getMachine().getEnvironment().getDiskSpaceMonitor();
    monitor.addSample(0);
    assertThat(monitor.tryAdmitRecords(1, () -> true)).isFalse();
    monitor.addSample(0);
  }

  private Member findLeader() {
    Node node = members.getFirst().getSession().getNode();
    return context.cluster().findMember(node.getGateway().getLeaderTracker().getLeader().nodeId());
  }

  private void assertWaitsForSpace(Member member) {
    assertThat(member.getMachine().isRunning()).isTrue();
    assertThat(member.getMachine().getDisk().getUsableBytes()).isGreaterThan(1 << 20);
    assertThat(member.getSession().getNode().isDiskFull()).isTrue();
    assertThat(member.getSession().getNode().isReady()).isFalse();
  }

  /** Runs until {@code requests} have ended, and returns the least free space of the first node. */
  private long measureMinFreeBytes(List<? extends CompletableFuture<?>> requests) {
    long minFreeBytes = Long.MAX_VALUE;
    SimulatedDisk disk = members.getFirst().getMachine().getDisk();
    while (!requests.stream().allMatch(CompletableFuture::isDone)) {
      simulation.runFor(Duration.ofMillis(5));
      minFreeBytes = Math.min(minFreeBytes, disk.getUsableBytes());
    }
    return minFreeBytes;
  }

  private long commitQuads(long baseSnapshot, long[] adds, long[] retractions) {
    return simulation.await(startCommit(baseSnapshot, adds, retractions));
  }

  private CompletableFuture<Long> startCommit(long baseSnapshot, long[] adds, long[] retractions) {
    Transaction transaction =
        new Transaction(null, "user", baseSnapshot, adds, retractions, TermBatch.EMPTY);
    return members
        .getFirst()
        .getSession()
        .call("commit", gateway -> gateway.commit(transaction, Readers.TIMEOUT));
  }

  private void setFreeBytes(List<Member> changedMembers, long byteCount) {
    for (Member member : changedMembers) {
      SimulatedDisk disk = member.getMachine().getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + byteCount);
    }
    simulation.runFor(Duration.ofSeconds(2));
  }
}
