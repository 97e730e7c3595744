package org.nunatak.query.access;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.dictionary.TermAttachment;
import org.nunatak.gateway.dictionary.TermAttachments;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.access.SpanMessages.Pages;
import org.nunatak.query.access.SpanMessages.Probe;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StatementCursor;

/** Reads the pages of one reply on a replica, and collects the terms of their rows. */
final class PageRead {
  /** The terms of later rows are left to the lexicon, whose messages so many rows amortize. */
  private static final int MAX_DECODED_ROW_COUNT = 4096;

  private final LocalRead read;
  private final TermAttachments.@Nullable Builder attachment;
  private final Map<IndexOrder, StatementCursor> cursorsByOrder = new EnumMap<>(IndexOrder.class);
  private int decodedRowCount;

  PageRead(SpanOperations operations, LocalRead read, boolean needsTerms) {
    this.read = read;
    attachment = needsTerms ? operations.termAttachments.startAttachment(read) : null;
  }

  /** Returns a reply with one page per span. */
  Pages readPages(List<Span> spans, Request request) {
    IndexOrder order = spans.getFirst().keyspace().getOrder();
    List<Page> pages = new ArrayList<>(spans.size());
    int remainingRowCount = request.limit();
    for (int i = 0; i < spans.size(); i++) {
      KeyInterval interval = spans.get(i).interval();
      RunFilter runFilter = request.runFilter();
      Page page;
      if (runFilter == null) {
        PageBuilder builder = createBuilder(order, request.probes().get(i), remainingRowCount);
        page = builder.readPage(interval, request.columnMask());
        attachTerms(order, request.star(), builder, request.columnMask());
      } else {
        page =
            RunPageBuilder.readPage(
                getCursor(order), interval, runFilter, request.columnMask(), remainingRowCount);
      }
      remainingRowCount -= page.rowCount();
      pages.add(page);
    }
    return new Pages(pages, buildAttachment());
  }

  PageBuilder createBuilder(IndexOrder order, Probe probe, int rowLimit) {
    return new PageBuilder(getCursor(order), probe, rowLimit);
  }

  /** Collects the terms that the query is likely to decode among the rows of {@code builder}. */
  void attachTerms(IndexOrder order, Star star, PageBuilder builder, int columnMask) {
    if (attachment == null || order != IndexOrder.SPO) {
      return;
    }
    // A read of all predicates usually serves to describe its subjects.
    boolean readsAllPredicates = builder.getPrefixLength() < Star.PREFIX_LENGTH;
    boolean readsTargets = (columnMask >> Star.getTargetColumn(order) & 1) != 0;
    for (int row = 0;
        row < builder.getRowCount() && decodedRowCount++ < MAX_DECODED_ROW_COUNT;
        row++) {
      Key key = builder.getKey(row);
      if (readsAllPredicates || star.decodesNodes()) {
        attachment.addTerm(key, /* isSubject= */ true);
      }
      if (readsTargets) {
        attachment.addTerm(key, /* isSubject= */ false);
      }
    }
  }

  TermAttachment buildAttachment() {
    return attachment == null ? TermAttachment.EMPTY : attachment.buildAttachment();
  }

  private StatementCursor getCursor(IndexOrder order) {
    return cursorsByOrder.computeIfAbsent(order, read::openCursor);
  }
}
