package org.nunatak.admin;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentEncoder;

/**
 * Reads the statements of a snapshot as SPO segments. Segments end after statements with a certain
 * hash, so a later snapshot gives the same bytes wherever nothing has changed nearby.
 */
public final class StatementReader {
  private static final int MEAN_SEGMENT_ROW_COUNT = 1 << 13;
  private static final int MAX_SEGMENT_ROW_COUNT = 1 << 16;
  private static final int ROWS_PER_READ = 1 << 18;
  private static final int BATCH_ROW_COUNT = 1024;

  /** The statements from the start of the span to {@code end}. */
  record Segments(List<byte[]> segments, Key end) {}

  private final AdminReads reads;
  private final RangeReader.Operation<Empty, Segments> segmentRead;

  StatementReader(AdminReads reads) {
    this.reads = reads;
    segmentRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.readStatements", Empty.class, Segments.class),
            (read, spans, _) -> encodeSegments(read, spans.getFirst()));
  }

  /** Passes the segments of an SPO span to {@code consumer} in key order. */
  public void readSegments(long snapshot, Span span, Consumer<byte[]> consumer) {
    readSegments(snapshot, span, Deadline.createUnlimited(), consumer);
  }

  public void readSegments(long snapshot, Span span, Deadline deadline, Consumer<byte[]> consumer) {
    AdminReads.scanSpan(
        span,
        remainder -> {
          Segments response =
              reads.readFirstRange(segmentRead, snapshot, remainder, Empty.INSTANCE, deadline);
          response.segments().forEach(consumer);
          return response.end();
        });
  }

  /** Returns the quads of an SPO segment. */
  public static long[] decodeQuads(byte[] segment) {
    LongArrayList quads = new LongArrayList();
    for (SegmentReader reader = new SegmentReader(segment); reader.next(); ) {
      for (int column = 0; column < IndexOrder.COLUMN_COUNT; column++) {
        quads.add(reader.getColumn(column));
      }
    }
    return quads.toLongArray();
  }

  public static int countRows(byte[] segment) {
    return new Segment(MemorySegment.ofArray(segment), "a segment").getRowCount();
  }

  private static Segments encodeSegments(LocalRead read, Span span) {
    StatementCursor cursor = read.openUnsampledCursor(IndexOrder.SPO);
    cursor.seek(span.getStart().toArray(), span.getEnd().toArray());
    long[][] columns = new long[IndexOrder.COLUMN_COUNT][BATCH_ROW_COUNT];
    List<byte[]> segments = new ArrayList<>();
    SegmentEncoder encoder = new SegmentEncoder();
    int encodedRowCount = 0;
    for (int rowCount; (rowCount = cursor.read(columns, 0, BATCH_ROW_COUNT)) > 0; ) {
      for (int row = 0; row < rowCount; row++) {
        Key key = new Key(columns[0][row], columns[1][row], columns[2][row], columns[3][row]);
        encoder.add(key.first(), key.second(), key.third(), key.fourth(), false);
        long hash = Digest.hashQuad(key.first(), key.second(), key.third(), key.fourth());
        if (hash % MEAN_SEGMENT_ROW_COUNT == 0 || encoder.getRowCount() == MAX_SEGMENT_ROW_COUNT) {
          encodedRowCount += encoder.getRowCount();
          segments.add(encoder.finish());
          if (encodedRowCount >= ROWS_PER_READ) {
            return new Segments(segments, key.getSuccessor());
          }
          // An encoder adapts to its earlier input, which must not affect the next segment.
          encoder = new SegmentEncoder();
        }
      }
    }
    if (encoder.getRowCount() > 0) {
      segments.add(encoder.finish());
    }
    return new Segments(segments, span.getEnd());
  }
}
