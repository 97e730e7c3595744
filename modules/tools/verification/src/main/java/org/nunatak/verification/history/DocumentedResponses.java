package org.nunatak.verification.history;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.List;

/** Valid requests fail only with a documented status, and each success names its timestamp. */
final class DocumentedResponses implements Checker {
  private static final ImmutableSet<Integer> TRANSIENT_STATUSES =
      ImmutableSet.of(Attempt.NO_RESPONSE, 503, 504);

  @Override
  public List<String> findViolations(History history) {
    List<String> violations = new ArrayList<>();
    for (Write write : history.writes()) {
      for (Attempt attempt : write.attempts()) {
        if (attempt.isSuccessful()
            ? attempt.timestamp() == Attempt.NO_TIMESTAMP
            : !attempt.isAborted() && !TRANSIENT_STATUSES.contains(attempt.status())) {
          violations.add(write + " got " + attempt);
        }
      }
    }
    for (Attempt attempt : history.failedReads()) {
      if (!TRANSIENT_STATUSES.contains(attempt.status())) {
        violations.add("a read got " + attempt);
      }
    }
    for (Read read : history.reads()) {
      if (read.getSnapshot() == Attempt.NO_TIMESTAMP
          || (read.requestedSnapshot() != Attempt.NO_TIMESTAMP
              && read.requestedSnapshot() != read.getSnapshot())) {
        violations.add(read + " reports the wrong snapshot");
      }
    }
    return violations;
  }
}
