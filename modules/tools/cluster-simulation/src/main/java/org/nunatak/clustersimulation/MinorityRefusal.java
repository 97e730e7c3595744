package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.List;

/**
 * Promise 5: a node that is cut off with fewer than half of all nodes acknowledges no new change.
 */
final class MinorityRefusal {
  /**
   * A leader with a majority of the log voters needs this long to notice the other nodes' silence.
   */
  private static final Duration DETECTION_TIME = Duration.ofSeconds(2);

  private final RunContext context;
  private List<Member> minority = List.of();
  private long refusalNanos;

  MinorityRefusal(RunContext context) {
    this.context = context;
  }

  /** Sets the members that are cut off from now on, and do not pause; none ends the partition. */
  void setMinority(List<Member> members) {
    minority = members;
    refusalNanos = context.getNanoTime() + DETECTION_TIME.toNanos();
  }

  void checkAcknowledged(Session session, long startNanos, Change change) {
    context
        .recorder()
        .check(
            this,
            startNanos < refusalNanos || !minority.contains(session.getMember()),
            "%s acknowledged %s while cut off with %s",
            session,
            change,
            minority);
  }
}
