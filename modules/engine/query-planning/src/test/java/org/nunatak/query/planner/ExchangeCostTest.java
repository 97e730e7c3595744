package org.nunatak.query.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nunatak.query.table.SlotSet;

/** The sizes are those of a star of activities that is joined with its assays. */
class ExchangeCostTest {
  private static final int ACTIVITY = 2;
  private static final int ASSAY = 3;
  private static final long HEAP_BYTE_LIMIT = 620L << 20;

  private final PartialPlan star =
      PartialPlan.createUnit(4, () -> {})
          .withRowCount(824e6)
          .addExchange(new ExchangeCost(0, ACTIVITY));

  @Test
  void onlyATableThatFitsTheHeapLeavesTheRowsInPlace() {
    assertThat(joinAssays(5e6).partitionSlot()).isEqualTo(ACTIVITY);
    assertThat(joinAssays(64e6).partitionSlot()).isEqualTo(ASSAY);
  }

  @Test
  void aProductIsBroadcastWhateverItsSize() {
    ExchangeCost cost =
        ExchangeCost.estimateCost(star, SlotSet.EMPTY, 64e6, ASSAY, HEAP_BYTE_LIMIT);

    assertThat(cost.cost()).isFinite();
    assertThat(cost.partitionSlot()).isEqualTo(ACTIVITY);
  }

  @Test
  void onlyALargeLookupByObjectCostsMoreThanExchangingItsRows() {
    assertThat(ExchangeCost.estimateObjectLookup(5e6, HEAP_BYTE_LIMIT)).isZero();
    assertThat(ExchangeCost.estimateObjectLookup(824e6, HEAP_BYTE_LIMIT))
        .isGreaterThan(joinAssays(64e6).cost());
  }

  private ExchangeCost joinAssays(double rowCount) {
    return ExchangeCost.estimateCost(star, SlotSet.of(ASSAY), rowCount, ASSAY, HEAP_BYTE_LIMIT);
  }
}
