package org.nunatak.sequencer.committed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.sequencer.committed.OutcomeTable.ABSENT;
import static org.nunatak.sequencer.committed.OutcomeTable.UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TransactionId;

final class OutcomeTableTest {
  private static final int GENERATION_SIZE = 4;
  private static final TransactionId UNORDERED_ID = createId(-1);

  /** The record at position p has the index p - 1. */
  private final List<LogRecord> log = new ArrayList<>();

  private OutcomeTable table = new OutcomeTable(GENERATION_SIZE, Integer.MAX_VALUE);
  private int releasedPosition;

  @Test
  void provesAbsenceAfterTheLogIsReleased() {
    TransactionId id = appendOutcome();
    releaseThrough(1);

    assertThat(table.findOutcome(UNORDERED_ID, 0)).isEqualTo(ABSENT);
    assertThat(table.findOutcome(id, 0)).isEqualTo(UNKNOWN);
  }

  @Test
  void returnsAnExpiredOutcomeUntilItsRecordIsReleased() {
    TransactionId id = appendOutcome();
    assertThat(table.findOutcome(id, 1)).isEqualTo(1);

    releaseThrough(1);

    assertThat(table.findOutcome(id, 1)).isEqualTo(ABSENT);
  }

  @Test
  void isFullBeforeItDisplacesAnUnexpiredKey() {
    while (!table.isFull(0)) {
      appendOutcome();
    }

    assertThat(log).hasSizeGreaterThan(GENERATION_SIZE * 30);
    assertThat(table.findOutcome(createId(1), 0)).isEqualTo(1);
    assertThat(table.isFull(GENERATION_SIZE)).isFalse();
  }

  @Test
  void aSmallHeapAdmitsFewerKeysButKeepsThoseOfALargerLeader() {
    while (!table.isFull(0)) {
      appendOutcome();
    }
    OutcomeTable smallTable = new OutcomeTable(GENERATION_SIZE, 0);
    for (int index = 0; index < log.size(); index++) {
      assertThat(smallTable.isFull(0)).isEqualTo(index > 2 * GENERATION_SIZE);
      smallTable.applyRecord(log.get(index), index + 1L);
    }

    assertThat(smallTable.getExpiredPosition()).isZero();
    assertThat(smallTable.findOutcome(createId(1), 0)).isEqualTo(1);
  }

  @Test
  void releasesTheMemoryOfForgottenKeys() {
    for (int count = 0; count < 10 * GENERATION_SIZE; count++) {
      appendOutcome();
    }
    long fullBytes = table.estimateBytes();
    int expiredPosition = 8 * GENERATION_SIZE + 1;

    appendRecord(new LogRecord.ExpireKeys(expiredPosition));

    assertThat(table.estimateBytes()).isEqualTo(fullBytes / 5);
    assertThat(table.findOutcome(createId(1), 0)).isEqualTo(UNKNOWN);
    assertThat(table.findOutcome(createId(expiredPosition + 1), expiredPosition))
        .isEqualTo(expiredPosition + 1);
  }

  @Test
  void repeatsAReleasedKeyUntilTheLogForgetsIt() {
    TransactionId id = appendOutcome();
    releaseThrough(1);
    releaseThrough(2);
    replayLog();
    assertThat(table.findOutcome(id, 0)).isEqualTo(UNKNOWN);
    assertThat(table.findOutcome(UNORDERED_ID, 0)).isEqualTo(ABSENT);
    assertThat(table.createRetainingRecords(2)).isEmpty();
    assertThat(table.createRetainingRecords(3)).hasSize(1);

    appendRecord(new LogRecord.ExpireKeys(1));

    assertThat(table.createRetainingRecords(3)).isEmpty();
    assertThat(table.findOutcome(UNORDERED_ID, 0)).isEqualTo(UNKNOWN);
    assertThat(table.findOutcome(UNORDERED_ID, 1)).isEqualTo(ABSENT);
  }

  @Test
  void provesNothingAboutTheInternalIdsOfSkippedEntries() {
    TransactionId id = new TransactionId(1, 1, false);
    table.skipThrough(20);

    assertThat(table.findOutcome(id, 19)).isEqualTo(UNKNOWN);
    assertThat(table.findOutcome(id, 20)).isEqualTo(ABSENT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void neitherDeniesAnOutcomeNorRefusesACurrentNewKey(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<TransactionId> ids = new ArrayList<>(List.of(appendOutcome()));
    long expiredPosition = 0;
    for (int step = 0; step < 5000; step++) {
      switch (random.nextInt(seed % 2 == 0 ? 12 : 200)) {
        case 0 -> replayLog();
        case 1 ->
            appendRecord(
                new LogRecord.ExpireKeys(
                    random.nextLong(expiredPosition / 2, expiredPosition + 1)));
        case 2, 3 -> expiredPosition = random.nextLong(expiredPosition, log.size() + 1);
        case 4, 5 -> releaseThrough(random.nextInt(releasedPosition, log.size() + 1));
        default -> {
          if (!table.isFull(expiredPosition)) {
            ids.add(appendOutcome());
          }
        }
      }

      TransactionId id = ids.get(random.nextInt(Math.max(0, ids.size() - 300), ids.size()));
      assertThat(table.findOutcome(id, id.low() - 1)).as("step %d", step).isNotEqualTo(ABSENT);
      assertThat(table.findOutcome(UNORDERED_ID, expiredPosition))
          .as("step %d", step)
          .isEqualTo(ABSENT);
      assertThat(table.getExpiredPosition()).isLessThanOrEqualTo(expiredPosition);
    }
  }

  private static TransactionId createId(long position) {
    return new TransactionId(0, position, true);
  }

  private TransactionId appendOutcome() {
    TransactionId id = createId(log.size() + 1L);
    appendRecord(new LogRecord.Abort(id, "conflict"));
    return id;
  }

  private void appendRecord(LogRecord record) {
    log.add(record);
    table.applyRecord(record, log.size());
  }

  private void releaseThrough(int position) {
    table.createRetainingRecords(position).forEach(this::appendRecord);
    table.releaseThrough(position);
    releasedPosition = position;
  }

  private void replayLog() {
    table = new OutcomeTable(GENERATION_SIZE, Integer.MAX_VALUE);
    table.skipThrough(releasedPosition);
    for (int index = releasedPosition; index < log.size(); index++) {
      table.applyRecord(log.get(index), index + 1L);
    }
  }
}
