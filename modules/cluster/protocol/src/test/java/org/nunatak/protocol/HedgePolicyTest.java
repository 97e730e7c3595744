package org.nunatak.protocol;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.HedgePolicy.Action;

class HedgePolicyTest {
  private static final long NODE_ID = 1;

  private long nowNanos;
  private final PeerHealth health = new PeerHealth(() -> nowNanos);
  private final HedgePolicy shortReads = new HedgePolicy(health, false);
  private final HedgePolicy bulkReads = new HedgePolicy(health, true);

  @Test
  void hedgesALateShortReadUnlessAllReadsAreLateAndItsNodeAnswers() {
    assertThat(shortReads.chooseAction(NODE_ID, ofMillis(15), true)).isEqualTo(Action.HEDGE);
    for (int count = 0; count < 100; count++) {
      health.recordReadLatency(health.getPeer(NODE_ID), ofMillis(200).toNanos());
    }
    assertThat(shortReads.chooseAction(NODE_ID, ofMillis(100), true)).isEqualTo(Action.WAIT);
    assertThat(shortReads.chooseAction(NODE_ID, ofMillis(100), false)).isEqualTo(Action.HEDGE);
    assertThat(shortReads.chooseAction(NODE_ID, ofMillis(200), true)).isEqualTo(Action.HEDGE);
  }

  @Test
  void hedgesAtOnceOnlyWithALongTailAndWithinTheBudget() {
    recordLatencies(3, 4);
    assertThat(health.tryReserveImmediateHedges(1)).isFalse();

    recordLatencies(3, 20);
    assertThat(health.tryReserveImmediateHedges(HedgeBudget.BURST_CALL_COUNT)).isTrue();
    assertThat(health.tryReserveImmediateHedges(1)).isFalse();
    nowNanos += ofSeconds(5).toNanos() / HedgeBudget.CALLS_PER_SECOND;
    assertThat(health.tryReserveImmediateHedges(6)).isFalse();
    assertThat(health.tryReserveImmediateHedges(4)).isTrue();

    recordLatencies(3, 200);
    health.recordReadLatency(health.getPeer(NODE_ID), ofMillis(200).toNanos());
    assertThat(health.tryReserveImmediateHedges(1)).isFalse();
  }

  /** Records reads of which a tenth take {@code lateMillis}. */
  private void recordLatencies(int usualMillis, int lateMillis) {
    for (int count = 1; count <= 2000; count++) {
      int millis = count % 10 == 0 ? lateMillis : usualMillis;
      health.recordReadLatency(health.getPeer(NODE_ID), ofMillis(millis).toNanos());
    }
  }

  @Test
  void hedgesABulkReadOnceAProbeIsUnanswered() {
    assertThat(bulkReads.needsProbe(ofMillis(40), true)).isFalse();
    assertThat(bulkReads.needsProbe(ofMillis(40), false)).isTrue();
    health.getPeer(NODE_ID).recordPing();
    assertThat(bulkReads.chooseAction(NODE_ID, ofMillis(40), false)).isEqualTo(Action.WAIT);
    nowNanos += ofMillis(120).toNanos();
    assertThat(bulkReads.chooseAction(NODE_ID, ofMillis(160), false)).isEqualTo(Action.HEDGE);
  }

  @Test
  void abandonsABulkReadOnlyOnAFailedNode() {
    assertThat(shortReads.chooseAction(NODE_ID, ofSeconds(11), true)).isEqualTo(Action.ABANDON);
    assertThat(bulkReads.chooseAction(NODE_ID, ofSeconds(11), true)).isEqualTo(Action.HEDGE);
    health.setSuspectedNodes(List.of(NODE_ID), ofSeconds(3));
    assertThat(bulkReads.chooseAction(NODE_ID, ofSeconds(4), false)).isEqualTo(Action.ABANDON);
  }

  @Test
  void hedgesABulkReadThatWasSentBeforeItsNodeRestarted() {
    health.getPeer(NODE_ID).recordUptime(ofMillis(20).toNanos());
    nowNanos += ofMillis(10).toNanos();

    assertThat(bulkReads.chooseAction(NODE_ID, ofMillis(40), true)).isEqualTo(Action.HEDGE);
    assertThat(bulkReads.chooseAction(NODE_ID, ofMillis(25), true)).isEqualTo(Action.WAIT);
  }
}
