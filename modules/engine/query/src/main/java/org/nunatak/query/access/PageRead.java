package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.dictionary.RowTerms;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.SpanMessages.Level;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.access.SpanMessages.Probe;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.rowterms.RowTermStore;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.term.TermIds;

/** Answers one request for pages on a replica, and finds what its sender is likely to need next. */
final class PageRead {
  /** The terms of later rows are left to the lexicon, whose messages so many rows amortize. */
  private static final int MAX_DECODED_ROW_COUNT = 4096;

  /** The bound on the rows and prefixes of all levels that are read ahead. */
  private static final int MAX_LEVEL_WORK = 1024;

  private final LocalRead read;
  private final Keyspace keyspace;
  private final IndexOrder order;
  private final Request request;
  private final Star star;
  private final StatementCursor cursor;
  private final RowTermStore.@Nullable AttachmentBuilder attachment;
  private final LongArrayList targets = new LongArrayList();
  private int visitedRowCount;

  PageRead(LocalRead read, Keyspace keyspace, Request request, RowTermStore termStore) {
    this.read = read;
    this.keyspace = keyspace;
    this.request = request;
    order = keyspace.getOrder();
    star = request.star();
    cursor = read.openCursor(order);
    attachment =
        request.needsTerms() && order == IndexOrder.SPO ? termStore.startAttachment() : null;
  }

  /** Returns one page per span. */
  List<Page> readPages(List<Span> spans) {
    List<Page> pages = new ArrayList<>(spans.size());
    int remainingRowCount = request.limit();
    for (int i = 0; i < spans.size(); i++) {
      KeyInterval interval = spans.get(i).interval();
      RunFilter runFilter = request.runFilter();
      Page page =
          runFilter == null
              ? readPage(request.probes().get(i), interval, remainingRowCount)
              : RunPageBuilder.readPage(
                  cursor, interval, runFilter, request.columnMask(), remainingRowCount);
      remainingRowCount -= page.rowCount();
      pages.add(page);
    }
    return pages;
  }

  /** Follows the star's path from the rows read so far, through the nodes that are served here. */
  List<Level> readLevels() {
    List<Level> levels = new ArrayList<>();
    if (targets.isEmpty()) {
      return levels;
    }
    LongOpenHashSet visitedNodes = new LongOpenHashSet();
    for (Probe probe : request.probes()) {
      Prefixes prefixes = probe.prefixes();
      visitedNodes.addAll(
          LongArrayList.wrap(prefixes.columns()[Star.getNodeColumn(order)], prefixes.count()));
    }

    for (int remainingWork = MAX_LEVEL_WORK; ; ) {
      targets.removeIf((long node) -> !visitedNodes.add(node) || !servesNode(node));
      remainingWork -= targets.size() * star.predicates().length;
      if (targets.isEmpty() || remainingWork <= 0) {
        return levels;
      }
      long[] nodes = targets.toLongArray();
      Arrays.sort(nodes);
      targets.clear();
      Page page =
          readPage(new Probe(0, star.createPrefixes(order, nodes)), KeyInterval.ALL, remainingWork);
      if (page.resumeKey() != null) {
        return levels;
      }
      remainingWork -= page.rowCount();
      levels.add(new Level(nodes, page));
    }
  }

  /** Returns the terms in the rows read so far that the query is expected to decode. */
  RowTerms.Attachment buildAttachment() {
    return attachment == null ? RowTerms.Attachment.EMPTY : attachment.buildAttachment();
  }

  private boolean servesNode(long node) {
    Prefixes prefixes = star.createPrefixes(order, new long[] {node});
    return read.getServedSpans()
        .contains(Span.of(keyspace, prefixes.getStart(0), prefixes.getEnd(prefixes.count() - 1)));
  }

  private Page readPage(Probe probe, KeyInterval interval, int limit) {
    PageBuilder builder = new PageBuilder(cursor, probe, limit);
    Page page = builder.readPage(interval, request.columnMask());
    if (attachment != null) {
      int rowCount = Math.min(page.rowCount(), MAX_DECODED_ROW_COUNT - visitedRowCount);
      visitedRowCount += rowCount;
      for (int row = 0; row < rowCount; row++) {
        addTerms(builder.getKey(row), probe.prefixes().length() < Star.TARGET_COLUMN, attachment);
      }
    }
    if (star.followedPredicate() != Star.NO_PREDICATE) {
      for (int row = 0; row < page.rowCount(); row++) {
        if (builder.getValue(row, Star.getPredicateColumn(order)) == star.followedPredicate()) {
          targets.add(builder.getValue(row, Star.TARGET_COLUMN));
        }
      }
    }
    return page;
  }

  /** A read of all predicates has no star, and usually serves to describe its subjects. */
  private void addTerms(
      Key key, boolean readsAllPredicates, RowTermStore.AttachmentBuilder target) {
    if (readsAllPredicates || star.decodesNodes()) {
      target.addTerm(key, key.first());
    }
    if ((request.columnMask() >> Star.TARGET_COLUMN & 1) != 0
        && (readsAllPredicates
            || TermIds.isLiteral(key.third())
            || Arrays.binarySearch(star.decodedPredicates(), key.second()) >= 0)) {
      target.addTerm(key, key.third());
    }
  }
}
