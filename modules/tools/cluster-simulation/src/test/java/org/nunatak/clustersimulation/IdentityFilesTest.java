package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;

/** A node gives up its identity and its files only for a cluster that can replace them. */
final class IdentityFilesTest {
  private final List<Throwable> haltCauses = new ArrayList<>();
  private SettledCluster settled;
  private Simulation simulation;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(strings = {"", "/log/state"})
  void aSoleMemberWithAJoinListRefusesToStartUntilAFileIsPutBack(String missingPath) {
    startCluster(1);
    Member member = cluster.listMembers().getFirst();
    SimulatedDisk disk = member.getMachine().getDisk();
    member.getMachine().crash();
    cluster.addMember().getMachine().crash();
    byte[] expectedIdentity = disk.readFile("identity");

    disk.deletePath(member.getStorePath() + missingPath);
    cluster.startMember(member);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(haltCauses).singleElement().isInstanceOf(CorruptDataException.class);
    assertThat(disk.readFile("identity")).isEqualTo(expectedIdentity);
  }

  @Test
  void membersThatAllLackTheirStoresResumeWhenThoseArePutBack() {
    startCluster(3);
    for (Member member : cluster.listMembers()) {
      member.getMachine().crash();
      member.getMachine().getDisk().rename(member.getStorePath(), "moved");
    }
    List<String> storePaths = cluster.listMembers().stream().map(Member::getStorePath).toList();
    cluster.listMembers().forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(10));

    for (int index = 0; index < storePaths.size(); index++) {
      Member member = cluster.listMembers().get(index);
      member.getMachine().kill();
      member.getMachine().getDisk().rename("moved", storePaths.get(index));
    }
    cluster.listMembers().forEach(cluster::startMember);

    settled.recovery().checkRecovery();
  }

  @Test
  void anEarlierStoreIsKeptWhileItsIdIsAMember() {
    startCluster(3);
    Member original = cluster.listMembers().getLast();
    cluster.retireMember(original);
    Member moved = cluster.addMember();
    SimulatedDisk disk = moved.getMachine().getDisk();
    moved.getMachine().crash();
    disk.restoreFrom(original.getMachine().getDisk());
    disk.deletePath("identity");
    cluster.startMember(moved);

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(moved.getSession().getNode().isReady()).isTrue();
    assertThat(disk.listNames()).contains(original.getStorePath());

    simulation.runUntil(() -> !disk.exists(original.getStorePath()), Duration.ofMinutes(10));
  }

  @Test
  void aFounderThatLosesItsIdentityAsItsClusterReplicatesJoinsAgain() {
    RunContext context =
        RunContext.create(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS), _ -> {});
    Checkers checkers = Checkers.start(context);
    cluster = context.cluster();
    cluster.start();
    Member founder = cluster.listMembers().getFirst();
    context
        .simulation()
        .runUntil(
            () ->
                cluster.listSessions().stream()
                        .filter(session -> session.getNode().isReady())
                        .count()
                    == 3,
            Duration.ofMinutes(1));

    founder.getMachine().crash();
    founder.setDiskLossNanos(context.getNanoTime());
    founder.getMachine().getDisk().deletePath("identity");
    cluster.startMember(founder);

    new Recovery(context, checkers, new Workload(context, checkers)).checkRecovery();
  }

  private void startCluster(int nodeCount) {
    settled =
        SettledCluster.startCluster(Scenario.createLarge(1, nodeCount, ClusterSettings.DEFAULTS));
    simulation = settled.context().simulation();
    cluster = settled.context().cluster();
    cluster.setHaltListener((_, cause) -> haltCauses.add(Throwables.getRootCause(cause)));
    simulation.await(
        settled.workload().getWriters().runPlainTransaction(cluster.listSessions().getFirst()));
    simulation.runFor(Duration.ofSeconds(1));
  }
}
