package org.nunatak.verification.history;

import java.util.ArrayList;
import java.util.List;

/**
 * A node that is cut off from the majority acknowledges no write that was first sent after the cut.
 */
final class MinorityRefusesWrites implements Checker {
  @Override
  public List<String> findViolations(History history) {
    List<String> violations = new ArrayList<>();
    for (Write write : history.writes()) {
      write
          .findAcknowledgement()
          .ifPresent(attempt -> {
            for (Isolation isolation : history.isolations()) {
              if (isolation.nodes().contains(attempt.node())
                  && write.getStartNanos() > isolation.startNanos()
                  && attempt.endNanos() < isolation.endNanos()) {
                violations.add(
                    write + " was acknowledged while nodes " + isolation.nodes() + " were cut off");
              }
            }
          });
    }
    return violations;
  }
}
