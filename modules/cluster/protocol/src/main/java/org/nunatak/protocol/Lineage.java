package org.nunatak.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leaderships that have written a log, oldest first. Each wrote one linear part of it, so this
 * tells whether a node has applied a prefix of the log even after those entries are released.
 */
public record Lineage(List<Mark> marks) {
  public static final Lineage EMPTY = new Lineage(List.of());

  /** The leadership ID of a node that has applied only entries from before the first mark. */
  public static final long NO_LEADERSHIP = 0;

  /**
   * The leadership ID of a point that needs no check against the lineage: a forced recovery has
   * chosen it as the start of the cluster, or the same server has just delivered it.
   */
  public static final long UNKNOWN_LEADERSHIP = -1;

  /** The lineage of a node with {@link #UNKNOWN_LEADERSHIP}. */
  public static final Lineage UNKNOWN =
      EMPTY.appendMark(new Mark(UNKNOWN_LEADERSHIP, 0, new long[0]));

  /**
   * The start of a leadership.
   *
   * @param leadershipId random and positive, because rolled-back voters can repeat a Raft term
   * @param firstPosition the position after the last record of the earlier leaderships
   * @param hashes the log hash at each position from there to before the leadership's first record
   */
  public record Mark(long leadershipId, long firstPosition, long[] hashes) {}

  /** The end of what a node has applied, and the leadership of its last lineage record. */
  public record Point(long leadershipId, long position, long hash) {}

  /** Whether a point is in the log. */
  public enum Verdict {
    CONFIRMED,
    CONTRADICTED,
    UNKNOWN
  }

  /** Compares {@code point}, which must not be in a later leadership, with these leaderships. */
  public Verdict checkPoint(Point point) {
    for (Mark mark : marks.reversed()) {
      long offset = point.position() - mark.firstPosition();
      if (offset >= mark.hashes().length) {
        return point.leadershipId() == UNKNOWN_LEADERSHIP
            ? Verdict.UNKNOWN
            : toVerdict(point.leadershipId() == mark.leadershipId());
      } else if (offset >= 0) {
        return toVerdict(point.hash() == mark.hashes()[(int) offset]);
      }
    }
    return Verdict.UNKNOWN;
  }

  /** Returns the position at which the successor of a leadership begins, or 0 if none is known. */
  public long findEnd(long leadershipId) {
    for (int index = marks.size() - 1; index >= 0; index--) {
      if (marks.get(index).leadershipId() == leadershipId) {
        return index + 1 < marks.size() ? marks.get(index + 1).firstPosition() : 0;
      }
    }
    return 0;
  }

  /**
   * Returns whether {@code point} precedes the first mark and needs a check. Only the log hash can
   * then confirm it.
   */
  public boolean startsAfter(Point point) {
    return point.position() > 0
        && point.leadershipId() != UNKNOWN_LEADERSHIP
        && checkPoint(point) == Verdict.UNKNOWN;
  }

  /** Returns the last leadership that begins at or before {@code position}, or null. */
  public @Nullable Mark findMark(long position) {
    return marks.reversed().stream()
        .filter(mark -> mark.firstPosition() <= position)
        .findFirst()
        .orElse(null);
  }

  /** Returns the lineage of the log that ends with the record at {@code position}. */
  public Lineage selectThrough(long position) {
    return new Lineage(marks.stream().takeWhile(mark -> mark.firstPosition() <= position).toList());
  }

  public boolean containsLeadership(long leadershipId) {
    return leadershipId == getLastLeadershipId() || findEnd(leadershipId) > 0;
  }

  public long getLastLeadershipId() {
    return marks.isEmpty() ? NO_LEADERSHIP : marks.getLast().leadershipId();
  }

  public Lineage appendMark(Mark mark) {
    return new Lineage(Stream.concat(marks.stream(), Stream.of(mark)).toList());
  }

  /** Returns the lineage of at most the last {@code count} leaderships. */
  public Lineage selectLast(int count) {
    return new Lineage(List.copyOf(marks.subList(Math.max(0, marks.size() - count), marks.size())));
  }

  private static Verdict toVerdict(boolean isConfirmed) {
    return isConfirmed ? Verdict.CONFIRMED : Verdict.CONTRADICTED;
  }
}
