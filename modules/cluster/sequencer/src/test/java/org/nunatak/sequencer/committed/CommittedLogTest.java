package org.nunatak.sequencer.committed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.log.LogEntry;
import org.nunatak.log.ReplicatedLog;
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

    assertThat(committedLog.getOutcomes().findOutcome(RELEASED_ID, 0))
        .isEqualTo(OutcomeTable.UNKNOWN);
    assertThat(committedLog.getOutcomes().findOutcome(RETAINED_ID, 0)).isEqualTo(2);
  }

  private static ReplicatedLog createLog(long firstPosition) {
    return Reflection.newProxy(
        ReplicatedLog.class,
        (_, method, _) -> method.getName().equals("getFirstPosition") ? firstPosition : null);
  }

  private static LogEntry createEntry(long position, LogPayload payload) {
    return new LogEntry(position, 0, LogPayload.CODEC.encode(payload));
  }
}
