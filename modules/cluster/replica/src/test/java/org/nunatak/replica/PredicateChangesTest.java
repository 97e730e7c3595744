package org.nunatak.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class PredicateChangesTest {
  private static final long[] FIRST_PREDICATE = {1};
  private static final long[] SECOND_PREDICATE = {2};

  private final AtomicLong nowNanos = new AtomicLong();
  private final PredicateChanges changes = new PredicateChanges(nowNanos::get);

  @Test
  void separatesPredicates() {
    changes.addChanges(10, 20, FIRST_PREDICATE);
    changes.addChanges(20, 30, SECOND_PREDICATE);
    changes.addChanges(30, 40, new long[0]);

    assertThat(changes.findLastChange(FIRST_PREDICATE)).isEqualTo(20);
    assertThat(changes.findLastChange(new long[] {1, 2})).isEqualTo(30);
    assertThat(changes.findLastChange(null)).isEqualTo(30);
    assertThat(changes.getPosition()).isEqualTo(40);
  }

  @Test
  void countsUnknownEntriesAsChangesOfAllPredicates() {
    assertThat(changes.findLastChange(FIRST_PREDICATE)).isEqualTo(Long.MAX_VALUE);
    changes.addChanges(10, 20, SECOND_PREDICATE);
    assertThat(changes.findLastChange(FIRST_PREDICATE)).isEqualTo(10);
    changes.addChanges(20, 30, null);
    assertThat(changes.findLastChange(FIRST_PREDICATE)).isEqualTo(30);
    changes.addChanges(40, 50, SECOND_PREDICATE);
    assertThat(changes.findLastChange(FIRST_PREDICATE)).isEqualTo(40);
  }

  @Test
  void deliveredPositionLagsByOneToTwoSpreads() {
    long spreadMillis = PredicateChanges.DELIVERY_SPREAD.toMillis();
    for (int position = 1; position <= 1000; position++) {
      nowNanos.addAndGet(Duration.ofMillis(1).toNanos());
      changes.addChanges(position - 1, position, FIRST_PREDICATE);
      if (position > 2 * spreadMillis) {
        assertThat(position - changes.getDeliveredPosition())
            .isBetween(spreadMillis, 2 * spreadMillis);
      }
    }

    nowNanos.addAndGet(PredicateChanges.DELIVERY_SPREAD.toNanos());
    assertThat(changes.getDeliveredPosition()).isEqualTo(1000);
  }
}
