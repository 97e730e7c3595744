package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;

/** Of two processes with one node ID, the one at the recorded address keeps running. */
final class DuplicateNodeTest {
  private final SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, 4));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Map<Member, String> messagesByHaltedMember = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aCopyDoesNotStartBesideItsOriginal(int memberIndex) {
    Member copy = startCopy(cluster.listMembers().get(memberIndex));
    simulation.runFor(Duration.ofSeconds(10));

    checkOnlyHalted(copy);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anOriginalThatReturnsBesideItsCopyHalts(int memberIndex) {
    Member original = cluster.listMembers().get(memberIndex);
    original.getMachine().pause(Duration.ofSeconds(15));
    startCopy(original);
    simulation.runFor(Duration.ofSeconds(30));

    checkOnlyHalted(original);
  }

  private Member startCopy(Member original) {
    cluster.setHaltListener((member, cause) ->
        messagesByHaltedMember.put(member, Throwables.getRootCause(cause).getMessage()));
    SimulatedDisk files = original.getMachine().getDisk().copy();
    Member copy = cluster.addMember();
    copy.getMachine().crash();
    copy.getMachine().getDisk().restoreFrom(files);
    cluster.startMember(copy);
    return copy;
  }

  private void checkOnlyHalted(Member expected) {
    assertThat(messagesByHaltedMember).containsOnlyKeys(expected);
    assertThat(messagesByHaltedMember.get(expected)).contains("is already running at");
    cluster.retireMember(expected);
    List<Member> members = cluster.listMembers();
    assertThat(settled.recovery().awaitSettled().nodes()).hasSameSizeAs(members);
    settled.recovery().checkRecovery();
  }
}
