package org.nunatak.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulator.SimulatedDisk;
import org.nunatak.simulator.Simulation;

/** One of the two voters that hold a commit loses it while the other one is paused. */
final class DamagedVoterTest {
  @ParameterizedTest
  @ValueSource(strings = {"flipped bit", "deleted store", "deleted log", "old copy"})
  void waitsForThePausedVoterAndLosesNothing(String damage) {
    RunContext context = RunContext.create(Scenario.createLarge(1, 3), _ -> {});
    Simulation simulation = context.simulation();
    Checkers checkers = Checkers.start(context);
    Workload workload = new Workload(context, checkers);
    Recovery recovery = new Recovery(context, checkers, workload);
    SimulatedCluster cluster = context.cluster();
    cluster.start();
    Member leader = requireNonNull(cluster.findMember(recovery.awaitSettled().leaderId()));
    List<Member> followers =
        cluster.listMembers().stream().filter(member -> !member.equals(leader)).toList();
    Member victim = followers.getFirst();
    SimulatedDisk disk = victim.getMachine().getDisk();
    SimulatedDisk oldCopy = disk.copy();
    followers.getLast().getMachine().kill();
    for (int count = 0; count < 20; count++) {
      simulation.await(workload.getWriters().runPlainTransaction(leader.getSession()));
    }
    victim.getMachine().kill();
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
  }
}
