package org.nunatak.sequencer.committed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.log.LogEntry;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TransactionId;

class CommittedLogTest {
  private static final TransactionId RELEASED_ID = new TransactionId(0, 1, true);
  private static final TransactionId RETAINED_ID = new TransactionId(0, 2, true);

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aCheckpointReleasesOutcomesWhetherOrNotTheLogHasReleasedTheirEntries(long firstPosition) {
    ReplicatedLog log = createLog(firstPosition);
    CommittedLog committedLog = new CommittedLog();

    committedLog.apply(
        List.of(
            createEntry(1, new LogRecord.Abort(RELEASED_ID, "conflict")),
            createEntry(2, new LogRecord.Abort(RETAINED_ID, "conflict")),
            createEntry(3, new LogRecord.Checkpoint(ClusterState.EMPTY.getMetadata(), 2))),
        log);

    assertThat(committedLog.getOutcomes().findPosition(RELEASED_ID)).isZero();
    assertThat(committedLog.getOutcomes().mayHaveLostOutcome(RELEASED_ID, 0)).isTrue();
    assertThat(committedLog.getOutcomes().findPosition(RETAINED_ID)).isEqualTo(2);
  }

  @Test
  void theFirstCheckpointAfterSkippedEntriesStandsForTheirCommits() {
    CommittedLog committedLog =
        applyEntries(
            createCheckpoint(10, 1_000), createCheckpoint(50, 5_000), createCheckpoint(51, 9_000));

    assertThat(committedLog.getTimes().getLatestCommitEpochMillis()).isEqualTo(5_000);
  }

  @Test
  void theFoundingCheckpointStandsForNoCommit() {
    CommittedLog committedLog = applyEntries(createCheckpoint(1, 9_000));

    assertThat(committedLog.getTimes().getLatestCommitEpochMillis()).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void theFirstCheckpointWithATimeStandsForTheCommitsWithoutOne() {
    CommittedLog committedLog =
        applyEntries(
            createEntry(1, new LogRecord.Checkpoint(ClusterState.EMPTY.getMetadata(), 0)),
            createCheckpoint(2, 9_000));

    assertThat(committedLog.getTimes().getLatestCommitEpochMillis()).isEqualTo(9_000);
  }

  private static CommittedLog applyEntries(LogEntry... entries) {
    CommittedLog committedLog = new CommittedLog();
    committedLog.apply(List.of(entries), createLog(1));
    return committedLog;
  }

  private static ReplicatedLog createLog(long firstPosition) {
    return Reflection.newProxy(
        ReplicatedLog.class,
        (_, method, _) -> method.getName().equals("getFirstPosition") ? firstPosition : null);
  }

  private static LogEntry createCheckpoint(long position, long epochMillis) {
    return createEntry(
        position,
        new LogPayload.AttributedRecord(
            new LogRecord.Checkpoint(ClusterState.EMPTY.getMetadata(), 0),
            null,
            new Attribution(epochMillis, Attribution.NO_USER)));
  }

  private static LogEntry createEntry(long position, LogPayload payload) {
    return new LogEntry(position, 0, LogPayload.CODEC.encode(payload));
  }
}
