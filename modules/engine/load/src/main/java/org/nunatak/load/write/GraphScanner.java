package org.nunatak.load.write;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.QuadPages;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;

/** Reads all statements of some graphs, or their changes, from the cluster, a page at a time. */
public final class GraphScanner implements AutoCloseable {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  public static final int PAGE_ROW_COUNT = 1 << 15;
  private static final int REQUEST_SPAN_COUNT = 4096;
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(1);

  /** The first rows of some spans as quads, and the parts of the spans that follow them. */
  record Page(long[] quads, List<Span> remainingSpans) {}

  /**
   * The net changes after a pinned snapshot.
   *
   * @param graphIds in ascending order, or null for all graphs
   * @param isOneCommit whether to select only the changes of the next position, and to fail with
   *     {@code CONFLICT} if a later commit has written one of their statements
   */
  public record ChangeSelection(
      long earlierSnapshot, long @Nullable [] graphIds, boolean isOneCommit) {}

  private final Gateway gateway;
  private final ExecutorService executor = LoadThreads.createPool("load-scan-", 2);
  private final RangeReader.Operation<Empty, Page> pageRead;
  private final RangeReader.Operation<ChangeSelection, QuadPages.Page> changeRead;

  /** Registers its reads, so every node must create exactly one. */
  public GraphScanner(Gateway gateway) {
    this.gateway = gateway;
    pageRead =
        gateway
            .getRangeReader()
            .register(
                RpcMethod.ofBulk("load.scanGraph", Empty.class, Page.class),
                executor,
                (read, spans, _) -> readPage(read, spans));
    changeRead =
        gateway
            .getRangeReader()
            .register(
                RpcMethod.ofBulk("load.scanChanges", ChangeSelection.class, QuadPages.Page.class),
                executor,
                GraphScanner::readChangePage);
  }

  /** Passes the quads of {@code graphIds}, which ascend, to {@code consumer}. Blocks. */
  public void scanGraphs(long[] graphIds, long snapshot, Consumer<long[]> consumer) {
    scanGraphs(graphIds, snapshot, Deadline.createUnlimited(), consumer);
  }

  public void scanGraphs(
      long[] graphIds, long snapshot, Deadline deadline, Consumer<long[]> consumer) {
    Deque<List<Span>> requests = planRequests(graphIds);
    while (!requests.isEmpty()) {
      requests.addAll(scanPage(requests.remove(), snapshot, deadline, consumer));
    }
  }

  /** Returns the spans of {@code graphIds}, which ascend, in groups that each lie in one range. */
  public Deque<List<Span>> planRequests(long[] graphIds) {
    return planRequests(listSpans(graphIds));
  }

  /** Returns the spans that {@link #scanPage} reads for {@code graphIds}. */
  public static List<Span> listSpans(long[] graphIds) {
    return Arrays.stream(graphIds)
        .mapToObj(graphId ->
            graphId == IndexOrder.DEFAULT_GRAPH
                ? Span.ofAll(Keyspace.SPO)
                : Span.of(Keyspace.GSPO, new Key(graphId, 0, 0, 0), new Key(graphId + 1, 0, 0, 0)))
        .toList();
  }

  /** Like the other form, for sorted and disjoint {@code spans}. */
  public Deque<List<Span>> planRequests(List<Span> spans) {
    RangeMap rangeMap = gateway.getClusterState().getRangeMap();
    Map<Span, List<Span>> spansByRange = new LinkedHashMap<>();
    for (Span span : spans) {
      rangeMap
          .findRanges(span)
          .forEach(range ->
              spansByRange
                  .computeIfAbsent(range.span(), _ -> new ArrayList<>())
                  .add(range.span().intersect(span)));
    }
    Deque<List<Span>> requests = new ArrayDeque<>();
    spansByRange
        .values()
        .forEach(rangeSpans -> requests.addAll(Lists.partition(rangeSpans, REQUEST_SPAN_COUNT)));
    return requests;
  }

  /**
   * Passes the first quads of one request to {@code consumer}, and returns the requests for the
   * others. Blocks.
   */
  public List<List<Span>> scanPage(
      List<Span> request, long snapshot, Deadline deadline, Consumer<long[]> consumer) {
    return readPages(
        pageRead,
        Empty.INSTANCE,
        request,
        snapshot,
        deadline,
        page -> {
          consumer.accept(page.quads());
          return page.remainingSpans();
        });
  }

  /**
   * Like {@link #scanPage}, for the added and the retracted quads of {@code selection}. Needs
   * cluster version 6.
   */
  public List<List<Span>> scanChangePage(
      List<Span> request,
      long snapshot,
      ChangeSelection selection,
      Deadline deadline,
      BiConsumer<long[], long[]> consumer) {
    return readPages(
        changeRead,
        selection,
        request,
        snapshot,
        deadline,
        page -> {
          consumer.accept(page.adds(), page.retractions());
          return page.remainingSpans();
        });
  }

