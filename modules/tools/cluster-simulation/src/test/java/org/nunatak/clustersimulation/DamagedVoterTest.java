package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.log.LogEntry;
import org.nunatak.log.StoredLog;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;

/** One of the two voters that hold a commit loses it while the other one does not answer. */
final class DamagedVoterTest {
  private final RunContext context =
      RunContext.create(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS), _ -> {});
  private final Simulation simulation = context.simulation();
  private final SimulatedCluster cluster = context.cluster();
  private final Checkers checkers = Checkers.create(context);
  private final Workload workload = new Workload(context, checkers);
  private final Recovery recovery = new Recovery(context, checkers, workload);
  private final Member leader = startCluster();
  private final List<Member> followers =
      cluster.listMembers().stream().filter(member -> !member.equals(leader)).toList();
  private final Member victim = followers.getFirst();
  private final SimulatedDisk disk = victim.getMachine().getDisk();

  @ParameterizedTest
  @ValueSource(strings = {"flipped bit", "deleted store", "deleted log", "old copy"})
  void waitsForThePausedVoterAndLosesNothing(String damage) {
    new SingleLog(context).startPolling();
    cluster.setHaltListener(checkers.noInternalErrors()::checkHalt);
    SimulatedDisk oldCopy = disk.copy();
    commitOnBareMajority();
    String store = "store-" + victim.getNodeId();
    String segment = store + "/log/segment-0";

    switch (damage) {
      case "flipped bit" -> disk.corruptByte(segment, disk.findLastUsedOffset(segment));
      case "deleted store" -> disk.deletePath(store);
      case "deleted log" -> disk.deletePath(store + "/log");
      default -> disk.restoreFrom(oldCopy);
    }
    leader.getMachine().pause(Duration.ofSeconds(60));
    followers.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(40));

    for (Member member : followers) {
      assertThat(member.getSession()).isNotNull();
      assertThatThrownBy(
              () -> simulation.await(workload.getReaders().requestTimestamp(member.getSession())))
          .hasCauseInstanceOf(StoreException.class);
    }
    simulation.runFor(Duration.ofSeconds(20));
    recovery.checkRecovery();
    assertThat(victim.getStorePath().equals(store)).isEqualTo(!damage.equals("deleted store"));
    assertThat(victim.hasVerifiedLog()).isTrue();
    assertThat(disk.getFileSizes().keySet()).noneMatch(path -> path.contains("damaged"));
  }

  /** A device snapshot is beyond detection. After 90 s the cluster has removed the holder. */
  @ParameterizedTest
  @ValueSource(ints = {4, 90})
  void keepsTheCommitsThatTheClusterHasLost(int outageSeconds) {
    Runnable rollback = disk.takeDeviceSnapshot();
    commitOnBareMajority();
    simulation.runFor(Duration.ofMillis(100));
    leader.getMachine().kill();
    List<Long> expectedHashes = readLogHashes(leader);
    List<Throwable> failures = new ArrayList<>();
    cluster.setHaltListener((member, cause) -> {
      assertThat(member).isEqualTo(leader);
      failures.add(Throwables.getRootCause(cause));
    });
    rollback.run();
    followers.forEach(cluster::startMember);
    cluster.addMember();
    simulation.runFor(Duration.ofSeconds(outageSeconds));

    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.startMember(leader);
      simulation.runFor(Duration.ofSeconds(5));
    }

    assertThat(failures).hasSize(2).hasOnlyElementsOfType(DivergenceException.class);
    assertThat(failures.getLast()).hasMessageContaining("'diverged'");
    assertThat(readLogHashes(leader)).startsWith(expectedHashes.toArray(Long[]::new));
    assertThat(simulation.await(cluster.requestStatus())).isPresent();
  }

  @Test
  void keepsTheDamagedLogOfASoleNodeAndRefusesToStart() {
    RunContext sole = RunContext.create(Scenario.createLarge(1, 1), _ -> {});
    List<Throwable> failures = new ArrayList<>();
    sole.cluster().setHaltListener((_, cause) -> failures.add(Throwables.getRootCause(cause)));
    sole.cluster().start();
    sole.simulation().runFor(Duration.ofSeconds(5));
    Member member = sole.cluster().listMembers().getFirst();
    SimulatedDisk soleDisk = member.getMachine().getDisk();
    member.getMachine().kill();

    soleDisk.deletePath(member.getStorePath() + "/log/state");
    // The refusal adds a flag to the name of the state file.
    List<String> expectedPaths =
        soleDisk.getFileSizes().keySet().stream()
            .map(path -> path.replace("node-state", "node-state+damaged"))
            .toList();
    sole.cluster().startMember(member);
    sole.simulation().runFor(Duration.ofSeconds(5));

    assertThat(failures).singleElement().isInstanceOf(CorruptDataException.class);
    assertThat(soleDisk.getFileSizes().keySet()).containsAll(expectedPaths);
  }

  @Test
  void keepsTheIdentityOfANodeThatLosesItsLogJustAfterJoining() {
    Member member = cluster.addMember();
    simulation.runUntil(() -> member.getSession() != null, Duration.ofSeconds(10));
    long expectedNodeId = member.getNodeId();
    member.getMachine().kill();

    member.getMachine().getDisk().deletePath(member.getStorePath() + "/log");
    cluster.startMember(member);
    recovery.awaitSettled();

    assertThat(member.getNodeId()).isEqualTo(expectedNodeId);
  }

  private Member startCluster() {
    cluster.start();
    return requireNonNull(cluster.findMember(recovery.awaitSettled().leaderId()));
  }

  private void commitOnBareMajority() {
    followers.getLast().getMachine().kill();
    for (int count = 0; count < 20; count++) {
      simulation.await(workload.getWriters().runPlainTransaction(leader.getSession()));
    }
    victim.getMachine().kill();
  }

  private static List<Long> readLogHashes(Member member) {
    Disk store = member.getMachine().getDisk().copy().openDirectory("store-" + member.getNodeId());
    List<LogEntry> entries =
        StoredLog.readEntries(
            store.openDirectory("log"), member.getNodeId(), 1, Long.MAX_VALUE - 1);
    assertThat(entries).hasSizeGreaterThan(20);
    return entries.stream().map(LogEntry::hash).toList();
  }
}
