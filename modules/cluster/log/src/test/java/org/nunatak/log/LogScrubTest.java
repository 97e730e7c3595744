package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.simulatedruntime.SimulatedDisk;

/** Damage in the files of a running voter that nothing but the scrub reads. */
class LogScrubTest {
  private static final String SEGMENT = "log/segment-0";

  private final LogCluster cluster = new LogCluster(1, 1, 1);
  private final LogNode voter = cluster.awaitLeader();
  private final SimulatedDisk disk = voter.machine.getDisk();

  @ParameterizedTest
  @ValueSource(strings = {"log/state", "log/synced"})
  void writesASmallFileAgain(String path) {
    cluster.commitEntries(1, cluster.nodes);
    scrubLog();
    byte[] expected = disk.readFile(path);
    disk.corruptByte(path, 14);

    scrubLog();

    assertThat(disk.readFile(path)).isEqualTo(expected);
  }

  @Test
  void reportsADamagedSegmentUntilItIsReleased() {
    cluster.commitEntries(1, cluster.nodes);
    scrubLog();
    assertThat(voter.log.hasDamagedSegment()).isFalse();

    disk.corruptByte(SEGMENT, disk.findLastUsedOffset(SEGMENT));
    scrubLog();
    assertThat(voter.log.hasDamagedSegment()).isTrue();

    cluster.commitEntries(2, cluster.nodes);
    cluster.truncationPositions.add(voter.log.getSyncedPosition());
    cluster.commitEntries(1, cluster.nodes);
    scrubLog();
    assertThat(voter.log.hasDamagedSegment()).isFalse();

    voter.machine.crash();
    voter.start(false);
    cluster.commitEntries(1, cluster.nodes);
  }

  private void scrubLog() {
    voter.log.verifyAllFiles();
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }
}
