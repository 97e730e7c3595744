package org.nunatak.protocol;

import java.util.List;
import org.nunatak.protocol.LeaderMethods.SnapshotRange;

/**
 * Reads the untimed ranges among the corrections of an archive record of cluster version 4, which
 * has no component for them. A range is a correction with a negative position, which applies to no
 * time or record.
 */
public final class EmbeddedSnapshotRanges {
  private EmbeddedSnapshotRanges() {}

  /** Returns the {@code values} that are not ranges. */
  public static List<ClockCorrection> extractCorrections(List<ClockCorrection> values) {
    return values.stream().filter(value -> value.position() >= 0).toList();
  }

  /** Like {@link #extractCorrections}, for the ranges. */
  public static List<SnapshotRange> extractRanges(List<ClockCorrection> values) {
    return values.stream()
        .filter(value -> value.position() < 0)
        .map(value -> new SnapshotRange(~value.position(), value.fromMillis()))
        .toList();
  }
}
