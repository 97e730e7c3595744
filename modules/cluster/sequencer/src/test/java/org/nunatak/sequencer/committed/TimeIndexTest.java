package org.nunatak.sequencer.committed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;

class TimeIndexTest {
  @Test
  void theFirstRetainedCheckpointStandsForTheReleasedCommits() {
    TimeIndex times = new TimeIndex();
    times.addRecord(createCheckpoint(5_000), 100, 0);
    times.addRecord(createCheckpoint(9_000), 101, 10);

    assertThat(times.getLastCommitEpochMillis()).isEqualTo(5_000);
    assertThat(times.findBlockAfter(6_000)).isEmpty();
  }

  private static LogPayload.AttributedRecord createCheckpoint(long epochMillis) {
    return new LogPayload.AttributedRecord(
        new LogRecord.Checkpoint(ClusterState.EMPTY.getMetadata(), 100),
        null,
        new Attribution(epochMillis, Attribution.NO_USER));
  }
}
