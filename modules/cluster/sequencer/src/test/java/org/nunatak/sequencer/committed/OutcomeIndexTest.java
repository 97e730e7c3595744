package org.nunatak.sequencer.committed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nunatak.protocol.TransactionId;

final class OutcomeIndexTest {
  private static final TransactionId ORDERED_ID = new TransactionId(1, 1, true);
  private static final TransactionId UNORDERED_ID = new TransactionId(2, 2, true);

  private final OutcomeIndex index = new OutcomeIndex();

  @Test
  void provesAbsenceAfterTheLogIsReleased() {
    index.add(ORDERED_ID, 15);
    index.releaseThrough(20);

    assertThat(index.mayHaveLostOutcome(UNORDERED_ID, 10)).isFalse();
    assertThat(index.mayHaveLostOutcome(ORDERED_ID, 10)).isTrue();
  }

  @Test
  void expiresAKeyWithItsRecord() {
    index.add(ORDERED_ID, 15);
    assertThat(index.findPosition(ORDERED_ID)).isEqualTo(15);

    index.releaseThrough(20);

    assertThat(index.findPosition(ORDERED_ID)).isZero();
    assertThat(index.mayHaveLostOutcome(ORDERED_ID, 25)).isFalse();
  }

  @Test
  void provesNothingAboutEntriesThatItNeverSaw() {
    index.forgetThrough(20);

    assertThat(index.mayHaveLostOutcome(UNORDERED_ID, 19)).isTrue();
    assertThat(index.mayHaveLostOutcome(UNORDERED_ID, 20)).isFalse();
  }
}
