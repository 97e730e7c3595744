package org.nunatak.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The record at {@code position} has the time {@code toMillis}, after one with the later time
 * {@code fromMillis}.
 *
 * @param closedMillis the closed time at that position
 * @param jump the corrected jump, or null if a release before 0.4.0 wrote the record
 */
public record ClockCorrection(
    long position,
    long fromMillis,
    long toMillis,
    long closedMillis,
    ClockState.@Nullable Jump jump) {
  /** Returns whether it is unknown which of the corrected records precede {@code epochMillis}. */
  public boolean invalidatesTime(long epochMillis) {
    if (epochMillis <= closedMillis || epochMillis >= fromMillis) {
      return false;
    }
    return jump == null
        || epochMillis >= jump.toMillis()
        || (epochMillis > jump.fromMillis() && epochMillis < toMillis);
  }

  /** Returns the time at which a record counts, given its recorded time. */
  public long correctTime(long recordPosition, long epochMillis) {
    return recordPosition < position && jump != null
        ? Math.min(epochMillis, toMillis)
        : epochMillis;
  }
}
