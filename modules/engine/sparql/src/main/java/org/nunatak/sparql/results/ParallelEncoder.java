package org.nunatak.sparql.results;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Futures;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.runtime.StoreException;

/**
 * Decodes and serializes parts of a large result on a query's helper threads, and writes them in
 * order. The number of parts in progress is bounded, so a slow client stalls the query. Not
 * thread-safe.
 */
final class ParallelEncoder {
  private static final int TARGET_PART_BYTES = 256 << 10;
  private static final int MIN_PART_ROW_COUNT = 16;

  /** A part that exceeds this is written by the calling thread, which holds none of it. */
  private static final int MAX_PART_BYTES = 8 * TARGET_PART_BYTES;

  /** The work of decoding and writing one term, in scanned rows. */
  private static final int TERM_WORK = 8;

  private record Part(
      long[][] columns,
      int rowCount,
      RowWriter.RowDecoder decoder,
      CompletableFuture<List<byte[]>> chunks) {}

  private final RowWriter writer;
  private final RunningQuery query;
  private final ArrayDeque<Part> parts = new ArrayDeque<>();
  private int partRowCount;

  /** {@code writer} has written at least one row, and {@code rowBytes} bytes per row. */
  ParallelEncoder(RowWriter writer, RunningQuery query, long rowBytes) {
    this.writer = writer;
    this.query = query;
    setRowBytes(rowBytes);
  }

  /** Queues rows, and writes earlier ones until few enough are in progress. */
  void addRows(long[][] columns, int rowCount, RowWriter.RowDecoder decoder) {
    for (int start = 0; start < rowCount; ) {
      int remainingCount = rowCount - start;
      int count = Math.ceilDiv(remainingCount, Math.ceilDiv(remainingCount, partRowCount));
      long[][] copies = new long[columns.length][];
      for (int column = 0; column < copies.length; column++) {
        copies[column] = Arrays.copyOfRange(columns[column], start, start + count);
      }
      start += count;
      long startNanos = System.nanoTime();
      int threadCount = query.getThreadShare();
      while (!parts.isEmpty()
          && (parts.size() >= threadCount || parts.getFirst().chunks.isDone())) {
        writePart(parts.removeFirst());
      }
      Part part = new Part(copies, count, decoder, new CompletableFuture<>());
      if (threadCount > 1 && query.tryStartHelper(() -> encodePart(part))) {
        parts.add(part);
      } else {
        flushParts();
        writer.writeDirectly(copies, count, decoder);
      }
      query.finishSlice((long) TERM_WORK * count * columns.length, startNanos);
    }
  }

  /** Writes all queued rows. */
  void flushParts() {
    while (!parts.isEmpty()) {
      writePart(parts.removeFirst());
    }
  }

  /** Waits for the queued parts, and ignores their rows and failures. */
  void discardParts() {
    while (!parts.isEmpty()) {
      parts.removeFirst().chunks.exceptionally(_ -> List.of()).join();
    }
  }

  private void encodePart(Part part) {
    try {
      part.chunks.complete(
          writer.encodeRows(part.columns, part.rowCount, part.decoder, MAX_PART_BYTES));
    } catch (RuntimeException | Error failure) {
      part.chunks.completeExceptionally(failure);
    }
  }

  private void writePart(Part part) {
    List<byte[]> chunks;
    try {
      chunks = Futures.await(part.chunks);
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.LIMIT_EXCEEDED) {
        throw failure;
      }
      partRowCount = MIN_PART_ROW_COUNT;
      writer.writeDirectly(part.columns, part.rowCount, part.decoder);
      return;
    }
    long byteCount = 0;
    for (byte[] chunk : chunks) {
      writer.output.writeChunk(chunk);
      byteCount += chunk.length;
    }
    setRowBytes(byteCount / part.rowCount);
  }

  private void setRowBytes(long rowBytes) {
    partRowCount = (int) Math.max(MIN_PART_ROW_COUNT, TARGET_PART_BYTES / Math.max(1, rowBytes));
  }
}
