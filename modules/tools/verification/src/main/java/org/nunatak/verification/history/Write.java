package org.nunatak.verification.history;

import java.util.List;
import java.util.Optional;

/**
 * One update request or bulk load, and all attempts to send it. Several attempts share an
 * idempotency key.
 *
 * @param adds the markers of {@code slot} and any shared statements
 * @param baseSnapshot the snapshot parameter, or {@link Attempt#NO_TIMESTAMP}
 * @param fillerCount the number of further triples, which make it a bulk load
 * @param isRanked whether it also counts the ranks in its group, and adds that count as its own
 *     rank
 */
public record Write(
    int group,
    int slot,
    long adds,
    long retractions,
    long baseSnapshot,
    int fillerCount,
    boolean isRanked,
    List<Attempt> attempts) {
  /** Returns the first successful attempt, if it reported a timestamp. */
  Optional<Attempt> findAcknowledgement() {
    return attempts.stream()
        .filter(attempt -> attempt.isSuccessful() && attempt.timestamp() != Attempt.NO_TIMESTAMP)
        .findFirst();
  }

  /** Returns whether the write is known not to have been applied. */
  boolean isRejected() {
    return attempts.stream().noneMatch(Attempt::isSuccessful)
        && (attempts.stream().anyMatch(Attempt::isAborted)
            || attempts.stream().allMatch(Attempt::isRejected));
  }

  long getStartNanos() {
    return attempts.getFirst().startNanos();
  }

  long getChangedStatements() {
    return adds | retractions;
  }

  @Override
  public String toString() {
    return "write(group %d, adds %s, retracts %s, base %d, filler %d, %s)"
        .formatted(
            group,
            Statements.format(adds),
            Statements.format(retractions),
            baseSnapshot,
            fillerCount,
            attempts.stream()
                .skip(Math.max(0, attempts.size() - 4))
                .map(attempt ->
                    "node %d: %d at %d"
                        .formatted(attempt.node(), attempt.status(), attempt.timestamp()))
                .toList());
  }
}
