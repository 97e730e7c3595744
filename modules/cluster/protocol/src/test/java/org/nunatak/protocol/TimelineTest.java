package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void keepsTheTimestampsOfKeptPositionsAndRefusesAllOthers() {
    Timeline timeline = new Timeline(List.of());
    List<Long> timestampsByPosition = new ArrayList<>();
    List<Long> abandonedTimestamps = new ArrayList<>();
    for (int forkCount = 0; forkCount < 40; forkCount++) {
      for (int count = 0; count < 5; count++) {
        timestampsByPosition.add(timeline.toTimestamp(timestampsByPosition.size()));
      }
      assertThat(timestampsByPosition).isSorted().doesNotHaveDuplicates();
      int keptPosition = Math.max(1, timestampsByPosition.size() - random.nextInt(1, 9));
      List<Long> lostTimestamps =
          timestampsByPosition.subList(keptPosition + 1, timestampsByPosition.size());
      abandonedTimestamps.addAll(lostTimestamps);
      lostTimestamps.clear();

      timeline = timeline.forkAt(keptPosition, random.nextLong());

      for (int position = 0; position <= keptPosition; position++) {
        assertThat(timeline.toTimestamp(position)).isEqualTo(timestampsByPosition.get(position));
        assertThat(timeline.toPosition(timestampsByPosition.get(position))).isEqualTo(position);
        assertThat(timeline.toPosition(timeline.toTimestamp(position + 1L) - 1))
            .isEqualTo(position);
      }
      for (long timestamp : abandonedTimestamps) {
        // A timestamp above the last one is refused as a future one, before its conversion.
        if (timestamp <= timeline.toTimestamp(keptPosition + 1_000_000L)) {
          assertAbandoned(timeline, timestamp);
        }
      }
    }
  }

  @Test
  void startsBeyondWhatTheClusterOfTheBackupCanReach() {
    Timeline timeline = Timeline.startAfter(1000, 0);

    assertThat(timeline.isAfter(1000)).isTrue();
    assertThat(timeline.isAfter(1001)).isFalse();
    assertThat(timeline.toPosition(0)).isZero();
    assertAbandoned(timeline, 1);
    assertAbandoned(timeline, 999 + Timeline.MINIMUM_GAP);
  }

  @Test
  void staysExactInJsonAfterAnyNumberOfRestoresAndRecoveries() {
    Timeline timeline = Timeline.startAfter(Long.MAX_VALUE, -1);
    for (long position = 1; position < 2000; position++) {
      assertThat(timeline.toTimestamp(position))
          .isBetween(Timeline.MINIMUM_GAP, (1L << 53) - (1L << 46));
      assertThat(timeline.toPosition(timeline.toTimestamp(position))).isEqualTo(position);
      timeline =
          random.nextBoolean()
              ? timeline.forkAt(position, random.nextLong())
              : Timeline.startAfter(timeline.toTimestamp(position), random.nextLong());
    }
  }

  private static void assertAbandoned(Timeline timeline, long timestamp) {
    assertThatThrownBy(() -> timeline.toPosition(timestamp)).hasMessageContaining("abandoned");
  }
}
