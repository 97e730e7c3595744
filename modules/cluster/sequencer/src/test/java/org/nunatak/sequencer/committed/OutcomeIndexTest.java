package org.nunatak.sequencer.committed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.LogRecord;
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
  void isFullBeforeItDisplacesAKeyOfTheRetentionPeriod() {
    OutcomeIndex small = new OutcomeIndex(4);
    long position = 0;
    while (!small.isFull()) {
      position++;
      small.add(new TransactionId(0, position, true), position);
    }

    assertThat(position).isGreaterThan(4 * 30);
    assertThat(small.findPosition(new TransactionId(0, 1, true))).isEqualTo(1);
    small.expireThrough(4);
    assertThat(small.isFull()).isFalse();
  }

  @Test
  void repeatsAReleasedKeyUntilItsOutcomeExpires() {
    index.add(ORDERED_ID, 15);
    List<LogRecord.RetainKeys> records = index.createRetainingRecords(20, 0);
    index.addRetainedKeys(records.getFirst(), 30);
    index.releaseThrough(20);

    assertThat(index.findPosition(ORDERED_ID)).isZero();
    assertThat(index.mayHaveLostOutcome(ORDERED_ID, index.getExpiredPosition())).isTrue();
    assertThat(index.createRetainingRecords(29, 0)).isEmpty();
    assertThat(index.createRetainingRecords(40, 19))
        .singleElement()
        .satisfies(record -> assertThat(record.keyHashes()).containsExactly(ORDERED_ID.low()));
    assertThat(index.createRetainingRecords(40, 20)).isEmpty();
  }

  @Test
  void provesNothingAboutEntriesThatItNeverSaw() {
    index.forgetThrough(20);

    assertThat(index.mayHaveLostOutcome(UNORDERED_ID, 19)).isTrue();
    assertThat(index.mayHaveLostOutcome(UNORDERED_ID, 20)).isFalse();
  }
}
