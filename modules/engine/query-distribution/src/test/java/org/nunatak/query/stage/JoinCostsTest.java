package org.nunatak.query.stage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JoinCostsTest {
  /** The sizes are those of the last join of {@code large-triangles} with 12 billion triples. */
  @Test
  void aClosingLookupCostsLessThanAHashTableWithoutItsScan() {
    JoinCosts.Sizes sizes = new JoinCosts.Sizes(850e6, 875e6, 42e6);
    double hashJoinNanos = JoinCosts.estimateHashJoin(sizes).dividedNanos();

    assertThat(JoinCosts.estimateOwnerLookup(sizes, 2).dividedNanos()).isLessThan(hashJoinNanos);
    assertThat(JoinCosts.estimateOwnerLookup(sizes, 1).dividedNanos()).isGreaterThan(hashJoinNanos);
  }
}
