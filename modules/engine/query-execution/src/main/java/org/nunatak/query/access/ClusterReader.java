package org.nunatak.query.access;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.ClusterSource.SpanResult;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.RunCounts;

/**
 * Reads spans in pages, from all their nodes at once, and returns the rows in key order. Each page
 * names the key at which it ended, so the next one may come from another replica.
 */
final class ClusterReader implements RowReader {
  static final int FIRST_PAGE_ROW_COUNT = 2048;
  private static final int MAX_PAGE_ROW_COUNT = 65_536;
  private static final int MAX_SHORT_PREFIX_COUNT = 2048;
  private static final int MAX_PAGED_LOCAL_PREFIX_COUNT = 256;
  private static final int ROWS_PER_PREFIX = 4;
  private static final int MAX_BUFFERED_ROW_COUNT = 131_072;

  /** A scan reads few ranges ahead, because a LIMIT may end it. */
  private static final int MAX_SCAN_SPAN_COUNT = 16;

  /** A span whose rows are in {@code page}, or are still to be read if that is null. */
  private record Piece(Span span, @Nullable Page page) {}

  private final ClusterSource source;
  private final IndexOrder order;
  private final Keyspace keyspace;
  private final Star star;
  private final IdentityHashMap<LocalData.Store, RowReader> localReaders = new IdentityHashMap<>(2);
  private @Nullable Long filterHint;
  private @Nullable RunFilter runFilter;
  private @Nullable RunCounts runCounts;
  private @Nullable RowReader delegate;
  private ArrayDeque<Piece> pieces = new ArrayDeque<>();
  private Prefixes prefixes = Prefixes.EMPTY_PREFIX;
  private int pageOffset;
  private int pageRowLimit = FIRST_PAGE_ROW_COUNT;

  ClusterReader(ClusterSource source, IndexOrder order, Star star) {
    this.star = star;
    this.source = source;
    this.order = order;
    this.keyspace = Keyspace.of(order);
  }

  @Override
  public void seekPrefixes(Prefixes newPrefixes, int firstIndex) {
    RowReader local =
        startRead(source.coverPrefixes(keyspace, newPrefixes, firstIndex), newPrefixes);
    if (local != null) {
      local.seekPrefixes(newPrefixes, firstIndex);
    } else {
      // A retry may build its request after the caller has reused the columns.
      prefixes = newPrefixes.copyRange(0, newPrefixes.count());
    }
  }

  @Override
  public void seekIntervals(List<KeyInterval> intervals) {
    prefixes = Prefixes.EMPTY_PREFIX;
    RowReader local = startRead(source.cutIntervals(keyspace, intervals), prefixes);
    if (local != null) {
      local.seekIntervals(intervals);
    }
  }

  @Override
  public void setFilterHint(long value) {
    filterHint = value;
    localReaders.values().forEach(reader -> reader.setFilterHint(value));
  }

  private RowReader openLocalReader(LocalData.Store store) {
    RowReader reader = store.source().openReader(order);
    if (filterHint != null) {
      reader.setFilterHint(filterHint);
    }
    if (runCounts != null) {
      reader.setRunCounts(runCounts);
    }
    return reader;
  }

  @Override
  public void setRunCounts(RunCounts counts) {
    runCounts = counts;
  }

  @Override
  public boolean setRunFilter(RunFilter filter) {
    runFilter = filter;
    return true;
  }

  @Override
  public void expectManyRows() {
    pageRowLimit = MAX_PAGE_ROW_COUNT;
  }

  private void clearRead() {
    pieces.clear();
    pageOffset = 0;
    delegate = null;
  }

  /** Starts a read of {@code spans}, and returns the local reader if it serves all of them. */
  private @Nullable RowReader startRead(List<Span> spans, Prefixes probes) {
    clearRead();
    LocalData.Store store = findDirectStore(spans, probes);
    if (store != null) {
      delegate = localReaders.computeIfAbsent(store, this::openLocalReader);
    } else {
      spans.forEach(span -> pieces.add(new Piece(span, null)));
    }
    return delegate;
  }

