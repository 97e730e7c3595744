package org.nunatak.query.planner;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * Estimates the size of a set of strings from those with the lowest hashes. The estimate depends
 * only on the text of the set's members, and the text index finds those few first. Not thread-safe.
 */
public final class StringSample {
  /** Gives a standard error of about a quarter, of which a weight takes the logarithm. */
  static final int SIZE = 16;

  private record Member(int hash, long id) {}

  private final NavigableSet<Member> members =
      new TreeSet<>(Comparator.comparingInt(Member::hash).thenComparingLong(Member::id));

  /** Adds the string with {@code id} and the {@link TermBytes#computeShardedHash} {@code hash}. */
  public void addString(long id, int hash) {
    if (members.size() < SIZE || hash < members.last().hash) {
      members.add(new Member(hash, id));
      if (members.size() > SIZE) {
        members.removeLast();
      }
    }
  }

  double estimateCount() {
    if (members.size() < SIZE) {
      return members.size();
    }
    // No string is in shard 0.
    double hashCount = (TermIds.SHARD_COUNT - 1) * TermBytes.HASHES_PER_SHARD;
    return SIZE * hashCount / (members.last().hash + 1 - TermBytes.HASHES_PER_SHARD);
  }
}
