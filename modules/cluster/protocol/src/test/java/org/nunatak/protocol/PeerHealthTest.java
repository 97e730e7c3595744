package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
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
  void aSlowNodeCostsMoreThanABusyOneAndLessThanAFailedOne() {
    health.setSlowNodes(Map.of(2L, 0.7, 3L, 0.1));
    peer.recordRequest();
    health.getPeer(4).recordRequest();
    health.getPeer(4).recordFailure(true);

    assertThat(nodeIds).map(health::getReadCost).isSorted().doesNotHaveDuplicates();
  }

  private void advanceMillis(long millis) {
    nowNanos += millis * NANOS_PER_MILLI;
  }
}