  @Override
  public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
    if (delegate != null) {
      return delegate.readRows(columns, prefixIndexes, limit);
    }
    int rowCount = 0;
    while (rowCount < limit && !pieces.isEmpty()) {
      Page page = pieces.getFirst().page();
      if (page == null) {
        fetchPages(columns);
        continue;
      }
      int count = Math.min(limit - rowCount, page.rowCount() - pageOffset);
      page.copyRows(pageOffset, count, columns, prefixIndexes, rowCount);
      rowCount += count;
      pageOffset += count;
      if (pageOffset == page.rowCount()) {
        pieces.removeFirst();
        pageOffset = 0;
      }
    }
    return rowCount;
  }

  private void fetchPages(long[] @Nullable [] columns) {
    int columnMask = 0;
    for (int column = 0; column < columns.length; column++) {
      columnMask |= columns[column] == null ? 0 : 1 << column;
    }
    List<SpanResult<Page>> results = readOrReusePages(selectSpans(), columnMask);
    ArrayDeque<Piece> newPieces = new ArrayDeque<>();
    int next = 0;
    for (Piece piece : pieces) {
      int first = next;
      for (; next < results.size() && piece.page() == null; next++) {
        if (!piece.span().overlaps(results.get(next).span())) {
          break;
        }
        addPage(results.get(next), newPieces);
      }
      if (next == first) {
        newPieces.add(piece);
      }
    }
    pieces = newPieces;
  }

  /** Patterns that describe the same subjects in different graphs read the same keys. */
  private List<SpanResult<Page>> readOrReusePages(List<Span> spans, int columnMask) {
    Supplier<List<SpanResult<Page>>> read = () -> requestPages(prefixes, spans, columnMask);
    return order == IndexOrder.SPO
            && prefixes.length() == 1
            && prefixes.count() <= MAX_PAGED_LOCAL_PREFIX_COUNT
            && runFilter == null
            && pageRowLimit == FIRST_PAGE_ROW_COUNT
        ? source.getLastSubjectRead().getPages(prefixes, spans, columnMask, read)
        : read.get();
  }

  /** Returns whether a read of {@code probes} would use a local cursor, and no pages. */
  boolean readsDirectly(Prefixes probes, int firstIndex) {
    return findDirectStore(source.coverPrefixes(keyspace, probes, firstIndex), probes) != null;
  }

  /** A few subjects of this node's replica are read in pages too, which bring their terms. */
  private LocalData.@Nullable Store findDirectStore(List<Span> spans, Prefixes probes) {
    LocalData.Store store = source.getLocalData().findStore(spans);
    boolean needsPages =
        store != null
            && store.isReplica()
            && order == IndexOrder.SPO
            && probes.length() > 0
            && probes.count() <= MAX_PAGED_LOCAL_PREFIX_COUNT
            && source.needsTerms();
    return needsPages ? null : store;
  }

  /**
   * Returns all columns after {@code probes} in one round. If that does not suffice, it returns
   * null and leaves this reader at the start of a read of {@code probes}, with the pages that it
   * has.
   */
  @Nullable List<Page> readInOneRound(Prefixes probes) {

    List<SpanResult<Page>> results =
        requestPages(probes, source.coverPrefixes(keyspace, probes, 0), star.getColumnMask());
    if (Iterables.all(results, result -> result.value().resumeKey() == null)) {
      return Lists.transform(results, SpanResult::value);
    }
    clearRead();
    prefixes = probes;
    results.forEach(result -> addPage(result, pieces));
    return null;
  }

  /** Starts a read of one {@code prefix}, whose first rows are all columns in {@code firstPage}. */
  void resumeRead(Prefixes prefix, Page firstPage) {
    clearRead();
    prefixes = prefix.copyRange(0, 1);
    Key resumeKey = requireNonNull(firstPage.resumeKey());
    pieces.add(new Piece(Span.of(keyspace, prefix.getStart(0), resumeKey), firstPage));
    if (resumeKey.compareTo(prefix.getEnd(0)) < 0) {
      source
          .cutIntervals(keyspace, List.of(new KeyInterval(resumeKey, prefix.getEnd(0))))
          .forEach(span -> pieces.add(new Piece(span, null)));
    }
    pageRowLimit = Math.max(pageRowLimit, 8 * FIRST_PAGE_ROW_COUNT);
  }

  private List<SpanResult<Page>> requestPages(Prefixes probes, List<Span> spans, int columnMask) {
    int limit = pageRowLimit + ROWS_PER_PREFIX * probes.count();
    boolean isShort =
        pageRowLimit == FIRST_PAGE_ROW_COUNT && probes.count() <= MAX_SHORT_PREFIX_COUNT;
    boolean needsTerms = isShort && source.needsTerms();
    return source.readSpans(
        isShort ? source.getOperations().shortRead : source.getOperations().bulkRead,
        (read, group, request) ->
            new PageRead(source.getOperations(), read, needsTerms).readPages(group, request),
        spans,
        group ->
            Request.create(probes, group, columnMask, limit, star)
                .withOptions(probes.count() == 1 ? runFilter : null, needsTerms),
        reply -> {
          source.getOperations().termAttachments.acceptAttachment(reply.terms());
          return reply.pages();
        });
  }

  /** Returns the unread spans to request: only the first while many later rows are buffered. */
  private List<Span> selectSpans() {
    List<Span> spans = new ArrayList<>();
    int bufferedRowCount = 0;
    for (Piece piece : pieces) {
      if (piece.page() != null) {
        bufferedRowCount += piece.page().rowCount();
      } else if (prefixes.count() > 1 || spans.size() < MAX_SCAN_SPAN_COUNT) {
        spans.add(piece.span());
      }
    }
    return bufferedRowCount > MAX_BUFFERED_ROW_COUNT ? List.of(spans.getFirst()) : spans;
  }

  private void addPage(SpanResult<Page> result, ArrayDeque<Piece> target) {
    Span span = result.span();
    if (result.value().rowCount() > 0) {
      target.add(new Piece(span, result.value()));
    }
    Key resumeKey = result.value().resumeKey();
    if (resumeKey != null && resumeKey.compareTo(span.getEnd()) < 0) {
      target.add(new Piece(Span.of(keyspace, resumeKey, span.getEnd()), null));
      pageRowLimit = Math.min(MAX_PAGE_ROW_COUNT, 8 * pageRowLimit);
    }
  }
}
