package org.nunatak.protocol;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.nunatak.protocol.LeaderMethods.SnapshotRange;

/**
 * Adds untimed ranges to a list of corrections, for cluster version 4, which has no component for
 * them. Release 0.4.0 copies that list from a page of the history, and from each archive record to
 * the next. A range is a correction with a negative position, which applies to no time or record.
 */
public final class EmbeddedSnapshotRanges {
  private EmbeddedSnapshotRanges() {}

  /** Returns the encoding of {@code ranges}, followed by {@code corrections}. */
  public static List<ClockCorrection> embedRanges(
      Collection<ClockCorrection> corrections, Collection<SnapshotRange> ranges) {
    return Stream.concat(
            ranges.stream().map(EmbeddedSnapshotRanges::encodeRange), corrections.stream())
        .toList();
  }

  /** Returns the corrections in a result of {@link #embedRanges}, or a union of those. */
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

  private static ClockCorrection encodeRange(SnapshotRange range) {
    return new ClockCorrection(
        ~range.firstPosition(),
        range.lastPosition(),
        /* toMillis= */ Long.MAX_VALUE,
        /* closedMillis= */ Long.MAX_VALUE,
        /* jump= */ null);
  }
}
