package org.nunatak.sequencer.committed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TransactionId;

class TimeIndexTest {
  @Test
  void theFirstRetainedCheckpointStandsForTheReleasedCommits() {
    TimeIndex times = new TimeIndex();
    times.addRecord(createCheckpoint(5_000), 100, 0);
    times.addRecord(createCheckpoint(9_000), 101, 10);

    assertThat(times.getLatestCommitEpochMillis()).isEqualTo(5_000);
    assertThat(times.findBlockAfter(6_000)).isEmpty();
  }

  @Test
  void aCommitWithAnEarlierTimeDoesNotStandForTheReleasedCommits() {
    TimeIndex times = new TimeIndex();
    times.addRecord(createCheckpoint(9_000), 100, 0);
    times.addRecord(
        new LogPayload.AttributedRecord(
            new LogRecord.Commit(TransactionId.ofIdempotencyKey("key"), new long[0], new long[0]),
            null,
            new Attribution(1_000, Attribution.NO_USER)),
        101,
        10);

    assertThat(times.hasCheckpointUpTo(6_000)).isFalse();
    assertThat(times.getLatestCommitEpochMillis()).isEqualTo(9_000);
  }

  private static LogPayload.AttributedRecord createCheckpoint(long epochMillis) {
    return new LogPayload.AttributedRecord(
        new LogRecord.Checkpoint(ClusterState.EMPTY.getMetadata(), 100),
        null,
        new Attribution(epochMillis, Attribution.NO_USER));
  }
}
