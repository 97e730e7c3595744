package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.AccessService;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphPermissions;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.RuleVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;

final class AccessRulesTest {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  /**
   * The isolated node is the leader, another voter or neither. It asks while it still trusts its
   * leader.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anIsolatedNodeNeverConfirmsRevokedRules(int memberIndex) {
    RunContext context = SettledCluster.startCluster(Scenario.createLarge(1, 4)).context();
    Simulation simulation = context.simulation();
    Member isolated = context.cluster().listMembers().get(memberIndex);
    AccessService other = getService(context.cluster().listMembers().get((memberIndex + 1) % 4));
    assertThat(simulation.await(other.commitRules(createRules(1), TIMEOUT))).isTrue();
    assertThat(simulation.await(requestRules(isolated))).isEqualTo(createRules(1));

    simulation.getNetwork().partition(List.of(isolated.getMachine()));
    assertThat(simulation.await(other.commitRules(createRules(2), TIMEOUT))).isTrue();
    assertThatThrownBy(() -> simulation.await(requestRules(isolated)))
        .satisfies(failure -> assertThat(StoreException.from(failure).isTransient()).isTrue());

    simulation.getNetwork().heal();
    assertThat(simulation.await(other.commitRules(createRules(1), TIMEOUT)))
        .as("a delayed repetition")
        .isFalse();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(simulation.await(requestRules(isolated))).isEqualTo(createRules(2));
  }

  /** No commit follows the change, so only the change itself can advance the snapshot. */
  @Test
  void aNodeThatAppliesTheLogLateConfirmsTheAcknowledgedRules() {
    RunContext context = SettledCluster.startCluster(Scenario.createLarge(1, 9)).context();
    Simulation simulation = context.simulation();
    List<Member> members = context.cluster().listMembers();

    for (int revision = 1; revision <= 2 * members.size(); revision++) {
      Member lagging = members.get(revision % members.size());
      AccessService other = getService(members.get((revision + 1) % members.size()));
      AccessRules rules = createRules(revision);
      simulation.getNetwork().partition(List.of(lagging.getMachine()));
      assertThat(simulation.await(other.commitRules(rules, TIMEOUT))).isTrue();
      simulation.getNetwork().heal();

      assertThat(
              simulation.await(
                  Futures.collect(members.stream().map(AccessRulesTest::requestRules).toList())))
          .containsOnly(rules);
    }
  }

  @Test
  void reportsTheRulesOfEachPositionAcrossElectionsAndReleases() {
    RunContext context = SettledCluster.startCluster(Scenario.createLarge(1, 3)).context();
    Simulation simulation = context.simulation();
    List<Member> members = context.cluster().listMembers();
    Gateway gateway = members.getFirst().getSession().getNode().getGateway();
    List<Long> positions = new ArrayList<>();
    int releasedCount = 0;
    for (int revision = 1; revision <= 30; revision++) {
      simulation.await(gateway.getAccess().commitRules(createRules(revision), TIMEOUT));
      positions.add(simulation.await(gateway.requestTimestamp(SnapshotService.NO_TICKET, TIMEOUT)));
      simulation.await(
          gateway
              .getTermResolver()
              .internTerms(CommitTraffic.createTerms("padding", 100 * revision, 100)));
      if (revision % 4 == 0) {
        simulation.await(members.get(revision % 3).getSession().getNode().prepareShutdown());
      }
      simulation.runFor(Duration.ofSeconds(2));
      for (int index = 0; index < revision; index++) {
        RuleVersion version =
            simulation.await(gateway.getCommitHistory().readRules(positions.get(index)));
        if (version.position() <= positions.get(index)) {
          assertThat(version.accessRules()).isEqualTo(createRules(index + 1));
        } else {
          assertThat(positions.get(index))
              .isLessThanOrEqualTo(gateway.getClusterState().getWatermark());
          assertThat(version.accessRules().revision()).isGreaterThan(index);
          releasedCount++;
        }
      }
    }
    assertThat(releasedCount).isPositive();
  }

  static AccessRules createRules(long revision) {
    GraphScope scope = new GraphScope(false, false, List.of("urn:graph:" + revision), List.of());
    return new AccessRules(
        revision,
        List.of(
            new AccessRules.GraphRole(
                "team",
                List.of("ada"),
                List.of(),
                new GraphPermissions(scope, GraphScope.NONE, false))));
  }

  static AccessService getService(Member member) {
    return member.getSession().getNode().getGateway().getAccess();
  }

  static CompletableFuture<AccessRules> requestRules(Member member) {
    return getService(member).requestRules(SnapshotService.NO_TICKET, TIMEOUT);
  }
}
