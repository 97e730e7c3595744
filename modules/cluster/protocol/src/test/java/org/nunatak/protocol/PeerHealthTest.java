package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final List<Long> nodeIds = List.of(1L, 2L, 3L, 4L);
  private long nowNanos = -123_456_789_000L;
  private final PeerHealth health = new PeerHealth(() -> nowNanos);
  private final PeerState peer = health.getPeer(1);

  @BeforeEach
  void connectPeers() {
    nodeIds.forEach(nodeId -> health.getPeer(nodeId).setConnected(true));
  }

  @Test
  void aPeerIsUnresponsiveFromAnUnansweredPingUntilAnyAnswer() {
    advanceMillis(10_000);
    assertThat(health.isUnresponsive(1)).isFalse();
    peer.recordRequest();
    peer.recordPing();
    advanceMillis(60);
    peer.recordPing();
    assertThat(health.isUnresponsive(1)).isFalse();
    advanceMillis(60);
    assertThat(health.isUnresponsive(1)).isTrue();
    peer.recordResponse();
    assertThat(health.getReadCost(1)).isZero();
  }

  @Test
  void aLateReplyCostsLessThanAFailureAndIsForgotten() {
    peer.recordLateReply();
    health.getPeer(2).recordRequest();
    health.getPeer(2).recordFailure(true);
    assertThat(health.getReadCost(1)).isPositive().isLessThan(health.getReadCost(2));
    advanceMillis(500);
    assertThat(health.getReadCost(1)).isZero();
  }

  @Test
  void aRestartedPeerIsSparedForAFallingShareOfTheTime() {
    peer.recordUptime(0);
    for (int expectedPercent : new int[] {100, 66, 33, 0}) {
      int sparedMillis = 0;
      for (int step = 0; step < 100; step++) {
        advanceMillis(1);
        sparedMillis += health.getReadCost(1) > health.getReadCost(2) ? 1 : 0;
      }
      assertThat(sparedMillis).isBetween(expectedPercent - 2, expectedPercent);
      advanceMillis(9_900);
    }
  }

  @Test
  void aSuspicionLapses() {
    health.setSuspectedNodes(List.of(1L), Duration.ofSeconds(3));
    assertThat(health.isUnresponsive(1)).isTrue();
    assertThat(health.isUnresponsive(2)).isFalse();
    advanceMillis(3001);
    assertThat(health.isUnresponsive(1)).isFalse();
  }

  @Test
  void readCostsRankBusyBeforeFailedBeforeSuspected() {
    peer.recordRequest();
    health.getPeer(2).recordRequest();
    health.getPeer(2).recordFailure(true);
    health.setSuspectedNodes(List.of(3L), Duration.ofSeconds(3));

    assertThat(List.of(4L, 1L, 2L, 3L)).map(health::getReadCost).isSorted().doesNotHaveDuplicates();
    advanceMillis(500);
    assertThat(health.getReadCost(2)).isZero();
  }

  @Test
  void thePenaltyOfSlowReadsFades() {
    for (int count = 0; count < 400; count++) {
      health.recordReadLatency(health.getPeer(2), 3 * NANOS_PER_MILLI);
    }
    for (int count = 0; count < 4; count++) {
      health.recordReadLatency(peer, 30 * NANOS_PER_MILLI);
    }
    assertThat(health.getReadCost(1)).isGreaterThan(4);
    advanceMillis(1500);
    assertThat(health.getReadCost(1)).isZero();
  }

  @Test
  void aNodeIsSlowWhileAllOfItsRecentPingsAre() {
    nodeIds.forEach(nodeId -> answerPings(nodeId, 9, 3, 3));
    answerPings(1, 8, 30, 30);
    assertThat(health.findSlowNodes(nodeIds)).isEmpty();
    answerPings(1, 1, 30, 30);
    assertThat(health.findSlowNodes(nodeIds)).containsExactly(1L);
    assertThat(health.isSlowerThanVoters(nodeIds)).isFalse();
    answerPings(1, 1, 3, 3);
    assertThat(health.findSlowNodes(nodeIds)).isEmpty();
  }

  @Test
  void onePauseIsNotSlowness() {
    nodeIds.forEach(nodeId -> answerPings(nodeId, 9, 3, 3));
    long pauseStartNanos = nowNanos;
    advanceMillis(1900);
    for (int count = 0; count < 9; count++) {
      peer.recordPingResponse(pauseStartNanos + count * 200L * NANOS_PER_MILLI, 0);
    }
    assertThat(health.findSlowNodes(nodeIds)).isEmpty();
  }

  @Test
  void thisNodeIsSlowOnlyIfTheOtherVotersReachEachOtherFaster() {
    nodeIds.forEach(nodeId -> answerPings(nodeId, 9, 30, 30));
    assertThat(health.isSlowerThanVoters(nodeIds)).isFalse();
    nodeIds.forEach(nodeId -> answerPings(nodeId, 1, 30, 3));
    assertThat(health.isSlowerThanVoters(nodeIds)).isTrue();
    assertThat(health.findSlowNodes(nodeIds)).isEmpty();
  }

  @Test
  void aCongestedLinkDoesNotMakeThisNodeSlow() {
    nodeIds.forEach(nodeId -> answerPings(nodeId, 9, 30, 3));
    health.setCongested(true);
    assertThat(health.isSlowerThanVoters(nodeIds)).isFalse();
    health.setCongested(false);
    assertThat(health.isSlowerThanVoters(nodeIds)).isTrue();
  }

  private void answerPings(long nodeId, int count, long roundTripMillis, long reportedMillis) {
    for (int index = 0; index < count; index++) {
      long sendNanos = nowNanos;
      advanceMillis(roundTripMillis);
      health.getPeer(nodeId).recordPingResponse(sendNanos, reportedMillis * NANOS_PER_MILLI);
    }
  }

  private void advanceMillis(long millis) {
    nowNanos += millis * NANOS_PER_MILLI;
  }
}
