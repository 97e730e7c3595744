package org.nunatak.gateway.bulk;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.ChangeTally;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StatementCursor;

/**
 * Has the replicas compare sealed loads with snapshots, and count graphs. Thread-safe; does not
 * block.
 */
final class SealedChanges {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int BATCH_ROW_COUNT = 1024;
  private static final int COUNTED_ROWS_PER_READ = 1 << 22;
  private static final int RETURNED_ROWS_PER_READ = 1 << 13;
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  /** What a read visits. */
  enum Mode {
    /** Counts the rows of a load. Those of a replacement are net changes at its base snapshot. */
    COUNT_ROWS,
    /** Counts the rows of a load that differ from the snapshot. */
    COUNT_CHANGES,
    /** Returns those rows. */
    LIST_CHANGES,
    /**
     * Counts the statements of named graphs in GSPO, and those of the default graph in SPO, as
     * added.
     */
    COUNT_STORED
  }

  record Request(Mode mode, long loadId) {}

  record Page(ChangeCounts counts, long[] adds, long[] retractions, List<Span> remainingSpans) {}

  private final GatewayContext context;
  private final RangeReader.Operation<Request, Page> pageRead;

  SealedChanges(GatewayContext context, RangeReader reader) {
    this.context = context;
    pageRead =
        reader.register(
            RpcMethod.ofBulk("load.readChanges", Request.class, Page.class),
            context.environment().getBulkReadExecutor(),
            (read, spans, request) -> new PageReader(read, request).readPage(spans));
  }

  /**
   * Counts the changes of {@code load} with its correction, which must be that at {@code snapshot}.
   */
  CompletableFuture<ChangeCounts> countLoad(LogRecord.Publish load, Mode mode, long snapshot) {
    ChangeTally tally = new ChangeTally();
    if (load.correction() != null) {
      tally.addQuads(load.correction().adds(), /* areRetractions= */ false);
      tally.addQuads(load.correction().retractions(), /* areRetractions= */ true);
    }
    return countSpans(new Request(mode, load.loadId()), listSubjectSpans(load), snapshot, tally);
  }

  /** Returns the statements of each of {@code graphIds} that has any. */
  CompletableFuture<Map<Long, Long>> countGraphs(List<Long> graphIds, long snapshot) {
    List<Span> spans =
        Lists.transform(
            graphIds,
            id ->
                id == IndexOrder.DEFAULT_GRAPH
                    ? Span.ofAll(Keyspace.SPO)
                    : Span.of(Keyspace.GSPO, new Key(id, 0, 0, 0), new Key(id + 1, 0, 0, 0)));
    return countSpans(new Request(Mode.COUNT_STORED, 0), spans, snapshot, new ChangeTally())
        .thenApply(counts ->
            counts.graphs().stream()
                .collect(
                    Collectors.toMap(
                        ChangeCounts.GraphCounts::graphId, ChangeCounts.GraphCounts::addedCount)));
  }

  static List<Span> listSubjectSpans(LogRecord.Publish load) {
    return load.spans().stream()
        .map(LogRecord.StagedSpan::span)
        .filter(span -> span.keyspace() == Keyspace.SPO)
        .toList();
  }

  CompletableFuture<List<Page>> readPages(Request request, List<Span> spans, long snapshot) {
    return pageRead
        .read(snapshot, SpanSet.of(spans).getSpans(), _ -> request, READ_TIMEOUT)
        .thenApply(parts -> Lists.transform(parts, RangeReader.Part::response));
  }

  private CompletableFuture<ChangeCounts> countSpans(
      Request request, List<Span> spans, long snapshot, ChangeTally tally) {
    if (spans.isEmpty()) {
      return CompletableFuture.completedFuture(tally.getCounts(snapshot));
    }
    return readPages(request, spans, snapshot)
        .thenComposeAsync(
            pages -> {
              pages.forEach(page -> tally.addCounts(page.counts()));
              return countSpans(
                  request,
                  pages.stream().flatMap(page -> page.remainingSpans().stream()).toList(),
                  snapshot,
                  tally);
            },
            context.environment().getBackgroundExecutor());
  }

  /** Answers one request on a replica. */
  private final class PageReader {
    private final LocalRead read;
    private final Request request;
    private final ChangeTally tally = new ChangeTally();
    private final LongArrayList adds = new LongArrayList();
    private final LongArrayList retractions = new LongArrayList();
    private final List<Span> remainingSpans = new ArrayList<>();
    private final long[][] columns = new long[WIDTH][BATCH_ROW_COUNT];
    private final boolean[] areRetractions = new boolean[BATCH_ROW_COUNT];
    private final int[] presentRows = new int[BATCH_ROW_COUNT];
    private final Map<IndexOrder, StatementCursor> cursorsByOrder = new EnumMap<>(IndexOrder.class);
    private int batchRowCount;
    private int remainingRowCount;

