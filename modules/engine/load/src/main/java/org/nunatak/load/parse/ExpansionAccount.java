package org.nunatak.load.parse;

import com.google.common.io.CountingInputStream;
import java.io.InputStream;
import java.util.function.LongConsumer;

/** Reserves the part of a batch that its text does not cover: a short name can be a long IRI. */
final class ExpansionAccount {
  /** A request reserves this multiple of its text, and the buffers of a parser. */
  private static final int COVERED_BYTES_PER_INPUT_BYTE = 4;

  private static final int STEP_BYTES = 64 << 10;

  /** A buffer that doubles, the encoder's table and the request to the lexicon. */
  private static final int COPY_COUNT = 5;

  /** Leaves room for one more ordinary statement within the first {@link #STEP_BYTES}. */
  private static final int SMALL_BATCH_BYTES = 56 << 10;

  private final CountingInputStream input;
  private final LongConsumer memoryReserver;
  private final Thread requestThread = Thread.currentThread();
  private long excessBytes = STEP_BYTES;

  ExpansionAccount(InputStream input, LongConsumer memoryReserver) {
    this.input = new CountingInputStream(input);
    this.memoryReserver = memoryReserver;
  }

  /** Returns the stream from which the parser must read. */
  InputStream getInput() {
    return input;
  }

  /**
   * Returns whether the batch nearly fills what the request reserved at its start. Does nothing on
   * a parser thread, whose buffers belong to the memory for loads.
   */
  boolean reserveBatch(long batchBytes) {
    if (!requestThread.equals(Thread.currentThread())) {
      return false;
    }
    long uncoveredBytes = batchBytes - COVERED_BYTES_PER_INPUT_BYTE * input.getCount();
    long missingBytes = uncoveredBytes - excessBytes;
    if (missingBytes > 0) {
      memoryReserver.accept(COPY_COUNT * (missingBytes + STEP_BYTES));
      excessBytes += missingBytes + STEP_BYTES;
    }
    return uncoveredBytes >= SMALL_BATCH_BYTES;
  }
}
