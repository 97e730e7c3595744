package org.nunatak.verification.history;

import java.util.ArrayList;
import java.util.List;

/**
 * A write that reads nothing aborts if, and only if, another commit changed a statement that it
 * retracts after its base.
 */
final class RetractionConflicts implements Checker {
  @Override
  public List<String> findViolations(History history) {
    List<String> violations = new ArrayList<>();
    KnownTimestamps known = new KnownTimestamps(history);
    for (List<Write> group : history.groupWrites().values()) {
      for (Write write : group) {
        List<Write> overlapping =
            group.stream()
                .filter(other ->
                    other.slot() != write.slot()
                        && (other.getChangedStatements() & write.retractions()) != 0)
                .toList();
        write
            .findAcknowledgement()
            .ifPresent(acknowledgement ->
                checkCommit(write, acknowledgement.timestamp(), overlapping, violations));
        write.attempts().stream()
            .filter(attempt -> attempt.isAborted() && !write.isRanked())
            .findFirst()
            .ifPresent(abort -> checkAbort(write, abort, overlapping, known, violations));
      }
    }
    return violations;
  }

  private static void checkCommit(
      Write write, long timestamp, List<Write> overlapping, List<String> violations) {
    // An implicit base is unknown, but precedes the commit.
    long base = write.baseSnapshot() == Attempt.NO_TIMESTAMP ? timestamp - 1 : write.baseSnapshot();
    for (Write other : overlapping) {
      if (other
          .findAcknowledgement()
          .filter(attempt -> attempt.timestamp() > base && attempt.timestamp() <= timestamp)
          .isPresent()) {
        violations.add(write + " committed although it collides with " + other);
      }
    }
  }

  private static void checkAbort(
      Write write,
      Attempt abort,
      List<Write> overlapping,
      KnownTimestamps known,
      List<String> violations) {
    long lowestBase =
        write.baseSnapshot() == Attempt.NO_TIMESTAMP
            ? known.getHighestBefore(write.getStartNanos())
            : write.baseSnapshot();
    boolean hasCause =
        overlapping.stream()
            .anyMatch(other ->
                !other.isRejected()
                    && other.getStartNanos() < abort.endNanos()
                    && other
                        .findAcknowledgement()
                        .map(attempt -> attempt.timestamp() > lowestBase)
                        .orElse(true));
    if (!hasCause) {
      violations.add(
          write
              + " aborted, but no commit after "
              + lowestBase
              + " collides with it; related: "
              + overlapping);
    }
  }
}
