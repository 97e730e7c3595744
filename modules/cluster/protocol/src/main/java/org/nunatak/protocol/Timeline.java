package org.nunatak.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.nunatak.runtime.StoreException;

/**
 * Maps log positions to the timestamps that clients see. The two are equal until a restore or a
 * recovery abandons a history. Later positions then get a large random offset, so that a timestamp
 * of the abandoned history names none of them. See journal/timelines.md.
 *
 * @param forks in ascending order of both position and offset
 */
public record Timeline(List<Fork> forks) {
  /** The number of log entries by which an abandoned history can grow and stay below a new one. */
  static final long MINIMUM_GAP = 1L << 40;

  /** Separates the histories that continue one backup, or copies of one survivor. */
  static final long RANDOM_GAP_LIMIT = 1L << 46;

  /** Leaves 2^47 timestamps below 2^53, up to which JSON clients read integers exactly. */
  static final long PREDECESSOR_LIMIT = (1L << 53) - (1L << 47) - RANDOM_GAP_LIMIT - MINIMUM_GAP;

  /**
   * Adds {@code offset} to the positions after {@code basePosition}. The base position has both its
   * old and its new timestamp, so that T - 1 always names the snapshot before commit T.
   */
  public record Fork(long basePosition, long offset) {}

  public long toTimestamp(long position) {
    long offset = 0;
    for (Fork fork : forks) {
      if (fork.basePosition() < Math.max(1, position)) {
        offset = fork.offset();
      }
    }
    return position + offset;
  }

  /**
   * Returns the position of {@code timestamp}. Timestamp 0 names the empty store in every history.
   *
   * @throws StoreException {@code SNAPSHOT_COLLECTED} if {@code timestamp} is of another history
   */
  public long toPosition(long timestamp) {
    long position = timestamp;
    for (Fork fork : forks) {
      if (position <= fork.basePosition()) {
        break;
      }
      position = timestamp - fork.offset();
      if (position < fork.basePosition()) {
        throw new StoreException(
            StoreException.Code.SNAPSHOT_COLLECTED,
            "snapshot %d is of a history that a restore or a recovery has abandoned; this history continues at %d"
                .formatted(timestamp, fork.basePosition() + fork.offset()));
      }
    }
    return position;
  }

  /** Returns the timeline of a recovery that keeps the old history through {@code position}. */
  public Timeline forkAt(long position, long randomBits) {
    long timestamp = toTimestamp(position);
    if (timestamp > PREDECESSOR_LIMIT) {
      return startAfter(0, randomBits);
    }
    Fork newFork = new Fork(position, timestamp - position + computeGap(randomBits));
    return new Timeline(
        Stream.concat(
                forks.stream().filter(fork -> fork.basePosition() < position), Stream.of(newFork))
            .toList());
  }

  /**
   * Returns a timeline whose timestamps all follow {@code timestamp} by a gap. Above {@link
   * #PREDECESSOR_LIMIT} they wrap around.
   */
  public static Timeline startAfter(long timestamp, long randomBits) {
    long predecessor = timestamp > PREDECESSOR_LIMIT ? 0 : timestamp;
    return new Timeline(List.of(new Fork(0, predecessor + computeGap(randomBits))));
  }

  /** Returns whether all timestamps follow {@code timestamp} by at least {@link #MINIMUM_GAP}. */
  public boolean isAfter(long timestamp) {
    return toTimestamp(0) - MINIMUM_GAP >= timestamp;
  }

  private static long computeGap(long randomBits) {
    return MINIMUM_GAP + Math.floorMod(randomBits, RANDOM_GAP_LIMIT);
  }
}
