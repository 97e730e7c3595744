package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.LeaderMethods.HistoryPage;
import org.nunatak.protocol.LeaderMethods.SnapshotRange;

final class ArchiveTimesBuilderTest {
  private static final SnapshotRange UNTIMED_RANGE = new SnapshotRange(21, 31);
  private static final ClockCorrection CORRECTION =
      new ClockCorrection(43, 9000, 3000, 1600, new ClockState.Jump(1500, 8000));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void untimedRangesSurviveARecordOfThePreviousRelease(boolean isFinalizedLater) {
    // Release 0.4.0 copies only the corrections of the previous record.
    ArchiveRecord.Times previousReleaseTimes =
        new ArchiveRecord.Times(
            0,
            new long[0],
            new long[0],
            new long[0],
            buildVersion4Times().corrections(),
            List.of(),
            List.of());

    ArchiveRecord.Times laterTimes =
        new ArchiveTimesBuilder(previousReleaseTimes).buildTimes(isFinalizedLater);

    assertThat(previousReleaseTimes.listUntimedRanges()).containsExactly(UNTIMED_RANGE);
    assertThat(laterTimes.listUntimedRanges()).containsExactly(UNTIMED_RANGE);
    assertThat(laterTimes.corrections()).contains(CORRECTION).hasSize(isFinalizedLater ? 1 : 2);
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
    ArchiveTimesBuilder builder = new ArchiveTimesBuilder(ArchiveRecord.Times.createEmpty(0));
    builder.addPage(
        new HistoryPage(
            List.of(), 50, List.of(), List.of(CORRECTION), List.of(), List.of(UNTIMED_RANGE)));
    return builder.buildTimes(/* includesVersion5Fields= */ false);
  }
}
