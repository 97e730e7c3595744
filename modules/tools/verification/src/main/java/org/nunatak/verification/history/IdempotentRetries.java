package org.nunatak.verification.history;

import java.util.List;

/** All attempts with one idempotency key that report an outcome report the same one. */
final class IdempotentRetries implements Checker {
  @Override
  public List<String> findViolations(History history) {
    return history.writes().stream()
        .filter(write ->
            write.attempts().stream()
                    .filter(attempt -> attempt.isSuccessful() || attempt.isAborted())
                    .map(
                        attempt -> attempt.isAborted() ? Attempt.NO_TIMESTAMP : attempt.timestamp())
                    .distinct()
                    .count()
                > 1)
        .map(write -> write + " has several outcomes")
        .toList();
  }
}
