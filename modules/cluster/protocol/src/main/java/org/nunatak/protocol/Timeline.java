package org.nunatak.protocol;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.runtime.StoreException;

/**
 * Maps log positions to the timestamps that clients see. A restore, a recovery, a founding and a
 * start after a full stop may each abandon a history. Later positions then get a large random
 * offset, so that a timestamp of the abandoned history names none of them. See
 * journal/timelines.md.
 *
 * @param forks in ascending order of both position and offset
 */
public record Timeline(List<Fork> forks) {
  /** The number of log entries by which an abandoned history can grow and stay below a new one. */
  static final long MINIMUM_GAP = 1L << 40;

  /** Separates the histories that continue one backup, or copies of one survivor. */
  static final long RANDOM_GAP_LIMIT = 1L << 46;

  /** A start jumps by 1/256 of the gap of a restore, so that 60,000 starts fit below 2^53. */
  private static final int START_GAP_SHIFT = 8;

  /** Leaves 2^47 timestamps below 2^53, up to which JSON clients read integers exactly. */
  static final long PREDECESSOR_LIMIT = (1L << 53) - (1L << 47) - RANDOM_GAP_LIMIT - MINIMUM_GAP;

  /**
   * Adds {@code offset} to the positions after {@code basePosition}. The base position has both its
   * old and its new timestamp, so that T - 1 always names the snapshot before commit T.
   */
  public record Fork(long basePosition, long offset) {}

  public long toTimestamp(long position) {
    for (int index = forks.size() - 1; index >= 0; index--) {
      if (forks.get(index).basePosition() < Math.max(1, position)) {
        return position + forks.get(index).offset();
      }
    }
    return position;
  }

  /** Returns the offset of new positions, which each fork changes. */
  public long getLatestOffset() {
    return forks.isEmpty() ? 0 : forks.getLast().offset();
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
            "snapshot %d is of a history that a restore, a recovery or a start from other data directories has abandoned; this history continues at %d"
                .formatted(timestamp, fork.basePosition() + fork.offset()));
      }
    }
    return position;
  }

  /** Returns the timeline of a recovery that keeps the old history through {@code position}. */
  public Timeline forkAt(long position, long randomBits) {
    return appendFork(position, computeGap(randomBits));
  }

  /**
   * Returns the timeline of a start from directories that end at {@code position}, and may be older
   * copies.
   */
  public Timeline restartAt(long position, long randomBits) {
    return appendFork(position, computeGap(randomBits) >> START_GAP_SHIFT);
  }

  /** Returns the forks of recoveries and restores, whose gaps exceed that of any start. */
  public List<Fork> listRecoveryForks() {
    return IntStream.range(0, forks.size())
        .filter(index ->
            forks.get(index).offset() - (index == 0 ? 0 : forks.get(index - 1).offset())
                >= MINIMUM_GAP)
        .mapToObj(forks::get)
        .toList();
  }

  /** Returns whether this timeline has all forks of {@code other}, and at least one more. */
  public boolean extendsTimeline(Timeline other) {
    return forks.size() > other.forks.size()
        && forks.subList(0, other.forks.size()).equals(other.forks);
  }

  private Timeline appendFork(long position, long gap) {
    long timestamp = toTimestamp(position);
    if (timestamp > PREDECESSOR_LIMIT) {
      return new Timeline(List.of(new Fork(0, gap)));
    }
    Fork newFork = new Fork(position, timestamp - position + gap);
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

  /**
   * Returns {@code replacement}, which a record at {@code position} sets, followed by the forks
   * from that position on. Only a recovered replica that is still behind its fork has one.
   */
  public Timeline replaceBefore(long position, Timeline replacement) {
    return new Timeline(
        Stream.concat(
                replacement.forks.stream(),
                forks.stream().filter(fork -> fork.basePosition() >= position))
            .toList());
  }

  /** Returns whether all timestamps follow {@code timestamp} by at least {@link #MINIMUM_GAP}. */
  public boolean isAfter(long timestamp) {
    return toTimestamp(0) - MINIMUM_GAP >= timestamp;
  }

  private static long computeGap(long randomBits) {
    return MINIMUM_GAP + Math.floorMod(randomBits, RANDOM_GAP_LIMIT);
  }
}
