package org.nunatak.server.http;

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
import org.nunatak.runtime.StoreException;

/**
 * A response body that blocks while the client reads slowly. Nothing is sent until the buffer is
 * full, so a typical response is one write with a length, and an early failure still gets its
 * status.
 */
final class ResponseBody extends OutputStream {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int GZIP_THRESHOLD_BYTES = 1 << 10;
  private static final int WRITE_TIMEOUT_MINUTES = 10;

  private final HttpServerResponse response;
  private final boolean gzipAccepted;
  private final boolean headersOnly;
  private Buffer buffer = Buffer.buffer(0);
  private @Nullable ParallelGzip compressor;
  private @Nullable CompletableFuture<Void> previousWrite;

  ResponseBody(HttpServerRequest request, boolean gzipAccepted) {
    this.response = request.response();
    this.headersOnly = request.method().equals(HttpMethod.HEAD);
    this.gzipAccepted = gzipAccepted;
  }

  @Override
  public void write(int value) throws IOException {
    buffer.appendByte((byte) value);
    if (buffer.length() >= CHUNK_BYTES) {
      sendChunk();
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int end = offset + length; offset < end; ) {
      int byteCount = Math.min(end - offset, CHUNK_BYTES - buffer.length());
      buffer.appendBytes(bytes, offset, byteCount);
      offset += byteCount;
      if (buffer.length() >= CHUNK_BYTES) {
        sendChunk();
      }
    }
  }

  /** Whether the status line has been sent. */
  boolean isCommitted() {
    return previousWrite != null;
  }

  void sendChunk() throws IOException {
    if (previousWrite == null) {
      response.setChunked(true);
      startCompression();
    }
    if (headersOnly) {
      response.end();
      throw new StoreException(StoreException.Code.CANCELLED, "a HEAD response has no body");
    }
    Buffer chunk = takeBuffer(false);
    awaitPreviousWrite();
    previousWrite = response.write(chunk).toCompletionStage().toCompletableFuture();
  }

  void finish() throws IOException {
    if (previousWrite == null && buffer.length() >= GZIP_THRESHOLD_BYTES) {
      startCompression();
    }
    response.end(takeBuffer(true));
  }

  private void startCompression() throws IOException {
    if (gzipAccepted) {
      response.putHeader(HttpHeaders.CONTENT_ENCODING, "gzip");
      compressor = new ParallelGzip();
    }
  }

  private Buffer takeBuffer(boolean last) throws IOException {
    Buffer chunk = buffer;
    if (!last) {
      buffer = Buffer.buffer(chunk.length());
    }
    return compressor == null
        ? chunk
        : Buffer.buffer(compressor.compressChunk(chunk.getBytes(), last));
  }

  private void awaitPreviousWrite() {
    if (previousWrite == null) {
      return;
    }
    try {
      previousWrite.get(WRITE_TIMEOUT_MINUTES, TimeUnit.MINUTES);
    } catch (ExecutionException | TimeoutException e) {
      throw new StoreException(
          StoreException.Code.CANCELLED, "the client stopped reading the response");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreException(StoreException.Code.CANCELLED, "the response was interrupted");
    }
  }
}
