package org.nunatak.sequencer.committed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TransactionId;

class TimeIndexTest {
  private static final LogRecord COMMIT =
      new LogRecord.Commit(TransactionId.ofIdempotencyKey("key"), new long[0], new long[0]);
  private static final LogRecord CHECKPOINT =
      new LogRecord.Checkpoint(ClusterState.EMPTY.getMetadata(), 0);

  private final TimeIndex times = new TimeIndex();

  @Test
  void findsNoBlockForATimeBeforeTheRetainedLog() {
    addRecord(1, COMMIT, 1_000);
    addRecord(2, CHECKPOINT, 5_000);
    assertThat(times.findBlockStart(4_999)).hasValue(1);

    times.releaseBefore(2);

    assertThat(times.findBlockStart(4_999)).isEmpty();
    assertThat(times.findBlockStart(5_000)).hasValue(2);
  }

  @Test
  void aCorrectionInvalidatesTheOpenTimesThatWereSkippedOrShownTwice() {
    ClockState state = ClockState.INITIAL.withClosedTime(1_500);
    addRecord(1, COMMIT, 1_000);
    addRecord(2, COMMIT, 8_000);
    addRecord(3, new LogRecord.SetClock(state.withJump(new ClockState.Jump(1_000, 8_000))), 9_000);
    addRecord(4, new LogRecord.SetClock(state), 3_000);

    ClockCorrection correction = times.listCorrections().getFirst();
    assertThat(
            LongStream.of(1_000, 1_500, 1_501, 2_999, 3_000, 7_999, 8_000, 8_999, 9_000)
                .filter(correction::invalidatesTime))
        .containsExactly(1_501L, 2_999L, 8_000L, 8_999L);
    assertThat(correction.correctTime(2, 8_000)).isEqualTo(3_000);
    assertThat(times.findBlockStart(3_000)).hasValue(4);
  }

  @Test
  void aDecreaseInTheLogOfAnEarlierReleaseInvalidatesAllTimesBeforeIt() {
    addRecord(1, CHECKPOINT, 9_000);
    addRecord(2, COMMIT, 1_000);

    ClockCorrection correction = times.listCorrections().getFirst();
    assertThat(LongStream.of(1_000, 8_999, 9_000).filter(correction::invalidatesTime))
        .containsExactly(1_000L, 8_999L);
    assertThat(correction.correctTime(1, 9_000)).isEqualTo(9_000);
  }

  private void addRecord(long position, LogRecord record, long epochMillis) {
    times.addRecord(
        new LogPayload.AttributedRecord(
            record, null, new Attribution(epochMillis, Attribution.NO_USER)),
        position,
        0);
  }
}
