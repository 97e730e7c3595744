package org.nunatak.query.distributed;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.nunatak.protocol.Futures;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.distributed.StageMessages.PageRequest;
import org.nunatak.query.distributed.StageMessages.Source;
import org.nunatak.query.distributed.StageMessages.TaskId;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * A session for the simulation. A row is one number. A task passes on the numbers of its scans and
 * inputs, so the result of a correct run holds every scanned number once.
 */
final class ModelSession implements SessionTable.Session {
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(1);

  private static final class LostSourceException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    final transient Peer source;

    LostSourceException(Peer source) {
      this.source = source;
    }
  }

  private final Transport transport;
  private final EventLoop loop;
  private final Duration timePerRow;
  private final boolean allowsInlineOutput;
  private final Map<TaskId, List<long[]>> outputsByTask = new HashMap<>();
  private final Set<TaskId> cancelledTasks = new HashSet<>();
  private long idleNanos;
  private boolean isClosed;

  ModelSession(
      Transport transport, EventLoop loop, Duration timePerRow, boolean allowsInlineOutput) {
    this.transport = transport;
    this.loop = loop;
    this.timePerRow = timePerRow;
    this.allowsInlineOutput = allowsInlineOutput;
  }

  /**
   * A cancelled task loses its rows, or returns none of them, so accepting its result is an error.
   */
  @Override
  public void cancelTask(TaskId taskId) {
    cancelledTasks.add(taskId);
    outputsByTask.remove(taskId);
  }

  /** Returns the slice whose only row is {@code value}. */
  static ScanSlice createSlice(long value) {
    KeyInterval interval = new KeyInterval(new Key(value, 0, 0, 0), new Key(value + 1, 0, 0, 0));
    return new ScanSlice(
        List.of(new ScanKeys(new AccessPath(IndexOrder.SPO, 0), List.of(interval))));
  }

  static CompletableFuture<long[]> pullRows(Transport transport, TaskInput input) {
    List<CompletableFuture<long[]>> pages = new ArrayList<>();
    for (Source source : input.sources()) {
      PageRequest request =
          new PageRequest(
              input.sessionId(),
              source.stageId(),
              source.taskIndexes(),
              input.destination(),
              input.destinationLimit(),
              0,
              1);
      pages.add(
          transport
              .call(source.peer(), StageMessages.READ_PAGE, request, PAGE_TIMEOUT)
              .handle((page, failure) -> {
                if (failure != null || page.length == 0) {
                  throw new LostSourceException(source.peer());
                }
                return page;
              }));
    }
    return Futures.collect(pages)
        .thenApply(pulled ->
            Longs.concat(input.inlineBlocks(), Longs.concat(pulled.toArray(long[][]::new))));
  }

  @Override
  public CompletableFuture<TaskResult> startTask(TaskRequest request) {
    outputsByTask.keySet().removeIf(id -> request.releasedStages().contains(id.stageId()));
    long[] scanned =
        request.scanKeys().stream()
            .flatMap(keys -> keys.intervals().stream())
            .mapToLong(interval -> interval.start().first())
            .toArray();
    return Futures.collect(
            request.inputs().stream().map(input -> pullRows(transport, input)).toList())
        .thenApply(inputs -> Longs.concat(scanned, Longs.concat(inputs.toArray(long[][]::new))))
        .thenCompose(rows ->
            Futures.delay(loop, reserveTime(isRelay(request) ? 1 : rows.length))
                .thenApply(_ ->
                    publishRows(
                        request, cancelledTasks.contains(request.taskId()) ? new long[0] : rows)))
        .exceptionallyCompose(failure ->
            Throwables.getRootCause(failure) instanceof LostSourceException lost
                ? CompletableFuture.completedFuture(TaskResult.fromLostSource(lost.source))
                : CompletableFuture.failedFuture(failure));
  }

  /** Returns the delay until the node has processed its earlier rows and {@code rowCount} more. */
  private Duration reserveTime(int rowCount) {
    idleNanos = Math.max(idleNanos, loop.getNanoTime()) + timePerRow.toNanos() * rowCount;
    return Duration.ofNanos(idleNanos - loop.getNanoTime());
  }

  private static boolean isRelay(TaskRequest request) {
    return request.stageIndex() == TaskRequest.RELAY_STAGE_INDEX;
  }

  private TaskResult publishRows(TaskRequest request, long[] rows) {
    if (isClosed) {
      throw new StoreException(StoreException.Code.CANCELLED, "the session is closed");
    }
    Routing routing = isRelay(request) ? StageSimulationTest.SPREAD : request.outputRouting();
    int[] nodes = routing.destinations()[0];
    List<long[]> parts =
        IntStream.range(0, routing.getDestinationLimit())
            .mapToObj(node ->
                Arrays.stream(rows)
                    .filter(row -> nodes[(int) (row % nodes.length)] == node)
                    .toArray())
            .toList();
    outputsByTask.put(request.taskId(), parts);
    long[] counts = parts.stream().mapToLong(part -> part.length).toArray();
    return createResult(counts, allowsInlineOutput ? parts : List.of());
  }

  static TaskResult createResult(long[] counts, List<long[]> inlineBlocks) {
    return new TaskResult(
        counts, counts, inlineBlocks, new long[0], TaskUsage.NONE, List.of(), null, null);
  }

  @Override
  public long[] readPage(PageRequest request, int pageWordCount) {
    List<long[]> pages = new ArrayList<>();
    for (int taskIndex : request.taskIndexes()) {
      List<long[]> parts = outputsByTask.get(new TaskId(request.stageId(), taskIndex));
      if (parts == null) {
        return new long[0];
      }
      pages.addAll(parts.subList(request.destination(), request.destinationLimit()));
    }
    return Longs.concat(pages.toArray(long[][]::new));
  }

  @Override
  public void closeSession() {
    isClosed = true;
    outputsByTask.clear();
  }
}
