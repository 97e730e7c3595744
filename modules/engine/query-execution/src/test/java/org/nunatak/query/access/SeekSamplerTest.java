package org.nunatak.query.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.storage.key.IndexOrder;

class SeekSamplerTest {
  private final List<IndexOrder> sampledOrders = new ArrayList<>();
  private final SeekSampler sampler = new SeekSampler((order, _) -> sampledOrders.add(order));

  @Test
  void countsTheLookupsOfOneStarOnce() {
    seekPrefix(IndexOrder.SPO, 1, 7);
    seekPrefix(IndexOrder.POS, 1, 7);
    seekPrefix(IndexOrder.POS, 1, 8);
    seekPrefix(IndexOrder.SPO, 2, 7);
    seekPrefix(IndexOrder.SPO, 1, 8);
    assertThat(sampledOrders)
        .containsExactly(IndexOrder.SPO, IndexOrder.POS, IndexOrder.POS, IndexOrder.SPO);
  }

  @Test
  void ignoresTheLaterSeeksOfALargeQuery() {
    for (long subject = 1; subject < 1000; subject++) {
      seekPrefix(IndexOrder.SPO, subject, 7);
    }
    assertThat(sampledOrders).hasSize(16);
  }

  private void seekPrefix(IndexOrder order, long firstId, long secondId) {
    sampler.samplePrefixes(order, new Prefixes(new long[][] {{firstId}, {secondId}}, 2, 1), 0);
  }
}
