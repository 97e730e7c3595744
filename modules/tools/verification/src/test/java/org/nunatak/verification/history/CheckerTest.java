package org.nunatak.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each checker accepts a right history and rejects a wrong one. */
class CheckerTest {
  private static final long NONE = Attempt.NO_TIMESTAMP;
  private static final long SHARED = Long.lowestOneBit(Statements.SHARED);
  private static final long FIRST = Statements.getMarkers(0);
  private static final long SECOND = Statements.getMarkers(1);

  private final History history = History.createEmpty();
  private long nanos;

  private Attempt createAttempt(int status, long timestamp) {
    return new Attempt(0, ++nanos, ++nanos, status, timestamp, "");
  }

  private void addWrite(int slot, long adds, long retractions, long base, Attempt... attempts) {
    history
        .writes()
        .add(
            new Write(
                0,
                slot,
                Statements.getMarkers(slot) | adds,
                retractions,
                base,
                0,
                false,
                List.of(attempts)));
  }

  private void addRankedWrite(int slot, Attempt attempt) {
    history
        .writes()
        .add(new Write(0, slot, Statements.getMarkers(slot), 0, NONE, 0, true, List.of(attempt)));
  }

  private long[] addRead(long snapshot, long statements) {
    return addRead(snapshot, statements, Map.of());
  }

  private long[] addRead(long snapshot, long statements, Map<Integer, Long> ranksBySlot) {
    long[] views = {
      statements, statements, statements, statements, Statements.computeJoin(statements)
    };
    history
        .reads()
        .add(new Read(0, NONE, createAttempt(200, snapshot), views, 0, ranksBySlot, null));
    return views;
  }

  private List<String> getFailedCheckers() {
    return Checker.createAll().stream()
        .filter(checker -> !checker.findViolations(history).isEmpty())
        .map(checker -> checker.getClass().getSimpleName())
        .toList();
  }

  @Test
  void acceptsRetriesConflictsAndUnknownOutcomes() {
    addWrite(
        0,
        SHARED,
        0,
        NONE,
        createAttempt(504, NONE),
        createAttempt(204, 10),
        createAttempt(204, 10));
    addWrite(2, 0, SHARED, 9, createAttempt(409, NONE));
    addWrite(3, 0, 0, NONE, createAttempt(503, NONE));
    addWrite(1, 0, 0, NONE, createAttempt(Attempt.NO_RESPONSE, NONE));
    addRead(10, FIRST | SHARED);
    addRead(12, FIRST | SECOND | SHARED);
    addWrite(4, 0, SHARED, 12, createAttempt(204, 13));
    addRead(13, FIRST | SECOND | Statements.getMarkers(4));
    assertThat(getFailedCheckers()).isEmpty();
  }

  @Test
  void rejectsALostCommit() {
    addWrite(0, 0, 0, NONE, createAttempt(204, 10));
    addRead(11, 0);
    assertThat(getFailedCheckers()).containsExactly("SnapshotContents");
  }

  @Test
  void rejectsAPartialCommitWithUnknownOutcome() {
    addWrite(0, 0, 0, NONE, createAttempt(504, NONE));
    addRead(11, Long.lowestOneBit(FIRST));
    assertThat(getFailedCheckers()).containsExactly("SnapshotContents");
  }

  @Test
  void rejectsACommitThatDisappears() {
    addWrite(0, 0, 0, NONE, createAttempt(504, NONE));
    addRead(11, FIRST);
    addRead(12, 0);
    assertThat(getFailedCheckers()).containsExactly("SnapshotContents");
  }

  @Test
  void rejectsIndexOrdersThatDisagree() {
    addWrite(0, 0, 0, NONE, createAttempt(204, 10));
    addRead(10, FIRST)[View.BY_OBJECT.ordinal()] = 0;
    assertThat(getFailedCheckers()).containsExactly("SnapshotContents");
  }