    PageReader(LocalRead read, Request request) {
      this.read = read;
      this.request = request;
      remainingRowCount =
          request.mode() == Mode.LIST_CHANGES ? RETURNED_ROWS_PER_READ : COUNTED_ROWS_PER_READ;
    }

    Page readPage(List<Span> spans) {
      for (Span span : spans) {
        if (remainingRowCount <= 0) {
          remainingSpans.add(span);
        } else if (request.mode() == Mode.COUNT_STORED) {
          countStoredRows(span);
        } else {
          readLoadRows(span);
        }
      }
      return new Page(
          tally.getCounts(read.getTimestamp()),
          adds.toLongArray(),
          retractions.toLongArray(),
          remainingSpans);
    }

    private StatementCursor getCursor(IndexOrder order) {
      return cursorsByOrder.computeIfAbsent(order, read::openUnsampledCursor);
    }

    private void countStoredRows(Span span) {
      boolean isDefaultGraph = span.keyspace() == Keyspace.SPO;
      StatementCursor cursor = getCursor(span.keyspace().getOrder());
      cursor.seek(span.getStart().toArray(), span.getEnd().toArray());
      int rowCount;
      do {
        rowCount = cursor.read(columns, 0, BATCH_ROW_COUNT);
        remainingRowCount -= rowCount;
        for (int row = 0; row < rowCount; row++) {
          long graphId = columns[isDefaultGraph ? WIDTH - 1 : 0][row];
          if (!isDefaultGraph || graphId == IndexOrder.DEFAULT_GRAPH) {
            tally.addChange(graphId, /* isRetraction= */ false);
          }
        }
      } while (rowCount == BATCH_ROW_COUNT && remainingRowCount > 0);
      if (rowCount == BATCH_ROW_COUNT) {
        int last = rowCount - 1;
        Key next =
            new Key(columns[0][last], columns[1][last], columns[2][last], columns[3][last])
                .getSuccessor();
        if (next.compareTo(span.getEnd()) < 0) {
          remainingSpans.add(Span.of(span.keyspace(), next, span.getEnd()));
        }
      }
    }

    private void readLoadRows(Span span) {
      long loadId = request.loadId();
      // Otherwise the caller would look for the seal of a published load on one replica after
      // another.
      if (loadId <= context.replica().getAppliedPosition()
          && !context.getState().isLoadOpen(loadId)) {
        throw new StoreException(
            StoreException.Code.CANCELLED, "load %d is not open".formatted(loadId));
      }
      context
          .replica()
          .scanLoadRows(
              loadId,
              IndexOrder.SPO,
              span.interval(),
              (key, isRetraction) -> {
                if (remainingRowCount-- == 0) {
                  remainingSpans.add(Span.of(Keyspace.SPO, key, span.getEnd()));
                  return false;
                }
                addLoadRow(key, isRetraction);
                return true;
              });
      compareBatch();
    }

    private void addLoadRow(Key key, boolean isRetraction) {
      if (request.mode() == Mode.COUNT_ROWS) {
        tally.addChange(key.fourth(), isRetraction);
        return;
      }
      columns[0][batchRowCount] = key.first();
      columns[1][batchRowCount] = key.second();
      columns[2][batchRowCount] = key.third();
      columns[3][batchRowCount] = key.fourth();
      areRetractions[batchRowCount++] = isRetraction;
      if (batchRowCount == BATCH_ROW_COUNT) {
        compareBatch();
      }
    }

    private void compareBatch() {
      StatementCursor cursor = getCursor(IndexOrder.SPO);
      cursor.seekPrefixes(columns, WIDTH, 0, batchRowCount);
      int presentCount = cursor.readMatches(new long[WIDTH][], presentRows, 0, BATCH_ROW_COUNT);
      for (int row = 0, match = 0; row < batchRowCount; row++) {
        boolean isPresent = match < presentCount && presentRows[match] == row;
        match += isPresent ? 1 : 0;
        if (isPresent == areRetractions[row]) {
          tally.addChange(columns[WIDTH - 1][row], isPresent);
          for (int column = 0; request.mode() == Mode.LIST_CHANGES && column < WIDTH; column++) {
            (isPresent ? retractions : adds).add(columns[column][row]);
          }
        }
      }
      batchRowCount = 0;
    }
  }
}
