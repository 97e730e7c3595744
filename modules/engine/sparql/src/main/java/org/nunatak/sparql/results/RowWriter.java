package org.nunatak.sparql.results;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.ResultSink;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermSource;

/** Writes a result, batch by batch. The rows of a graph are triples. Not thread-safe. */
public abstract class RowWriter {
  /** The size from which a result is serialized on several threads. */
  private static final int PARALLEL_BYTE_COUNT = 128 << 10;

  private static final int SERIAL_ROW_COUNT = 512;

  /** Bounds the arrays of IDs and indexes, about 30 bytes per cell, that are in no account. */
  private static final int MAX_CELL_COUNT = 16_384;

  final OutputBuffer output;
  final TermCursor cursor;

  /** Whether no row has been written yet. */
  boolean isFirstRow = true;

  private final String footer;
  private @Nullable Function<ResponseSink, RowWriter> factory;
  private @Nullable RunningQuery query;
  private @Nullable ParallelEncoder encoder;
  private long writtenRowCount;

  RowWriter(ResponseSink sink, String header, String footer) {
    output = new OutputBuffer(sink);
    cursor = new TermCursor(output);
    this.footer = footer;
    output.writeText(header);
  }

  /** Decodes the first {@code rowCount} rows of some columns, and passes them on in parts. */
  public interface RowDecoder {
    void decodeRows(long[][] columns, int rowCount, Consumer<TermRows> consumer);
  }

  /** Returns a writer from {@code factory} that can create others for parts of its result. */
  static RowWriter createWriter(Function<ResponseSink, RowWriter> factory, ResponseSink sink) {
    RowWriter writer = factory.apply(sink);
    writer.factory = factory;
    return writer;
  }

  /** Returns {@code sink}, which calls this writer, with the query's threads serializing for it. */
  public final ResultSink parallelizeSink(ResultSink sink) {
    return new ResultSink() {
      @Override
      public void startRows(RunningQuery runningQuery) {
        query = runningQuery;
      }

      @Override
      public boolean acceptRows(long[][] columns, int rowCount) {
        return sink.acceptRows(columns, rowCount);
      }

      @Override
      public void finishRows() {
        if (encoder != null) {
          encoder.flushParts();
        }
        encoder = null;
        query = null;
      }

      @Override
      public void abortRows() {
        if (encoder != null) {
          encoder.discardParts();
        }
      }
    };
  }

  /** Decodes and writes rows, or queues them if the result is large. */
  public final void writeColumns(long[][] columns, int rowCount, RowDecoder decoder) {
    int rowLimit = Math.ceilDiv(MAX_CELL_COUNT, Math.max(1, columns.length));
    if (rowCount <= rowLimit) {
      writeSlice(columns, rowCount, decoder);
      return;
    }
    for (int start = 0; start < rowCount; start += rowLimit) {
      int end = Math.min(rowCount, start + rowLimit);
      writeSlice(copyRows(columns, start, end), end - start, decoder);
    }
  }

  private void writeSlice(long[][] columns, int rowCount, RowDecoder decoder) {
    if (encoder == null
        && query != null
        && writtenRowCount > 0
        && output.getByteCount() >= PARALLEL_BYTE_COUNT) {
      encoder = new ParallelEncoder(this, query, output.getByteCount() / writtenRowCount);
    }
    if (encoder != null) {
      encoder.addRows(columns, rowCount, decoder);
      return;
    }
    int count = query != null && rowCount > 2 * SERIAL_ROW_COUNT ? SERIAL_ROW_COUNT : rowCount;
    writeDirectly(columns, count, decoder);
    if (count < rowCount) {
      writeSlice(copyRows(columns, count, rowCount), rowCount - count, decoder);
    }
  }

  /** Returns the bytes of rows that follow other rows. Any thread may call it. */
  final List<byte[]> encodeRows(long[][] columns, int rowCount, RowDecoder decoder, int byteLimit) {
    List<byte[]> chunks = new ArrayList<>();
    int[] byteCount = {0};
    RowWriter part =
        requireNonNull(factory)
            .apply((data, length, _) -> {
              byteCount[0] += length;
              if (byteCount[0] > byteLimit) {
                throw new StoreException(
                    StoreException.Code.LIMIT_EXCEEDED,
                    "the rows exceed %d bytes".formatted(byteLimit));
              }
              chunks.add(Arrays.copyOf(data, length));
            });
    // The header is discarded.
    part.output.drainBuffer();
    chunks.clear();
    part.isFirstRow = false;
    part.writeDirectly(columns, rowCount, decoder);
    part.output.finishOutput();
    return chunks;
  }

  /** Decodes and writes rows on the calling thread. */
  final void writeDirectly(long[][] columns, int rowCount, RowDecoder decoder) {
    decoder.decodeRows(columns, rowCount, this::writeRows);
  }

  /** Writes the first {@code rowCount} rows of three columns. */
  public final void writeTriples(
      long[][] columns, int rowCount, TermSource source, Deadline deadline) {
    writeColumns(
        columns,
        rowCount,
        (part, count, consumer) ->
            TermRows.decodeColumns(
                source, deadline, part, 3, count, (rows, _) -> consumer.accept(rows)));
  }

  private static long[][] copyRows(long[][] columns, int start, int end) {
    long[][] copies = new long[columns.length][];
    Arrays.setAll(copies, column -> Arrays.copyOfRange(columns[column], start, end));
    return copies;
  }

  private void writeRows(TermRows rows) {
    writtenRowCount += rows.rowCount();
    cursor.setBatch(rows.terms());
    for (int row = 0; row < rows.rowCount(); row++) {
      writeRow(rows.termIndexes(), row * rows.columnCount());
      isFirstRow = false;
    }
    cursor.setBatch(TermBatch.EMPTY);
  }

  /** Completes the document. Not called after a failure, so a partial result stays malformed. */
  public final void finishResult() {
    finishLastRow();
    output.writeText(footer).finishOutput();
  }

  /** Writes the row whose cells start at {@code termIndexes[offset]}. */
  abstract void writeRow(int[] termIndexes, int offset);

  /** Writes what must follow the last row, if any. */
  void finishLastRow() {}
}