  @Test
  void rejectsATermThatDoesNotJoinWithItself() {
    addWrite(0, 0, 0, NONE, createAttempt(204, 10));
    addWrite(1, 0, 0, NONE, createAttempt(204, 11));
    addRead(11, FIRST | SECOND)[View.JOIN.ordinal()] = 0;
    assertThat(getFailedCheckers()).containsExactly("SnapshotContents");
  }

  @Test
  void rejectsARefusedWriteThatWasApplied() {
    addWrite(0, 0, 0, NONE, createAttempt(503, NONE));
    addRead(11, FIRST);
    assertThat(getFailedCheckers()).containsExactly("SnapshotContents");
  }

  @Test
  void rejectsAPartialLoad() {
    history
        .writes()
        .add(new Write(0, 0, FIRST, 0, NONE, 100, false, List.of(createAttempt(204, 10))));
    addRead(10, FIRST);
    assertThat(getFailedCheckers()).containsExactly("SnapshotContents");
  }

  @Test
  void rejectsAStaleSnapshot() {
    addWrite(0, 0, 0, NONE, createAttempt(204, 10));
    addRead(9, 0);
    assertThat(getFailedCheckers()).containsExactly("RealTimeOrder");
  }

  @Test
  void rejectsACommitBelowAnIssuedSnapshot() {
    addRead(10, 0);
    addWrite(0, 0, 0, NONE, createAttempt(204, 10));
    assertThat(getFailedCheckers()).contains("RealTimeOrder");
  }

  @Test
  void rejectsAMissedConflict() {
    addWrite(0, SHARED, 0, NONE, createAttempt(204, 10));
    addWrite(1, 0, SHARED, 9, createAttempt(204, 11));
    assertThat(getFailedCheckers()).containsExactly("RetractionConflicts");
  }

  @Test
  void rejectsWriteSkew() {
    addRankedWrite(1, createAttempt(204, 10));
    addRankedWrite(0, createAttempt(204, 11));
    addRead(11, FIRST | SECOND, Map.of(1, 0L, 0, 1L));
    assertThat(getFailedCheckers()).isEmpty();

    addRead(11, FIRST | SECOND, Map.of(1, 0L, 0, 0L));

    assertThat(getFailedCheckers()).containsExactly("SerializableUpdates");
  }

  @Test
  void rejectsAnAbortInsteadOfAnotherEvaluation() {
    addRankedWrite(0, createAttempt(204, 10));
    addRankedWrite(1, createAttempt(409, NONE));

    assertThat(getFailedCheckers()).containsExactly("SerializableUpdates");
  }

  @Test
  void rejectsAFalseAbort() {
    addWrite(0, SHARED, 0, NONE, createAttempt(204, 10));
    addWrite(1, 0, SHARED, NONE, createAttempt(409, NONE));
    assertThat(getFailedCheckers()).containsExactly("RetractionConflicts");
  }

  @Test
  void rejectsAConflictBetweenAdds() {
    addWrite(0, SHARED, 0, NONE, createAttempt(204, 10));
    addWrite(1, SHARED, 0, 9, createAttempt(409, NONE));
    assertThat(getFailedCheckers()).containsExactly("RetractionConflicts");
  }

  @Test
  void rejectsARetryThatCommitsAgain() {
    addWrite(0, 0, 0, NONE, createAttempt(204, 10), createAttempt(204, 11));
    assertThat(getFailedCheckers()).containsExactly("IdempotentRetries");
  }

  @Test
  void rejectsAnAcknowledgementByAMinority() {
    history.isolations().add(new Isolation(Set.of(0), 0, 100));
    addWrite(0, 0, 0, NONE, createAttempt(204, 10));
    assertThat(getFailedCheckers()).containsExactly("MinorityRefusesWrites");
  }

  @Test
  void rejectsAnInternalError() {
    history.failedReads().add(createAttempt(500, NONE));
    assertThat(getFailedCheckers()).containsExactly("DocumentedResponses");
  }
}
