package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;

/** Damage in files that a node reads only at its start. The node is alone, so no peer can help. */
class ScrubCoverageTest {
  private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(1);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 1, ClusterSettings.DEFAULTS));
  private final RunContext context = settled.context();
  private final Member member = context.cluster().listMembers().getFirst();

  @ParameterizedTest
  @ValueSource(strings = {"identity", "%s/log/state", "%s/statements/manifest"})
  void writesASmallFileAgain(String pathTemplate) {
    scrubDamagedFile(pathTemplate.formatted(member.getStorePath()));

    member.getMachine().crash();
    context.cluster().startMember(member);

    settled.recovery().checkRecovery();
  }

  @Test
  void reportsADamagedLogSegment() {
    scrubDamagedFile(member.getStorePath() + "/log/segment-0");

    assertThat(member.getSession().getNode().getDamageStatistics().hasUnrepairedDamage()).isTrue();
  }

  private void scrubDamagedFile(String path) {
    context.simulation().await(member.getSession().getNode().prepareShutdown());
    member.getMachine().getDisk().corruptByte(path, 14);
    member.getSession().getNode().setScrubInterval(SCRUB_INTERVAL);
    context.simulation().runFor(SCRUB_INTERVAL.multipliedBy(2));
  }
}
