package org.nunatak.server.http;

import static com.google.common.base.Preconditions.checkState;

import io.netty.channel.Channel;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.RequestAccount;

/**
 * A response body that blocks while the client reads slowly. Nothing is sent until the buffer is
 * full, so a typical response is one write with a length, and an early failure still gets its
 * status. Its monitor is {@link HttpExchange#getResponseLock}.
 */
final class ResponseBody extends OutputStream {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int GZIP_THRESHOLD_BYTES = 1 << 10;

  /** The response that the base reservation of a request includes. */
  private static final int INCLUDED_BYTES = 8 << 10;

  /** Buffered bytes are copied when the buffer grows, and when the socket takes them. */
  private static final int HELD_BYTES_PER_BUFFERED_BYTE = 2;

  /** One chunk is being written, with its copy, while the next one is filled. */
  private static final int STREAMING_BYTES = 2 * CHUNK_BYTES;

  /** A longer write may wait for the client, as a copy in a direct buffer. */
  private static final int SOCKET_BUFFER_BYTES = 128 << 10;

  private final HttpServerResponse response;
  private final Channel channel;
  private final RequestAccount memory;
  private @Nullable MemoryAccount directMemory;
  private final boolean gzipAccepted;
  private final boolean headersOnly;
  private Buffer buffer = Buffer.buffer(0);
  private @Nullable ParallelGzip compressor;
  private @Nullable Buffer lastChunk;
  private @Nullable CompletableFuture<Void> previousWrite;
  private @Nullable Future<Void> lastWrite;
  private @Nullable Deadline deadline;
  private @Nullable ResetOnClose resetOnClose;
  private String endMarker = "";
  private int reservedLength = INCLUDED_BYTES;

  ResponseBody(HttpServerRequest request, RequestAccount memory, boolean gzipAccepted) {
    this.memory = memory;
    this.response = request.response();
    this.channel = HttpListener.getChannel(request);
    this.headersOnly = request.method().equals(HttpMethod.HEAD);
    this.gzipAccepted = gzipAccepted;
  }

  @Override
  public void write(int value) throws IOException {
    reserveBuffer(buffer.length() + 1);
    buffer.appendByte((byte) value);
    if (buffer.length() >= CHUNK_BYTES) {
      sendChunk();
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int end = offset + length; offset < end; ) {
      int byteCount = Math.min(end - offset, CHUNK_BYTES - buffer.length());
      reserveBuffer(buffer.length() + byteCount);
      buffer.appendBytes(bytes, offset, byteCount);
      offset += byteCount;
      if (buffer.length() >= CHUNK_BYTES) {
        sendChunk();
      }
    }
  }

  boolean canBuffer(int length) {
    return length < CHUNK_BYTES - buffer.length();
  }

  /** Sets the text that follows the content if, and only if, that is complete. */
  void setEndMarker(String endMarker) {
    this.endMarker = endMarker;
  }

  /** Bounds the waits of later writes. */
  void setDeadline(Deadline deadline) {
    this.deadline = deadline;
  }

  private void reserveBuffer(int length) {
    if (length > reservedLength) {
      int newLength = Math.min(CHUNK_BYTES, Math.max(length, 2 * reservedLength));
      memory.reserveBytes((long) HELD_BYTES_PER_BUFFERED_BYTE * (newLength - reservedLength));
      reservedLength = newLength;
      if (newLength > SOCKET_BUFFER_BYTES && directMemory == null) {
        directMemory = memory.getNode().getDirectAccount().openChild("a response");
        directMemory.reserveBytes(CHUNK_BYTES);
      }
    }
  }

  /** Whether the status line has been sent. */
  boolean isCommitted() {
    return previousWrite != null;
  }

  private void sendChunk() throws IOException {
    if (deadline != null) {
      deadline.checkActive();
    }
    if (previousWrite == null) {
      memory.reserveBytes(
          STREAMING_BYTES + (gzipAccepted ? ParallelGzip.getHeldBytes(CHUNK_BYTES) : 0));
      synchronized (this) {
        response.setChunked(true);
      }
      startCompression();
    }
    if (headersOnly) {
      synchronized (this) {
        response.end();
      }
      throw new StoreException(StoreException.Code.CANCELLED, "a HEAD response has no body");
    }
    Buffer chunk = takeBuffer(false);
    awaitPreviousWrite();
    if (resetOnClose == null) {
      resetOnClose = ResetOnClose.install(channel);
    }
    synchronized (this) {
      previousWrite = response.write(chunk).toCompletionStage().toCompletableFuture();
    }
  }

  /** Does the part of {@link #finish} that may block. Nothing may be written afterwards. */
  void seal() {
    if (lastChunk != null) {
      return;
    }
    buffer.appendString(endMarker);
    if (previousWrite == null && buffer.length() >= GZIP_THRESHOLD_BYTES) {
      startCompression();
    }
    lastChunk = takeBuffer(true);
  }

  /** Forgets everything that was written, none of which may have been sent. */
  void discardContent() {
    checkState(!isCommitted(), "a part of the response has been sent");
    synchronized (this) {
      response.headers().remove(HttpHeaders.CONTENT_ENCODING);
    }
    buffer = Buffer.buffer(0);
    compressor = null;
    lastChunk = null;
  }

  void finish() {
    seal();
    ResetOnClose handler = resetOnClose;
    if (handler == null) {
      synchronized (this) {
        lastWrite = response.end(lastChunk);
      }
      return;
    }
    // The end may close the connection, and a reset would then drop the unsent bytes.
    lastWrite =
        response
            .write(lastChunk)
            .compose(_ -> {
              handler.uninstall();
              return response.end();
            });
  }

  /** Releases the reservation of a request whose handler has returned. */
  void releaseAfterLastWrite() {
    if (lastWrite == null) {
      closeAccounts();
      return;
    }
    if (isCommitted()) {
      memory.shrinkTo(2L * HELD_BYTES_PER_BUFFERED_BYTE * CHUNK_BYTES);
    }
    lastWrite.onComplete((_, _) -> closeAccounts());
  }

  private void closeAccounts() {
    memory.close();
    if (directMemory != null) {
      directMemory.close();
    }
  }

  private void startCompression() {
    if (gzipAccepted) {
      synchronized (this) {
        response.putHeader(HttpHeaders.CONTENT_ENCODING, "gzip");
      }
      compressor = new ParallelGzip();
    }
  }

  private Buffer takeBuffer(boolean last) {
    Buffer chunk = buffer;
    if (!last) {
      buffer = Buffer.buffer(chunk.length());
    }
    return compressor == null
        ? chunk
        : Buffer.buffer(compressor.compressChunk(chunk.getBytes(), last));
  }

  /** Returns false if {@code write} is still pending when the deadline is due for a check. */
  private static boolean awaitCompletion(CompletableFuture<Void> write)
      throws ExecutionException, InterruptedException {
    try {
      write.get(Deadline.CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  private void awaitPreviousWrite() {
    if (previousWrite == null) {
      return;
    }
    try {
      while (!awaitCompletion(previousWrite)) {
        if (deadline != null && deadline.hasPassed()) {
          throw new StoreException(
              StoreException.Code.TIMEOUT,
              "the client did not read the response within the timeout");
        } else if (deadline != null) {
          deadline.checkActive();
        }
      }
    } catch (ExecutionException e) {
      throw new StoreException(
          StoreException.Code.CANCELLED, "the client stopped reading the response");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreException(StoreException.Code.CANCELLED, "the response was interrupted");
    }
  }
}
