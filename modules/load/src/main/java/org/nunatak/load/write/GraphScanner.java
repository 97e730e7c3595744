package org.nunatak.load.write;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.Span;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.RangeReader;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;
import org.nunatak.storage.StatementCursor;

/** Reads all statements of one graph from the cluster, a page at a time. */
public final class GraphScanner implements AutoCloseable {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int PAGE_ROW_COUNT = 1 << 15;
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(1);

  /** The first rows of some spans as quads, and the parts of the spans that follow them. */
  record Page(long[] quads, List<Span> remainingSpans) {}

  private final Gateway gateway;
  private final ExecutorService executor = LoadThreads.createPool("load-scan-", 2);
  private final RangeReader.Operation<Long, Page> pageRead;

  /** Registers its read, so every node must create exactly one. */
  public GraphScanner(Gateway gateway) {
    this.gateway = gateway;
    pageRead =
        gateway
            .getRangeReader()
            .register(
                RpcMethod.ofBulk("load.scanGraph", Long.class, Page.class),
                executor,
                GraphScanner::readPage);
  }

  /** Passes the quads of {@code graphId} at {@code snapshot} to {@code consumer}. Blocks. */
  public void scanGraph(long graphId, long snapshot, Consumer<long[]> consumer) {
    Span graphSpan =
        graphId == IndexOrder.DEFAULT_GRAPH
            ? Span.ofAll(Keyspace.SPO)
            : Span.of(Keyspace.GSPO, new Key(graphId, 0, 0, 0), new Key(graphId + 1, 0, 0, 0));
    Deque<Span> spans = new ArrayDeque<>();
    gateway
        .getClusterState()
        .getRangeMap()
        .findRanges(graphSpan)
        .forEach(range -> spans.add(range.span().intersect(graphSpan)));
    while (!spans.isEmpty()) {
      List<Span> requestedSpans = List.of(spans.remove());
      for (RangeReader.Part<Page> part :
          Retries.awaitWithRetries(
              () -> pageRead.read(snapshot, requestedSpans, _ -> graphId, PAGE_TIMEOUT))) {
        consumer.accept(part.response().quads());
        spans.addAll(part.response().remainingSpans());
      }
    }
  }

  private static Page readPage(LocalRead read, List<Span> spans, long graphId) {
    Span span = spans.getFirst();
    IndexOrder order = span.keyspace().getOrder();
    StatementCursor cursor = read.openCursor(order);
    cursor.seek(span.getStart().toArray(), span.getEnd().toArray());
    long[][] columns = new long[WIDTH][PAGE_ROW_COUNT + 1];
    int rowCount = cursor.read(columns, 0, PAGE_ROW_COUNT + 1);
    List<Span> remainingSpans = new ArrayList<>(spans.subList(1, spans.size()));
    if (rowCount > PAGE_ROW_COUNT) {
      rowCount--;
      Key nextKey =
          new Key(
              columns[0][rowCount],
              columns[1][rowCount],
              columns[2][rowCount],
              columns[3][rowCount]);
      remainingSpans.add(Span.of(span.keyspace(), nextKey, span.getEnd()));
    }
    long[] quads = new long[rowCount * WIDTH];
    int length = 0;
    for (int row = 0; row < rowCount; row++) {
      for (int column = 0; column < WIDTH; column++) {
        quads[length + order.getQuadColumn(column)] = columns[column][row];
      }
      length += quads[length + WIDTH - 1] == graphId ? WIDTH : 0;
    }
    return new Page(Arrays.copyOf(quads, length), remainingSpans);
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
