package org.nunatak.readcopy;

import java.time.Duration;

/** The CPU times by which copies are weighed against remote reads. See journal/column-copies.md. */
final class CopyCosts {
  /** One call and its reply, on both nodes. */
  static final double CALL_NANOS = 600_000;

  /** Receiving one log record and applying it to the copies. */
  static final double RECORD_NANOS = 35_000;

  /** The upkeep per second of a copy without commits. */
  static final double IDLE_NANOS = 50 * RECORD_NANOS;

  /** A replica scans this many bytes of the SPO order in the time of copying one. */
  static final int SCANNED_BYTES_PER_COPIED_BYTE = 12;

  /** Copying one byte, on both nodes. */
  private static final double BYTE_NANOS = 20;

  /** A copy must save the cost of its bytes within this time. */
  private static final Duration AMORTIZATION_PERIOD = Duration.ofMinutes(10);

  private CopyCosts() {}

  static double computeNanosPerSecond(long byteCount, double recordsPerSecond) {
    return (double) byteCount * BYTE_NANOS / (double) AMORTIZATION_PERIOD.toSeconds()
        + recordsPerSecond * RECORD_NANOS;
  }
}
