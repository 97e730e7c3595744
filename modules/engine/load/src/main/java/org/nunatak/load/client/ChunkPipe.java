package org.nunatak.load.client;

import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * Passes a streamed part from the thread that reads the input to the one that sends it, so that
 * both work at once. The loss of a session interrupts the latter, so it must never read the input.
 */
final class ChunkPipe {
  private static final byte[] END = new byte[0];

  private byte @Nullable [] pendingChunk;
  private @Nullable StoreException failure;

  /** Hands over {@code chunk}, which must not be changed afterwards. Returns false if closed. */
  synchronized boolean putChunk(byte[] chunk) throws InterruptedException {
    while (pendingChunk != null && failure == null) {
      wait();
    }
    pendingChunk = chunk;
    notifyAll();
    return failure == null;
  }

  /** Marks the end of a complete part. */
  void putEnd() throws InterruptedException {
    putChunk(END);
  }

  /** Returns null at the end of the part, and throws if the pipe is closed before that. */
  @SuppressWarnings("ReferenceEquality")
  synchronized byte @Nullable [] takeChunk() throws InterruptedException {
    while (failure == null) {
      byte[] chunk = pendingChunk;
      if (chunk != null) {
        pendingChunk = null;
        notifyAll();
        return chunk == END ? null : chunk;
      }
      wait();
    }
    throw failure;
  }

  /** Drops all further chunks, since no request takes them. */
  void close() {
    abort(new StoreException(StoreException.Code.CANCELLED, "the request of the part has ended"));
  }

  /** Like {@link #close}, and makes {@link #takeChunk} throw {@code cause}. */
  synchronized void abort(StoreException cause) {
    if (failure == null) {
      failure = cause;
    }
    notifyAll();
  }
}
