package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.DivergenceException;

/** A lexicon shard is continued from a peer only if both begin with the same terms. */
final class DivergedLexiconTest {
  @Test
  void aNodeWhoseShardsHaveOtherTermsStops() {
    Member foreign = fillAndStopMember(startCluster(2), 10);
    SettledCluster settled = startCluster(1);
    Member member = fillAndStopMember(settled, 200);
    Disk directory = openLexicon(member);
    directory.listNames().forEach(directory::delete);
    for (String name : openLexicon(foreign).listNames()) {
      String path = foreign.getStorePath() + "/lexicon/" + name;
      try (DiskFile file = directory.openFile(name)) {
        file.write(0, ByteBuffer.wrap(foreign.getMachine().getDisk().readFile(path)));
      }
    }
    List<Throwable> haltCauses = new ArrayList<>();
    settled.context().cluster().setHaltListener((_, cause) -> haltCauses.add(cause));

    settled.context().cluster().startMember(member);
    settled.context().simulation().runFor(Duration.ofSeconds(10));

    assertThat(haltCauses).hasSize(1);
    assertThat(Throwables.getRootCause(haltCauses.getFirst()))
        .isInstanceOf(DivergenceException.class)
        .hasMessageContaining("lexicon shard");
    assertThat(member.getMachine().isRunning()).isFalse();
  }

  private static SettledCluster startCluster(long seed) {
    return SettledCluster.startCluster(Scenario.createLarge(seed, 3, ClusterSettings.DEFAULTS));
  }

  private static Member fillAndStopMember(SettledCluster settled, int commitCount) {
    RunContext context = settled.context();
    Member member = context.cluster().listMembers().getLast();
    for (int count = 0; count < commitCount; count++) {
      context
          .simulation()
          .await(settled.workload().getWriters().runPlainTransaction(member.getSession()));
    }
    context.simulation().runFor(Duration.ofSeconds(1));
    context.simulation().await(member.getSession().getNode().prepareShutdown());
    member.getMachine().kill();
    return member;
  }

  private static Disk openLexicon(Member member) {
    return member
        .getMachine()
        .getDisk()
        .openDirectory(member.getStorePath())
        .openDirectory("lexicon");
  }
}
