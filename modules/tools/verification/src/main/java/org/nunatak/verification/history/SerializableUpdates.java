package org.nunatak.verification.history;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Each ranked write counts exactly the ranked writes that committed before it, so write skew shows
 * as a repeated rank. After a conflict, the node evaluates the write again instead of aborting it.
 */
final class SerializableUpdates implements Checker {
  /** A node aborts an update only near its timeout, which is longer than this. */
  private static final Duration MIN_ABORT_DELAY = Duration.ofSeconds(1);

  @Override
  public List<String> findViolations(History history) {
    List<String> violations = new ArrayList<>();
    Map<Integer, List<Write>> writesByGroup = history.groupWrites();
    for (Read read : history.reads()) {
      List<Write> visible =
          writesByGroup.getOrDefault(read.group(), List.of()).stream()
              .filter(write ->
                  write.isRanked()
                      && (read.getStatements(View.BY_SUBJECT) & Statements.getMarkers(write.slot()))
                          != 0)
              .sorted(
                  Comparator.comparingLong(
                      write -> read.ranksBySlot().getOrDefault(write.slot(), -1L)))
              .toList();
      if (!hasSerialRanks(read, visible)) {
        violations.add(
            "%s has the ranks %s by slot for %s".formatted(read, read.ranksBySlot(), visible));
      }
    }
    history.writes().stream()
        .filter(write -> write.isRanked() && isAbortedEarly(write))
        .forEach(write -> violations.add(write + " aborted long before its timeout"));
    return violations;
  }

  private static boolean hasSerialRanks(Read read, List<Write> writesByRank) {
    Map<Integer, Long> expectedRanks = new HashMap<>();
    writesByRank.forEach(write -> expectedRanks.put(write.slot(), (long) expectedRanks.size()));
    List<Attempt> acknowledgements =
        writesByRank.stream().flatMap(write -> write.findAcknowledgement().stream()).toList();
    return read.ranksBySlot().equals(expectedRanks)
        && Comparators.isInOrder(acknowledgements, Comparator.comparingLong(Attempt::timestamp));
  }

  private static boolean isAbortedEarly(Write write) {
    return write.attempts().stream()
        .anyMatch(attempt ->
            attempt.isAborted()
                && attempt.endNanos() - write.getStartNanos() < MIN_ABORT_DELAY.toNanos());
  }
}
