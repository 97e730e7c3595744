package org.nunatak.server.http;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * Produces one gzip member (RFC 1952) from chunks that several threads compress. Each chunk is
 * deflated by itself and ends on a byte boundary, so the outputs can be concatenated.
 */
final class ParallelGzip {
  private static final byte[] HEADER = {
    0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xff
  };
  private static final int MAX_PENDING_CHUNK_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6);

  private final ArrayDeque<CompletableFuture<byte[]>> pendingChunks = new ArrayDeque<>();
  private final CRC32 checksum = new CRC32();
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private int inputByteCount;

  ParallelGzip() {
    output.writeBytes(HEADER);
  }

  /** Returns the most memory that the pending chunks and their outputs take. */
  static long getHeldBytes(int chunkBytes) {
    return (MAX_PENDING_CHUNK_COUNT + 1L) * chunkBytes;
  }

  /**
   * Takes {@code chunk} and returns the next output, which is all the rest after the last chunk.
   */
  byte[] compressChunk(byte[] chunk, boolean isLast) {
    checksum.update(chunk);
    inputByteCount += chunk.length;
    pendingChunks.add(
        isLast
            ? CompletableFuture.completedFuture(deflateChunk(chunk, true))
            : CompletableFuture.supplyAsync(
                () -> deflateChunk(chunk, false), Thread::startVirtualThread));
    while (!pendingChunks.isEmpty()
        && (isLast
            || pendingChunks.size() > MAX_PENDING_CHUNK_COUNT
            || pendingChunks.getFirst().isDone())) {
      output.writeBytes(pendingChunks.removeFirst().join());
    }
    if (isLast) {
      output.writeBytes(
          ByteBuffer.allocate(2 * Integer.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putInt((int) checksum.getValue())
              .putInt(inputByteCount)
              .array());
    }
    byte[] bytes = output.toByteArray();
    output.reset();
    return bytes;
  }

  private static byte[] deflateChunk(byte[] chunk, boolean isLast) {
    ByteArrayOutputStream deflated = new ByteArrayOutputStream(chunk.length / 4);
    byte[] buffer = new byte[8 << 10];
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true)) {
      deflater.setInput(chunk);
      if (isLast) {
        deflater.finish();
      }
      int length;
      do {
        length =
            deflater.deflate(
                buffer, 0, buffer.length, isLast ? Deflater.NO_FLUSH : Deflater.SYNC_FLUSH);
        deflated.write(buffer, 0, length);
      } while (isLast ? !deflater.finished() : length == buffer.length);
    }
    return deflated.toByteArray();
  }
}
