package org.nunatak.sequencer.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SlowNodeDetectorTest {
  private static final List<Long> FOLLOWER_IDS = List.of(1L, 2L, 3L, 4L);

  private long nowNanos = -123_456_789_000L;
  private final SlowNodeDetector detector = new SlowNodeDetector(Map.of(), nowNanos);

  @Test
  void equallyBusyNodesAreNotSlow() {
    reportDelays(Duration.ZERO, 40, 45, 50, 60, 70);

    assertThat(detector.getSlowNodes()).isEmpty();
  }

  @Test
  void atMostAThirdOfTheNodesIsAvoided() {
    reportDelays(Duration.ZERO, 1, 1, 1, 1, 1, 1, 10, 25, 20, 15);

    assertThat(detector.getSlowNodes()).containsOnlyKeys(7L, 8L, 9L);
    assertThat(detector.getSlowNodes().get(7L)).isCloseTo(1 / 9.0, within(0.001));

    detector.updateWarmUps(Map.of(0L, 1.0, 1L, 0.0, 2L, 0.0));
    reportDelays(Duration.ZERO, 1, 1, 1, 1, 1, 1, 10, 25, 20, 15);
    assertThat(detector.getSlowNodes()).containsOnlyKeys(0L, 7L, 8L);
  }

  @Test
  void theSlowestNodeIsAvoidedAlsoWhileAZoneIsDown() {
    detector.updateDelays(
        Map.of(1L, 1L, 2L, 1L, 3L, 1L, 4L, 1L, 5L, 9_000_000L, 6L, 8_000_000L), 6, 9, nowNanos);

    assertThat(detector.getSlowNodes()).containsOnlyKeys(5L);
  }

  @Test
  void aSlowNodeStaysSoUntilItHasLongBeenWellBelowTheLimit() {
    reportDelays(Duration.ZERO, 2, 2, 3);
    assertThat(detector.isSlow(2)).isFalse();
    reportDelays(Duration.ofSeconds(1), 2, 2, 20);
    reportDelays(Duration.ofSeconds(5), 2, 2, 2);
    assertThat(detector.isSlow(2)).isTrue();
    reportDelays(Duration.ofMinutes(1), 2, 2, 3);
    assertThat(detector.isSlow(2)).isTrue();
    reportDelays(Duration.ofSeconds(1), 2, 2, 2);
    assertThat(detector.isSlow(2)).isFalse();
  }

  @Test
  void similarNodesDoNotAlternateAsTheSlowOne() {
    reportDelays(Duration.ZERO, 1, 1, 1, 20, 19);
    reportDelays(Duration.ofSeconds(1), 1, 1, 1, 19, 24);

    assertThat(detector.getSlowNodes()).containsOnlyKeys(3L);
  }

  @Test
  void aNewLeaderKeepsTheSlowNodesUntilMostNodesHaveReported() {
    SlowNodeDetector successor = new SlowNodeDetector(Map.of(7L, 0.5), nowNanos);

    successor.updateDelays(Map.of(1L, 1000L), 3, 3, nowNanos);
    assertThat(successor.isSlow(7)).isTrue();
    successor.updateDelays(Map.of(1L, 1000L, 7L, 1000L), 3, 3, nowNanos);
    assertThat(successor.isSlow(7)).isFalse();
  }

  @Test
  void aLeaderIsSlowOnlyWhileItLastsAndHalfOfTheFollowersAreMuchFaster() {
    assertThat(checkLeader(30, 1, 20, 20, 20)).isFalse();
    assertThat(checkLeader(30, 1, 20, 20, 20)).isFalse();
    // The second follower was as slow a moment ago, which is noise on a busy machine.
    assertThat(checkLeader(30, 1, 2, 20, 20)).isFalse();
    assertThat(checkLeader(30, 1, 2, 20, 20)).isFalse();
    assertThat(checkLeader(30, 1, 2, 20, 20)).isTrue();
    assertThat(checkLeader(30, 1, 2, 20, 20)).isFalse();
  }

  @Test
  void aSlightlySlowLeaderOutlastsABurst() {
    for (int second = 1; second < 5; second++) {
      assertThat(checkLeader(5, 1, 1, 1, 1)).isFalse();
    }
    assertThat(checkLeader(5, 1, 1, 1, 1)).isTrue();
  }

  @Test
  void aNodeIsAvoidedWhileItIsMuchColderThanMost() {
    detector.updateWarmUps(Map.of(1L, 0.8, 2L, 0.9, 3L, 1.0));
    assertThat(detector.getSlowNodes()).isEmpty();

    detector.updateWarmUps(Map.of(1L, 0.0, 2L, 0.0, 3L, 0.125, 4L, 0.5, 5L, 1.0, 6L, 0.0));
    assertThat(detector.getSlowNodes()).isEqualTo(Map.of(4L, 0.5, 5L, 0.1));
  }

  private boolean checkLeader(long leaderMillis, double... followerMillis) {
    reportDelays(
        Duration.ofSeconds(1),
        Doubles.concat(new double[] {(double) leaderMillis}, followerMillis));
    return detector.checkLeaderSlowness(Duration.ofMillis(leaderMillis), FOLLOWER_IDS);
  }

  /** The ID of each node is its index in {@code delayMillis}. */
  private void reportDelays(Duration elapsed, double... delayMillis) {
    nowNanos += elapsed.toNanos();
    Map<Long, Long> nanosByNode = new HashMap<>();
    for (int index = 0; index < delayMillis.length; index++) {
      nanosByNode.put((long) index, (long) (delayMillis[index] * 1e6));
    }
    detector.updateDelays(nanosByNode, delayMillis.length, delayMillis.length, nowNanos);
  }
}
