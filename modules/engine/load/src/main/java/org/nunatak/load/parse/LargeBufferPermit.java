package org.nunatak.load.parse;

import java.util.concurrent.Semaphore;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.SizeLimit;

/**
 * The right of one document to buffer more than a few megabytes. A statement near the size limit is
 * copied several times on its way to the lexicon, so the heap fits only a few at once.
 */
final class LargeBufferPermit implements AutoCloseable {

  private static final Semaphore PERMITS =
      new Semaphore(SizeLimit.OVERSIZED_DOCUMENTS.getValue(), true);

  private final long thresholdBytes;
  private final Deadline deadline;
  private boolean isHeld;

  LargeBufferPermit(RdfFormat format, Deadline deadline) {
    this.deadline = deadline;
    // JSON-LD takes many times its size in memory.
    thresholdBytes = format == RdfFormat.JSON_LD ? 256 << 10 : 1 << 20;
  }

  /** Waits for the permit if {@code byteCount} bytes need it. It is held until its release. */
  void prepareToBuffer(long byteCount) {
    if (byteCount > thresholdBytes && !isHeld) {
      deadline.acquirePermits(PERMITS, 1);
      isHeld = true;
    }
  }

  @Override
  public void close() {
    releasePermit();
  }

  void releasePermit() {
    if (isHeld) {
      isHeld = false;
      PERMITS.release();
    }
  }
}
