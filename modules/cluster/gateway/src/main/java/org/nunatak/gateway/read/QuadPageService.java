package org.nunatak.gateway.read;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;

/** The {@link QuadPages} of a node. */
public final class QuadPageService implements QuadPages {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int PAGE_QUAD_LIMIT = 2048;

  /** Bounds the time of a bulk read whose rows are mostly in other graphs. */
  private static final int BULK_ROW_LIMIT = 1 << 18;

  private static final int CURSOR_ROW_COUNT = 32;

  private final GatewayContext context;
  private final RangeReader.Operation<Query, Page> shortRead;
  private final RangeReader.Operation<Query, Page> bulkRead;

  public QuadPageService(GatewayContext context, RangeReader reader) {
    this.context = context;
    shortRead =
        reader.register(
            RpcMethod.of("quads.readPage", Query.class, Page.class),
            Runnable::run,
            this::readLocalPage);
    bulkRead =
        reader.register(
            RpcMethod.ofBulk("quads.scanPage", Query.class, Page.class),
            context.environment().getBulkReadExecutor(),
            this::readLocalPage);
  }

  @Override
  public CompletableFuture<List<Page>> readPages(
      Query query, List<Span> spans, long snapshot, Duration timeout) {
    return (query.isBulk() ? bulkRead : shortRead)
        .read(snapshot, spans, _ -> query, timeout)
        .thenApply(parts -> parts.stream().map(RangeReader.Part::response).toList());
  }

  private Page readLocalPage(LocalRead read, List<Span> spans, Query query) {
    PageBuilder page =
        new PageBuilder(query.graphIds(), query.isBulk() ? BULK_ROW_LIMIT : PAGE_QUAD_LIMIT);
    Map<IndexOrder, StatementCursor> cursors = new EnumMap<>(IndexOrder.class);
    long[][] columns = new long[WIDTH][CURSOR_ROW_COUNT];
    for (Span span : spans) {
      if (page.isFull) {
        page.remainingSpans.add(span);
        continue;
      }
      page.remainingSpanRowCount =
          query.spanRowLimit() == 0 ? Integer.MAX_VALUE : query.spanRowLimit();
      IndexOrder order = span.keyspace().getOrder();
      switch (query.source()) {
        case Stored _ ->
            readStoredRows(
                cursors.computeIfAbsent(
                    order, query.isBulk() ? read::openUnsampledCursor : read::openCursor),
                columns,
                span,
                page);
        case Staged(long loadId) ->
            context
                .replica()
                .scanLoadRows(
                    loadId,
                    order,
                    span.interval(),
                    (key, isRetraction) -> page.addRow(span, key, isRetraction));
        case Changed(long afterTimestamp) -> readChangedRows(read, afterTimestamp, span, page);
      }
    }
    return new Page(page.adds.toLongArray(), page.retractions.toLongArray(), page.remainingSpans);
  }

  private static void readStoredRows(
      StatementCursor cursor, long[][] columns, Span span, PageBuilder page) {
    cursor.seek(span.getStart().toArray(), span.getEnd().toArray());
    int rowCount;
    do {
      rowCount = cursor.read(columns, 0, CURSOR_ROW_COUNT);
      for (int row = 0; row < rowCount; row++) {
        if (!page.addRow(
            span,
            new Key(columns[0][row], columns[1][row], columns[2][row], columns[3][row]),
            false)) {
          return;
        }
      }
    } while (rowCount == CURSOR_ROW_COUNT);
  }

  private void readChangedRows(LocalRead read, long afterTimestamp, Span span, PageBuilder page) {
    context.getState().checkReadable(afterTimestamp);
    StoreView.VersionChunk chunk =
        read.getView()
            .exportDifferences(
                span.keyspace().getOrder(),
                span.interval(),
                afterTimestamp,
                read.getTimestamp(),
                PAGE_QUAD_LIMIT);
    for (SegmentReader reader = new SegmentReader(chunk.data()); reader.next(); ) {
      if (!page.addRow(span, reader.getKey(), reader.isRetraction())) {
        return;
      }
    }
    if (chunk.end().compareTo(span.getEnd()) < 0) {
      page.remainingSpans.add(Span.of(span.keyspace(), chunk.end(), span.getEnd()));
      page.isFull = true;
    }
  }

  private static final class PageBuilder {
    final LongArrayList adds = new LongArrayList();
    final LongArrayList retractions = new LongArrayList();
    final List<Span> remainingSpans = new ArrayList<>();
    int remainingSpanRowCount;
    boolean isFull;
    private final long[] graphIds;
    private final long[] quad = new long[WIDTH];
    private int remainingRowCount;

    PageBuilder(long[] graphIds, int rowLimit) {
      remainingRowCount = rowLimit;
      this.graphIds = graphIds;
    }

    /** Returns false, and ends the span before {@code key}, if it or the page is full. */
    boolean addRow(Span span, Key key, boolean isRetraction) {
      isFull =
          remainingRowCount-- == 0 || adds.size() + retractions.size() == PAGE_QUAD_LIMIT * WIDTH;
      if (isFull || remainingSpanRowCount-- == 0) {
        remainingSpans.add(Span.of(span.keyspace(), key, span.getEnd()));
        return false;
      }
      long[] keyColumns = key.toArray();
      for (int column = 0; column < WIDTH; column++) {
        quad[span.keyspace().getOrder().getQuadColumn(column)] = keyColumns[column];
      }
      if (graphIds.length == 0 || Arrays.binarySearch(graphIds, quad[WIDTH - 1]) >= 0) {
        LongArrayList quads = isRetraction ? retractions : adds;
        quads.addElements(quads.size(), quad);
      }
      return true;
    }
  }
}
