package org.nunatak.verification.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Each read equals the replay of the commits up to its snapshot, in every index order and through a
 * join. This covers lost, partial and repeated commits, applied aborts, and terms with two IDs.
 */
final class SnapshotContents implements Checker {
  /** A write that took effect. If {@code isInferred}, its true timestamp may be lower. */
  private record Commit(Write write, long timestamp, boolean isInferred) {}

  @Override
  public List<String> findViolations(History history) {
    List<String> violations = new ArrayList<>();
    Map<Integer, List<Write>> writesByGroup = history.groupWrites();
    history.reads().stream()
        .collect(Collectors.groupingBy(Read::group, TreeMap::new, Collectors.toList()))
        .forEach((group, reads) -> {
          List<Write> writes = writesByGroup.getOrDefault(group, List.of());
          List<Commit> commits = orderCommits(writes, reads);
          reads.forEach(read -> checkRead(read, commits, writes, violations));
        });
    return violations;
  }

  /** A write with an unknown outcome committed by the first snapshot that shows any part of it. */
  private static List<Commit> orderCommits(List<Write> writes, List<Read> reads) {
    List<Commit> commits = new ArrayList<>();
    for (Write write : writes) {
      Optional<Attempt> acknowledgement = write.findAcknowledgement();
      if (acknowledgement.isPresent()) {
        commits.add(new Commit(write, acknowledgement.get().timestamp(), false));
      } else if (!write.isRejected()) {
        reads.stream()
            .filter(read ->
                (read.getStatements(View.BY_SUBJECT) & Statements.getMarkers(write.slot())) != 0)
            .mapToLong(Read::getSnapshot)
            .min()
            .ifPresent(timestamp -> commits.add(new Commit(write, timestamp, true)));
      }
    }
    commits.sort(Comparator.comparingLong(Commit::timestamp));
    return commits;
  }

  private static void checkRead(
      Read read, List<Commit> commits, List<Write> writes, List<String> violations) {
    long statements = 0;
    long undetermined = 0;
    long fillerCount = 0;
    for (Commit commit : commits) {
      if (commit.timestamp() <= read.getSnapshot()) {
        statements = (statements & ~commit.write().retractions()) | commit.write().adds();
        fillerCount += commit.write().fillerCount();
        undetermined |=
            commit.isInferred() ? commit.write().getChangedStatements() & Statements.SHARED : 0;
      }
    }
    if (read.anomaly() != null) {
      violations.add(read + ": " + read.anomaly());
    }
    if (read.fillerCount() != fillerCount) {
      violations.add(
          read + " counts " + read.fillerCount() + " loaded triples, expected " + fillerCount);
    }
    statements =
        (statements & ~undetermined) | (read.getStatements(View.BY_SUBJECT) & undetermined);
    for (View view : View.values()) {
      long expected = view == View.JOIN ? Statements.computeJoin(statements) : statements;
      long actual = read.getStatements(view);
      if (actual != expected) {
        violations.add(
            "%s %s lacks %s and has unexpected %s; related: %s"
                .formatted(
                    read,
                    view,
                    Statements.format(expected & ~actual),
                    Statements.format(actual & ~expected),
                    writes.stream()
                        .filter(write -> (write.getChangedStatements() & (actual ^ expected)) != 0)
                        .toList()));
        return;
      }
    }
  }
}
