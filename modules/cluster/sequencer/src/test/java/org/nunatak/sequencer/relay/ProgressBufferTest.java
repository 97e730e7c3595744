package org.nunatak.sequencer.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.runtime.DiskSpeed;

class ProgressBufferTest {
  private static final long SELF_ID = 1;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(4);

  private final ProgressBuffer buffer = new ProgressBuffer(SELF_ID);

  @Test
  void sendsAtOnceWhenTheLastMemberHasReportedARound() {
    buffer.setMembers(Set.of(SELF_ID, 2L, 3L));

    assertThat(addReport(SELF_ID, 10)).isEqualTo(ROUND_INTERVAL.dividedBy(2));
    assertThat(addReport(SELF_ID, 10)).isGreaterThan(ROUND_INTERVAL);
    assertThat(addReport(2, 10)).isEqualTo(ROUND_INTERVAL.dividedBy(2));
    assertThat(addReport(SELF_ID, 20)).isPositive();
    assertThat(addReport(3, 10)).isZero();

    assertThat(buffer.removeReports())
        .extracting(ProgressReport::durablePosition)
        .containsExactly(20L, 10L, 10L);
    assertThat(buffer.removeReports()).isEmpty();
  }

  @Test
  void waitsForTheCommitMarkerOfTheRound() {
    buffer.setMembers(Set.of(SELF_ID, 2L, 3L, 4L));

    addReport(2, 10);
    addReport(3, 10);
    assertThat(addReport(4, 10)).isEqualTo(ROUND_INTERVAL.dividedBy(2));
    assertThat(addReport(SELF_ID, 10)).isZero();
  }

  @Test
  void waitsOnlyForCurrentMembers() {
    buffer.setMembers(Set.of(2L, 3L));
    assertThat(addReport(2, 10)).isPositive();

    buffer.setMembers(Set.of(2L));

    assertThat(addReport(2, 20)).isZero();
  }

  @Test
  void barelyWaitsForTheSlowestQuarter() {
    buffer.setMembers(Set.of(2L, 3L, 4L, 5L));
    addReport(2, 10);

    assertThat(addReport(3, 10)).isEqualTo(ROUND_INTERVAL.dividedBy(2));
    assertThat(addReport(4, 10)).isEqualTo(ROUND_INTERVAL.dividedBy(16));
    assertThat(addReport(5, 10)).isZero();
  }

  private Duration addReport(long nodeId, long position) {
    return buffer.addReport(
        new ProgressReport(
            nodeId,
            1,
            position,
            position,
            0,
            position,
            position,
            List.of(),
            0,
            false,
            DiskSpeed.NORMAL,
            0,
            0,
            0,
            0,
            0),
        ROUND_INTERVAL);
  }
}
