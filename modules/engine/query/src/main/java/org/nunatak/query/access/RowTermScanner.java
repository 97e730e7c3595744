package org.nunatak.query.access;

import com.google.common.collect.Comparators;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.term.TermIds;

/**
 * Finds the terms that lookups near an earlier one would decode. It reads only the predicates of
 * that lookup, so that a small cache holds what queries use. Used by one thread.
 */
final class RowTermScanner {
  private static final int BATCH_ROW_COUNT = 256;
  private static final int MAX_SCANNED_SPAN_COUNT = 16_384;

  /** The objects of a predicate, or the subjects for {@link Star#NO_PREDICATE}. */
  private record TermColumn(long predicate, boolean includesResources) {
    static final TermColumn SUBJECTS = new TermColumn(Star.NO_PREDICATE, true);
  }

  private final Map<TermColumn, SpanSet> scannedSpansByColumn = new HashMap<>();
  private int scannedSpanCount;

  /** Lets all keys be scanned again. */
  void clearScannedSpans() {
    scannedSpansByColumn.clear();
    scannedSpanCount = 0;
  }

  /**
   * Adds to {@code ids} the minted IDs that {@code star} decodes in about {@code rowLimit} SPO rows
   * from {@code subject} on, unless an earlier call has covered the subject.
   */
  void collectIds(LocalRead read, long subject, Star star, int rowLimit, LongSet ids) {
    Key start = new Key(subject, 0, 0, 0);
    if (!read.getServedSpans().contains(Keyspace.SPO, start)) {
      return;
    }
    List<TermColumn> columns = listColumns(star);
    columns.removeIf(column -> getScannedSpans(column).contains(Keyspace.SPO, start));
    if (columns.isEmpty()) {
      return;
    }
    Key end = read.getServedSpans().findNextBound(Keyspace.SPO, start);
    for (TermColumn column : columns) {
      end = Comparators.min(end, getScannedSpans(column).findNextBound(Keyspace.SPO, start));
    }
    Span scanned =
        Span.of(
            Keyspace.SPO,
            start,
            scanRows(read, new KeyInterval(start, end), columns, rowLimit, ids));
    if (scannedSpanCount > MAX_SCANNED_SPAN_COUNT) {
      clearScannedSpans();
    }
    for (TermColumn column : columns) {
      SpanSet before = getScannedSpans(column);
      SpanSet after = before.add(List.of(scanned));
      scannedSpansByColumn.put(column, after);
      scannedSpanCount += after.getSpans().size() - before.getSpans().size();
    }
  }

  private SpanSet getScannedSpans(TermColumn column) {
    return scannedSpansByColumn.getOrDefault(column, SpanSet.EMPTY);
  }

  private static List<TermColumn> listColumns(Star star) {
    List<TermColumn> columns = new ArrayList<>();
    if (star.decodesNodes()) {
      columns.add(TermColumn.SUBJECTS);
    }
    for (long predicate : star.predicates()) {
      columns.add(
          new TermColumn(predicate, Arrays.binarySearch(star.decodedPredicates(), predicate) >= 0));
    }
    return columns;
  }

  /** Returns the key at which the scan has ended. */
  private static Key scanRows(
      LocalRead read, KeyInterval interval, List<TermColumn> columns, int rowLimit, LongSet ids) {
    StatementCursor cursor = read.openUnsampledCursor(IndexOrder.SPO);
    Keys.seekInterval(cursor, interval);
    long[][] rows = new long[IndexOrder.COLUMN_COUNT][BATCH_ROW_COUNT];
    for (int scannedRowCount = 0; scannedRowCount < rowLimit; scannedRowCount += BATCH_ROW_COUNT) {
      int rowCount = cursor.read(rows, 0, BATCH_ROW_COUNT);
      columns.forEach(column -> addIds(column, rows, rowCount, ids));
      if (rowCount < BATCH_ROW_COUNT) {
        return interval.end();
      }
    }
    return Keys.getSuccessor(Keys.readKey(rows, BATCH_ROW_COUNT - 1));
  }

  private static void addIds(TermColumn column, long[][] rows, int rowCount, LongSet ids) {
    boolean isSubjects = column.equals(TermColumn.SUBJECTS);
    for (int row = 0; row < rowCount; row++) {
      long id = rows[isSubjects ? 0 : Star.TARGET_COLUMN][row];
      if ((isSubjects || rows[1][row] == column.predicate())
          && TermIds.isMinted(id)
          && (column.includesResources() || TermIds.isLiteral(id))) {
        ids.add(id);
      }
    }
  }
}
