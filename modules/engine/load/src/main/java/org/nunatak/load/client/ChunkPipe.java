package org.nunatak.load.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * Passes a streamed part from the thread that reads the input to the one that writes the request. A
 * failed request may abandon its thread at any point, so that thread must never read the input.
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

  /** Writes all chunks, and throws if the pipe is closed before its end. */
  @SuppressWarnings("ReferenceEquality")
  void writeChunks(OutputStream output) throws IOException {
    for (byte[] chunk = takeChunk(); chunk != END; chunk = takeChunk()) {
      output.write(chunk);
    }
  }

  private synchronized byte[] takeChunk() throws IOException {
    try {
      while (failure == null) {
        byte[] chunk = pendingChunk;
        if (chunk != null) {
          pendingChunk = null;
          notifyAll();
          return chunk;
        }
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for input");
    }
    throw failure;
  }

  /** Drops all further chunks, since no request takes them. */
  void close() {
    abort(new StoreException(StoreException.Code.CANCELLED, "the request of the part has ended"));
  }

  /** Like {@link #close}, and makes {@link #writeChunks} throw {@code cause}. */
  synchronized void abort(StoreException cause) {
    if (failure == null) {
      failure = cause;
    }
    notifyAll();
  }
}
