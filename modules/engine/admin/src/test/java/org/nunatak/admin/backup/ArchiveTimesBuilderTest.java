package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.LeaderMethods.SnapshotRange;

final class ArchiveTimesBuilderTest {
  private static final SnapshotRange UNTIMED_RANGE = new SnapshotRange(21, 31);

  /** {@link #UNTIMED_RANGE} as release 0.5.0 wrote it under cluster version 4. */
  static final ClockCorrection EMBEDDED_RANGE =
      new ClockCorrection(~21L, 31, Long.MAX_VALUE, Long.MAX_VALUE, null);

  private static final ClockCorrection CORRECTION =
      new ClockCorrection(43, 9000, 3000, 1600, new ClockState.Jump(1500, 8000));

  @Test
  void untimedRangesSurviveARecordOfVersion4() {
    ArchiveRecord.Times laterTimes = new ArchiveTimesBuilder(buildVersion4Times()).buildTimes();

    assertThat(buildVersion4Times().listUntimedRanges()).containsExactly(UNTIMED_RANGE);
    assertThat(laterTimes.listUntimedRanges()).containsExactly(UNTIMED_RANGE);
    assertThat(laterTimes.corrections()).containsExactly(CORRECTION);
  }

  @Test
  void anEmbeddedRangeCorrectsNoTime() {
    assertThat(buildVersion4Times().corrections())
        .filteredOn(correction -> !correction.equals(CORRECTION))
        .singleElement()
        .matches(correction -> !correction.invalidatesTime(25))
        .matches(correction -> correction.correctTime(0, 25) == 25)
        .matches(correction -> correction.toMillis() == Long.MAX_VALUE);
  }

  private static ArchiveRecord.Times buildVersion4Times() {
    return new ArchiveRecord.Times(
        0,
        new long[0],
        new long[0],
        new long[0],
        List.of(EMBEDDED_RANGE, CORRECTION),
        List.of(),
        List.of());
  }
}
