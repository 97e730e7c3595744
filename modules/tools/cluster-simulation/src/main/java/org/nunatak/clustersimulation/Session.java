package org.nunatak.clustersimulation;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.node.Node;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.StatementCursor;

/** One run of a node's process, as clients on that machine use it. */
final class Session {
  private record Request(String name, CompletableFuture<?> result) {}

  private static final RpcMethod<Empty, long[]> SCAN =
      RpcMethod.of("simulation.scan", Empty.class, long[].class);
  private static final int BATCH_ROW_COUNT = 64;

  private final Member member;
  private final Node node;
  private final TappedTransport transport;
  private final EventLoop loop;
  private final RangeReader.Operation<Empty, long[]> scan;
  private final ForwardedLookups forwardedLookups;
  private final Map<Long, Request> pendingRequests = new LinkedHashMap<>();
  private long requestCount;
  private boolean isEnded;

  Session(Member member, Node node, TappedTransport transport) {
    this.member = member;
    this.node = node;
    this.transport = transport;
    Environment environment = member.getMachine().getEnvironment();
    loop = environment.createEventLoop("client");
    scan =
        node.getGateway()
            .getRangeReader()
            .register(
                SCAN, environment.getIoExecutor(), (read, spans, _) -> scanSpans(read, spans));
    forwardedLookups = new ForwardedLookups(node.getGateway());
  }

  /** Returns the keys in {@code spans}, as consecutive columns. */
  static long[] scanSpans(LocalRead read, List<Span> spans) {
    LongArrayList keys = new LongArrayList();
    long[][] columns = new long[IndexOrder.COLUMN_COUNT][BATCH_ROW_COUNT];
    for (Span span : spans) {
      StatementCursor cursor = read.openCursor(span.keyspace().getOrder());
      cursor.seek(Quads.flatten(List.of(span.getStart())), Quads.flatten(List.of(span.getEnd())));
      int rowCount;
      do {
        rowCount = cursor.read(columns, 0, BATCH_ROW_COUNT);
        for (int row = 0; row < rowCount; row++) {
          for (long[] column : columns) {
            keys.add(column[row]);
          }
        }
      } while (rowCount == BATCH_ROW_COUNT);
    }
    return keys.toLongArray();
  }

  Member getMember() {
    return member;
  }

  Node getNode() {
    return node;
  }

  EventLoop getLoop() {
    return loop;
  }

  TappedTransport getTransport() {
    return transport;
  }

  RangeReader.Operation<Empty, long[]> getScan() {
    return scan;
  }

  ForwardedLookups getForwardedLookups() {
    return forwardedLookups;
  }

  boolean isAlive() {
    return !isEnded && member.getMachine().isRunning();
  }

  /** Runs {@code request} in the process. If the process ends first, it fails with a timeout. */
  <T> CompletableFuture<T> call(String name, Function<Gateway, CompletableFuture<T>> request) {
    if (!isAlive()) {
      return CompletableFuture.failedFuture(createEndedException());
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    long number = ++requestCount;
    pendingRequests.put(number, new Request(name, result));
    CompletableFuture.completedFuture(node.getGateway())
        .thenComposeAsync(request, loop)
        .whenComplete((value, failure) ->
            loop.execute(() -> {
              pendingRequests.remove(number);
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(StoreException.from(failure));
              }
            }));
    return result;
  }

  List<String> listPendingRequests() {
    return pendingRequests.values().stream().map(Request::name).toList();
  }

  void end() {
    isEnded = true;
    List.copyOf(pendingRequests.values())
        .forEach(request -> request.result().completeExceptionally(createEndedException()));
    pendingRequests.clear();
  }

  @Override
  public String toString() {
    return member.toString();
  }

  private StoreException createEndedException() {
    return new StoreException(StoreException.Code.TIMEOUT, "the process on " + member + " ended");
  }
}
