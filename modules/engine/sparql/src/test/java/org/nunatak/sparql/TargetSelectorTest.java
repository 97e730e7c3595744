package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.PeerHealth;

final class TargetSelectorTest {
  private static final List<Long> NODE_IDS = List.of(1L, 2L, 3L, 4L);
  private static final long MILLISECOND = 1_000_000;

  private final Random random = new Random(1);
  private long nowNanos;
  private final TargetSelector selector =
      new TargetSelector(new PeerHealth(() -> nowNanos), () -> nowNanos);

  @Test
  void slowNodeIsAvoidedUntilItRecovers() {
    assertThat(runQueries(3).count(1L)).isLessThan(50);
    nowNanos += 2000 * MILLISECOND;
    Multiset<Long> counts = runQueries(1);
    assertThat(NODE_IDS).allMatch(nodeId -> counts.count(nodeId) > 200);
  }

  @Test
  void hedgesAreLimitedToOneQueryInEight() {
    int hedgeCount = 0;
    for (int count = 0; count < 10_000; count++) {
      selector.recordAnswer(1, MILLISECOND, 0);
      hedgeCount += selector.tryAcquireHedge() ? 1 : 0;
    }
    assertThat(hedgeCount).isBetween(1250, 1282);
  }

  @Test
  void refusalExpires() {
    selector.recordRefusal(1);
    assertThat(selector.hasRefusedRecently(1)).isTrue();
    nowNanos += 500 * MILLISECOND;
    assertThat(selector.hasRefusedRecently(1)).isFalse();
  }

  /** Sends 1,000 queries in 5 s. */
  private Multiset<Long> runQueries(int firstNodeSlowdown) {
    Multiset<Long> counts = HashMultiset.create();
    for (int count = 0; count < 1000; count++) {
      nowNanos += 5 * MILLISECOND;
      long nodeId =
          selector.chooseNode(NODE_IDS, random.nextInt(NODE_IDS.size()), _ -> true).orElseThrow();
      counts.add(nodeId);
      selector.recordAnswer(
          nodeId,
          random.nextLong(2 * MILLISECOND, 4 * MILLISECOND) * (nodeId == 1 ? firstNodeSlowdown : 1),
          0);
    }
    return counts;
  }
}