  /** {@code pageHandler} returns the spans that follow a page. */
  private <Q, R> List<List<Span>> readPages(
      RangeReader.Operation<Q, R> operation,
      Q query,
      List<Span> request,
      long snapshot,
      Deadline deadline,
      Function<R, List<Span>> pageHandler) {
    deadline.checkActive();
    List<Span> requestedSpans = List.copyOf(request);
    CompletableFuture<List<RangeReader.Part<R>>> parts =
        gateway
            .getRetrier()
            .retryAsync(
                RetryPolicy.BULK,
                deadline,
                () -> operation.read(snapshot, requestedSpans, _ -> query, PAGE_TIMEOUT));
    return Futures.await(parts, deadline).stream()
        .map(part -> pageHandler.apply(part.response()))
        .filter(remainingSpans -> !remainingSpans.isEmpty())
        .toList();
  }

  private static QuadPages.Page readChangePage(
      LocalRead read, List<Span> spans, ChangeSelection selection) {
    IndexOrder order = spans.getFirst().keyspace().getOrder();
    long[] graphIds = selection.graphIds();
    LongArrayList adds = new LongArrayList();
    LongArrayList retractions = new LongArrayList();
    long[] quad = new long[WIDTH];
    long lastPosition =
        selection.isOneCommit() ? selection.earlierSnapshot() + 1 : read.getTimestamp();
    Predicate<long[]> hasLaterVersion =
        read.getView().createChangeTest(lastPosition, read.getTimestamp(), List.of());
    Deque<Span> remainingSpans = new ArrayDeque<>(spans);
    boolean isFull = false;
    while (!isFull && !remainingSpans.isEmpty()) {
      Span span = remainingSpans.remove();
      StoreView.VersionChunk chunk =
          read.getView()
              .exportDifferences(
                  order,
                  span.interval(),
                  selection.earlierSnapshot(),
                  lastPosition,
                  PAGE_ROW_COUNT);
      for (SegmentReader reader = new SegmentReader(chunk.data()); reader.next(); ) {
        for (int column = 0; column < WIDTH; column++) {
          quad[order.getQuadColumn(column)] = reader.getColumn(column);
        }
        if (graphIds == null || Arrays.binarySearch(graphIds, quad[WIDTH - 1]) >= 0) {
          if (selection.isOneCommit() && hasLaterVersion.test(quad)) {
            throw new StoreException(
                StoreException.Code.CONFLICT, "a later commit wrote a statement of the undone one");
          }
          LongArrayList quads = reader.isRetraction() ? retractions : adds;
          quads.addElements(quads.size(), quad);
        }
      }
      isFull = adds.size() + retractions.size() >= PAGE_ROW_COUNT * WIDTH;
      if (chunk.end().compareTo(span.getEnd()) < 0) {
        remainingSpans.addFirst(Span.of(span.keyspace(), chunk.end(), span.getEnd()));
        isFull = true;
      }
    }
    return new QuadPages.Page(
        adds.toLongArray(), retractions.toLongArray(), List.copyOf(remainingSpans));
  }

  /** Of the subject order, it returns only the default graph. */
  private static Page readPage(LocalRead read, List<Span> spans) {
    IndexOrder order = spans.getFirst().keyspace().getOrder();
    StatementCursor cursor = read.openCursor(order);
    long[][] columns = new long[WIDTH][PAGE_ROW_COUNT + 1];
    Deque<Span> remainingSpans = new ArrayDeque<>(spans);
    int rowCount = 0;
    while (rowCount < PAGE_ROW_COUNT && !remainingSpans.isEmpty()) {
      Span span = remainingSpans.remove();
      cursor.seek(span.getStart().toArray(), span.getEnd().toArray());
      rowCount += cursor.read(columns, rowCount, PAGE_ROW_COUNT + 1 - rowCount);
      if (rowCount > PAGE_ROW_COUNT) {
        rowCount--;
        Key nextKey =
            new Key(
                columns[0][rowCount],
                columns[1][rowCount],
                columns[2][rowCount],
                columns[3][rowCount]);
        remainingSpans.addFirst(Span.of(span.keyspace(), nextKey, span.getEnd()));
      }
    }
    long[] quads = new long[rowCount * WIDTH];
    int length = 0;
    for (int row = 0; row < rowCount; row++) {
      for (int column = 0; column < WIDTH; column++) {
        quads[length + order.getQuadColumn(column)] = columns[column][row];
      }
      if (order == IndexOrder.GSPO || quads[length + WIDTH - 1] == IndexOrder.DEFAULT_GRAPH) {
        length += WIDTH;
      }
    }
    return new Page(Arrays.copyOf(quads, length), List.copyOf(remainingSpans));
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
