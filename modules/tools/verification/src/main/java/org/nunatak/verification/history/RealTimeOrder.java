package org.nunatak.verification.history;

import java.util.ArrayList;
import java.util.List;

/**
 * No read is older than a commit or a snapshot that any client had received before the read began,
 * and every commit is newer. Clients send no token, so this must hold across clients and nodes.
 */
final class RealTimeOrder implements Checker {
  @Override
  public List<String> findViolations(History history) {
    List<String> violations = new ArrayList<>();
    KnownTimestamps known = new KnownTimestamps(history);
    for (Read read : history.reads()) {
      long minimum = known.getHighestBefore(read.attempt().startNanos());
      if (read.requestedSnapshot() == Attempt.NO_TIMESTAMP && read.getSnapshot() < minimum) {
        violations.add(
            read + " is older than timestamp " + minimum + ", which was known before it began");
      }
    }
    for (Write write : history.writes()) {
      long minimum = known.getHighestBefore(write.getStartNanos());
      if (write
          .findAcknowledgement()
          .filter(attempt -> attempt.timestamp() <= minimum)
          .isPresent()) {
        violations.add(
            write
                + " is not newer than timestamp "
                + minimum
                + ", which was known before it began");
      }
    }
    return violations;
  }
}
