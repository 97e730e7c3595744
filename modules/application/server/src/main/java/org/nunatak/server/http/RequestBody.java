package org.nunatak.server.http;

import io.netty.channel.Channel;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Passes a request body from the event loop to a blocking reader. A full queue stops the reads of
 * the socket; pausing the request instead would let Vert.x queue another two megabytes.
 */
final class RequestBody extends InputStream {
  /** A body up to this size is received before its handler starts. */
  static final int SMALL_BODY_BYTES = 64 << 10;

  /** The queue of a larger body at its initial limit, and the one read that exceeds it. */
  static final int STREAMED_BODY_BYTES = 2 * SMALL_BODY_BYTES;

  static final int LARGE_QUEUE_BYTES = 1 << 20;

  /** Shorter chunks are merged, because each costs more than a hundred bytes. */
  private static final int MIN_CHUNK_BYTES = 1 << 10;

  private final Channel channel;
  private final boolean streamed;
  private final ArrayDeque<Buffer> chunks = new ArrayDeque<>(2);
  private @Nullable Deadline deadline;

  /** Null once it has run, and for a body that has ended before its handler starts. */
  private @Nullable Runnable endCheck;

  /** Negative for a chunked body. */
  private long unreadByteCount;

  private int queuedBytesLimit = SMALL_BODY_BYTES;
  private int chunkOffset;
  private int queuedByteCount;
  private boolean paused;
  private boolean ended;
  private boolean disconnected;
  private boolean discarding;

  /** {@code contentLength} is -1 for a chunked body. */
  RequestBody(Channel channel, long contentLength) {
    this.channel = channel;
    unreadByteCount = contentLength;
    this.streamed = contentLength < 0 || contentLength > SMALL_BODY_BYTES;
  }

  /** Returns whether the handler starts before the body has ended. */
  boolean isStreamed() {
    return streamed;
  }

  /** Called on the event loop. */
  synchronized void addChunk(Buffer chunk) {
    if (discarding || chunk.length() == 0) {
      return;
    }
    Buffer lastChunk = chunks.peekLast();
    if (lastChunk != null && lastChunk.length() < MIN_CHUNK_BYTES) {
      chunks.removeLast();
      chunks.add(
          Buffer.buffer(lastChunk.length() + chunk.length())
              .appendBuffer(lastChunk)
              .appendBuffer(chunk));
    } else {
      chunks.add(chunk);
    }
    queuedByteCount += chunk.length();
    if (queuedByteCount > queuedBytesLimit) {
      paused = true;
      channel.config().setAutoRead(false);
    }
    notifyAll();
  }

  /** Lets the queue grow to {@link #LARGE_QUEUE_BYTES}, which the caller has reserved. */
  synchronized void enlargeQueue() {
    queuedBytesLimit = LARGE_QUEUE_BYTES;
  }

  /** Makes the read that reaches the end of a streamed body run {@code check}, which may block. */
  void setEndCheck(Runnable check) {
    endCheck = streamed ? check : null;
  }

  /** Bounds the waits of later reads. */
  void setDeadline(Deadline deadline) {
    this.deadline = deadline;
  }

  synchronized void markEnded() {
    ended = true;
    // Only a connection that is being read reports a disconnect.
    resumeReads();
    notifyAll();
  }

  synchronized boolean hasEnded() {
    return ended;
  }

  synchronized void markDisconnected() {
    disconnected = true;
    notifyAll();
  }

  /** Drops the unread part, so that a client which is still sending gets to read the response. */
  synchronized void discardRemainder() {
    discarding = true;
    chunks.clear();
    resumeReads();
  }

  @Override
  public int read() throws IOException {
    byte[] singleByte = new byte[1];
    return read(singleByte, 0, 1) < 0 ? -1 : singleByte[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    int byteCount = readChunk(target, offset, length);
    // The woken event loop would preempt this thread, and then wait for its lock.
    if (tryUnpause()) {
      enableReads();
    }
    unreadByteCount -= Math.max(0, byteCount);
    if (endCheck != null && (byteCount < 0 || unreadByteCount == 0)) {
      // The event loop must not wait for the lock meanwhile.
      endCheck.run();
      endCheck = null;
    }
    return byteCount;
  }

  private synchronized int readChunk(byte[] target, int offset, int length) throws IOException {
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
    return byteCount;
  }

  private synchronized boolean tryUnpause() {
    boolean isResumed = paused && queuedByteCount < queuedBytesLimit / 2;
    paused &= !isResumed;
    return isResumed;
  }

  private void awaitChunk() throws IOException {
    if (deadline != null) {
      deadline.checkActive();
    }
    while (chunks.isEmpty() && !ended) {
      if (disconnected) {
        throw new StoreException(
            StoreException.Code.CANCELLED, "the client stopped sending the request body");
      }
      try {
        if (deadline == null) {
          wait();
        } else {
          deadline.checkActive();
          TimeUnit.NANOSECONDS.timedWait(this, Deadline.CHECK_INTERVAL.toNanos());
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while reading the request body");
      }
    }
  }

  private void resumeReads() {
    if (paused) {
      paused = false;
      enableReads();
    }
  }

  private void enableReads() {
    channel.eventLoop().execute(() -> channel.config().setAutoRead(true));
  }
}
