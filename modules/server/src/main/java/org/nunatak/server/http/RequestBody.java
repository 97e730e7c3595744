package org.nunatak.server.http;

import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.nunatak.runtime.StoreException;

/** Passes a request body from the event loop to a blocking reader, with backpressure. */
final class RequestBody extends InputStream {
  private static final int QUEUED_BYTES_LIMIT = 1 << 20;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final HttpServerRequest request;
  private final Context context;
  private final ArrayDeque<Buffer> chunks = new ArrayDeque<>(2);
  private int chunkOffset;
  private int queuedByteCount;
  private boolean paused;
  private boolean ended;
  private boolean disconnected;
  private boolean discarding;

  RequestBody(HttpServerRequest request, Context context) {
    this.request = request;
    this.context = context;
  }

  /** Called on the event loop. */
  synchronized void addChunk(Buffer chunk) {
    if (discarding || chunk.length() == 0) {
      return;
    }
    chunks.add(chunk);
    queuedByteCount += chunk.length();
    if (queuedByteCount > QUEUED_BYTES_LIMIT) {
      paused = true;
      request.pause();
    }
    notifyAll();
  }

  synchronized void markEnded() {
    ended = true;
    notifyAll();
  }

  synchronized void markDisconnected() {
    disconnected = true;
    notifyAll();
  }

  /** Drops the unread part, so that a client which is still sending gets to read the response. */
  synchronized void discardRemainder() {
    discarding = true;
    chunks.clear();
    resumeRequest();
  }

  @Override
  public int read() throws IOException {
    byte[] singleByte = new byte[1];
    return read(singleByte, 0, 1) < 0 ? -1 : singleByte[0] & 0xff;
  }

  @Override
  public synchronized int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    awaitChunk();
    Buffer chunk = chunks.peek();
    if (chunk == null) {
      return -1;
    }
    int byteCount = Math.min(length, chunk.length() - chunkOffset);
    chunk.getBytes(chunkOffset, chunkOffset + byteCount, target, offset);
    chunkOffset += byteCount;
    if (chunkOffset == chunk.length()) {
      chunks.remove();
      chunkOffset = 0;
    }
    queuedByteCount -= byteCount;
    if (queuedByteCount < QUEUED_BYTES_LIMIT / 2) {
      resumeRequest();
    }
    return byteCount;
  }

  private void awaitChunk() throws IOException {
    long deadlineNanos = System.nanoTime() + IDLE_TIMEOUT_NANOS;
    while (chunks.isEmpty() && !ended) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (disconnected || remainingNanos <= 0) {
        throw new StoreException(
            StoreException.Code.CANCELLED, "the client stopped sending the request body");
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while reading the request body");
      }
    }
  }

  private void resumeRequest() {
    if (paused) {
      paused = false;
      context.runOnContext(_ -> request.resume());
    }
  }
}
