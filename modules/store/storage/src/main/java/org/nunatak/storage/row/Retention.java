package org.nunatak.storage.row;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * A set of snapshots that stay exact: all from {@code watermark} on, and the named ones before it.
 *
 * @param namedSnapshots ascending and distinct; the constructor omits those after {@code watermark}
 */
public record Retention(long watermark, List<Long> namedSnapshots) {
  public static final Retention ALL = startAt(0);

  /** The result of a search that finds no named snapshot. */
  public static final long NO_SNAPSHOT = -1;

  public Retention {
    namedSnapshots =
        namedSnapshots.stream().filter(named -> named <= watermark).distinct().sorted().toList();
  }

  /** Returns the snapshots from {@code watermark} on. */
  public static Retention startAt(long watermark) {
    return new Retention(watermark, List.of());
  }

  public boolean containsSnapshot(long snapshot) {
    return snapshot >= watermark || findNextNamed(snapshot) == snapshot;
  }

  /** Returns the snapshots that are in both sets. */
  public Retention intersect(Retention other) {
    return new Retention(
        Math.max(watermark, other.watermark),
        Stream.concat(namedSnapshots.stream(), other.namedSnapshots.stream())
            .filter(named -> containsSnapshot(named) && other.containsSnapshot(named))
            .toList());
  }

  /** Returns this set plus all snapshots from {@code timestamp} on. */
  public Retention limitWatermark(long timestamp) {
    return timestamp >= watermark ? this : new Retention(timestamp, namedSnapshots);
  }

  /** Returns the first named snapshot at or after {@code timestamp}, or {@link #NO_SNAPSHOT}. */
  public long findNextNamed(long timestamp) {
    int index = countNamedBefore(timestamp);
    return index < namedSnapshots.size() ? namedSnapshots.get(index) : NO_SNAPSHOT;
  }

  /** Returns the last named snapshot before {@code timestamp}, or {@link #NO_SNAPSHOT}. */
  public long findPreviousNamed(long timestamp) {
    int index = countNamedBefore(timestamp);
    return index > 0 ? namedSnapshots.get(index - 1) : NO_SNAPSHOT;
  }

  /** Returns whether the set has a snapshot in [{@code startTimestamp}, {@code endTimestamp}). */
  public boolean overlapsInterval(long startTimestamp, long endTimestamp) {
    return endTimestamp > watermark || findPreviousNamed(endTimestamp) >= startTimestamp;
  }

  /**
   * Returns the timestamp to which compaction raises an add at {@code timestamp}, so that the
   * version column has few distinct values. It stays below the next named snapshot, at which a
   * repair may have to retract the add: an add would win that tie.
   */
  public long raiseTimestamp(long timestamp) {
    long named = findNextNamed(timestamp);
    return Math.max(timestamp, named == NO_SNAPSHOT ? watermark : named - 1);
  }

  private int countNamedBefore(long timestamp) {
    if (namedSnapshots.isEmpty()) {
      return 0;
    }
    int index = Collections.binarySearch(namedSnapshots, timestamp);
    return index < 0 ? -index - 1 : index;
  }
}
