package org.nunatak.query.access;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nunatak.cluster.Span;
import org.nunatak.query.access.SpanMessages.Counts;
import org.nunatak.query.access.SpanMessages.Estimates;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.Probe;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.access.SpanMessages.Samples;
import org.nunatak.query.table.Buffers;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;
import org.nunatak.storage.KeyInterval;
import org.nunatak.storage.StatementCursor;

/** Answers the {@link SpanMessages} on a replica. */
final class SpanHandlers {
  private SpanHandlers() {}

  static Pages readPages(LocalRead read, List<Span> spans, Request request) {
    StatementCursor cursor = read.openCursor(spans.getFirst().keyspace().getOrder());
    List<Page> pages = new ArrayList<>(spans.size());
    int remainingRowCount = request.limit();
    for (int i = 0; i < spans.size(); i++) {
      Page page =
          new PageBuilder(cursor, request.probes().get(i), remainingRowCount)
              .readPage(spans.get(i).interval(), request.columnMask());
      remainingRowCount -= page.rowCount();
      pages.add(page);
    }
    return new Pages(pages);
  }

  static Estimates estimateRowCounts(LocalRead read, List<Span> spans, Request request) {
    List<Counts> counts = new ArrayList<>(spans.size());
    for (int i = 0; i < spans.size(); i++) {
      Span span = spans.get(i);
      Probe probe = request.probes().get(i);
      long[] rowCounts = new long[probe.prefixes().count()];
      for (int index = 0; index < rowCounts.length; index++) {
        KeyInterval interval = probe.prefixes().getInterval(index).intersect(span.interval());
        rowCounts[index] = read.getView().estimateRowCount(span.keyspace().getOrder(), interval);
      }
      counts.add(new Counts(probe.firstIndex(), rowCounts));
    }
    return new Estimates(counts);
  }

  static Samples sampleKeys(LocalRead read, List<Span> spans, Request request) {
    LocalSource source = new LocalSource(read);
    return new Samples(
        spans.stream()
            .map(s -> source.sampleInterval(s.keyspace().getOrder(), s.interval(), request.limit()))
            .toList());
  }

  /** Reads the rows of one probe within one span. */
  private static final class PageBuilder {
    private final StatementCursor cursor;
    private final Probe probe;
    private final Prefixes prefixes;
    private final int limit;
    private final long[][] columns = new long[IndexOrder.COLUMN_COUNT][];
    private int[] prefixIndexes = Buffers.NO_INTS;
    private int rowCount;

    PageBuilder(StatementCursor cursor, Probe probe, int limit) {
      this.cursor = cursor;
      this.probe = probe;
      this.prefixes = probe.prefixes();
      this.limit = limit;
    }

    /** Only the first and the last prefix can extend beyond the span, so only they are clipped. */
    Page readPage(KeyInterval span, int columnMask) {
      int last = prefixes.count() - 1;
      if (last >= 0) {
        readClipped(0, span);
      }
      if (last >= 2 && rowCount < limit) {
        cursor.seekPrefixes(prefixes.columns(), prefixes.length(), 1, last);
        for (int space = reserveRows(); space > 0; space = reserveRows()) {
          int readCount = cursor.readMatches(columns, prefixIndexes, rowCount, space);
          rowCount += readCount;
          if (readCount < space) {
            break;
          }
        }
      }
      if (last >= 1) {
        readClipped(last, span);
      }
      Key resumeKey = null;
      if (rowCount == limit) {
        resumeKey = rowCount == 0 ? span.start() : Keys.getSuccessor(getLastKey());
      }
      List<PackedIds> pageColumns = new ArrayList<>(columns.length);
      for (int column = 0; column < columns.length; column++) {
        pageColumns.add(
            PackedIds.packIds(columns[column], (columnMask >> column & 1) == 0 ? 0 : rowCount));
      }
      int[] pageIndexes = last == 0 ? Buffers.NO_INTS : Arrays.copyOf(prefixIndexes, rowCount);
      return new Page(rowCount, probe.firstIndex(), pageIndexes, pageColumns, resumeKey);
    }

    private void readClipped(int index, KeyInterval span) {
      Keys.seekInterval(cursor, prefixes.getInterval(index).intersect(span));
      for (int space = reserveRows(); space > 0; space = reserveRows()) {
        int readCount = cursor.read(columns, rowCount, space);
        Arrays.fill(prefixIndexes, rowCount, rowCount + readCount, index);
        rowCount += readCount;
        if (readCount < space) {
          break;
        }
      }
    }

    /** Grows the buffers if they are full, and returns the number of rows that may be added. */
    private int reserveRows() {
      if (rowCount == prefixIndexes.length && rowCount < limit) {
        int capacity = Math.min(limit, Math.max(8 * rowCount, 2 * prefixes.count() + 8));
        prefixIndexes = Arrays.copyOf(prefixIndexes, capacity);
        for (int column = prefixes.length(); column < columns.length; column++) {
          columns[column] = Buffers.ensureLength(columns[column], capacity);
        }
      }
      return prefixIndexes.length - rowCount;
    }

    private Key getLastKey() {
      long[] key = Keys.toArray(prefixes.getStart(prefixIndexes[rowCount - 1]));
      for (int column = prefixes.length(); column < key.length; column++) {
        key[column] = columns[column][rowCount - 1];
      }
      return Keys.fromArray(key);
    }
  }
}
