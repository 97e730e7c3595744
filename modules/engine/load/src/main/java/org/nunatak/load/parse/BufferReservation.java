package org.nunatak.load.parse;

import org.nunatak.runtime.memory.HeapReservation;

/**
 * The memory for a statement, or a JSON-LD document, that exceeds what {@link ParserMemory} covers.
 * It belongs to the thread that creates it.
 */
final class BufferReservation implements AutoCloseable {
  /** The text, a token buffer and a batch that both double, and the request to the lexicon. */
  private static final int STATEMENT_COPY_COUNT = 8;

  private final ParseBudget budget;
  private final HeapReservation reservation;
  private final int copyCount;
  private final long coveredBytes;
  private long reservedBytes;

  BufferReservation(RdfFormat format, ParseBudget budget) {
    this.budget = budget;
    ParserMemory parserMemory = ParserMemory.forFormat(format);
    copyCount = Math.max(STATEMENT_COPY_COUNT, parserMemory.bytesPerInputByte());
    coveredBytes = parserMemory.maxHeldBytes();
    reservation = HeapReservation.createForced(budget.deadline());
  }

  /** Reserves the copies of {@code byteCount} buffered bytes, until {@link #releaseBuffers}. */
  void prepareToBuffer(long byteCount) {
    long uncoveredBytes = byteCount * copyCount - coveredBytes;
    if (uncoveredBytes > reservedBytes) {
      budget.deadline().checkActive();
      long requiredBytes = Math.min(uncoveredBytes, budget.computeMaxBufferBytes(coveredBytes));
      reservation.reserveBytes(requiredBytes - reservedBytes);
      reservedBytes = requiredBytes;
    }
  }

  void releaseBuffers() {
    reservation.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  @Override
  public void close() {
    reservation.close();
  }
}
