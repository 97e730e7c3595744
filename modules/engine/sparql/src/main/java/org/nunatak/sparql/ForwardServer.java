package org.nunatak.sparql;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.HandlerQueue;
import org.nunatak.runtime.StoreException;

/** Runs the queries that other nodes forward to this one. Thread-safe. */
final class ForwardServer {
  /** Beyond this many queries a node refuses, so that their senders use another one. */
  private static final int MAX_QUERY_COUNT = 256;

  /** A sender that is suspected for this long will not ask for the rest of its result. */
  private static final Duration SENDER_TIMEOUT = Duration.ofSeconds(5);

  /** Writes the result of a query to {@code result}. */
  @FunctionalInterface
  interface QueryHandler {
    void runQuery(
        ForwardMessages.Query query,
        RequestOptions options,
        long ticket,
        ResultFormat format,
        ForwardedResult result);
  }

  private final Gateway gateway;
  private final long prefixHash;
  private final QueryHandler handler;
  private final Map<Long, ForwardedResult> resultsById = new ConcurrentHashMap<>();

  private final HandlerQueue threads = new HandlerQueue(Thread::startVirtualThread);

  private boolean isStopping;

  ForwardServer(Gateway gateway, long prefixHash, QueryHandler handler) {
    this.gateway = gateway;
    this.prefixHash = prefixHash;
    this.handler = handler;
  }

  void registerMethods() {
    Transport transport = gateway.getTransport();
    transport.register(ForwardMessages.START, Runnable::run, this::startQuery);
    transport.register(
        ForwardMessages.CONTINUE,
        Runnable::run,
        queryId -> {
          ForwardedResult result = resultsById.get(queryId);
          return result == null
              ? createRefusal("the node that ran the query has lost its result")
              : result.requestPart();
        });
    transport.register(
        ForwardMessages.CANCEL,
        Runnable::run,
        queryId -> {
          ForwardedResult result = resultsById.get(queryId);
          if (result != null) {
            result.getDeadline().cancel();
          }
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  /** Makes the senders of further queries use other nodes. */
  synchronized void refuseQueries() {
    isStopping = true;
  }

  /** Waits until all accepted queries have sent their results, or {@code deadline} has passed. */
  void waitForQueries(Deadline deadline) {
    while (!resultsById.isEmpty() && !deadline.hasPassed()) {
      Uninterruptibles.sleepUninterruptibly(Deadline.CHECK_INTERVAL);
    }
  }

  private synchronized boolean tryAddResult(long queryId, ForwardedResult result) {
    if (!isStopping) {
      resultsById.put(queryId, result);
    }
    return !isStopping;
  }

  private CompletableFuture<ForwardMessages.Part> startQuery(ForwardMessages.Query query) {
    if (query.options().prefixHash() != prefixHash) {
      return createRefusal("the node has other default prefixes");
    }
    if (resultsById.size() >= MAX_QUERY_COUNT) {
      return createRefusal("the node already runs %d forwarded queries".formatted(MAX_QUERY_COUNT));
    }
    long ticket = gateway.getSnapshotTicket();
    Deadline deadline =
        Deadline.startRequest(
            Duration.ofNanos(query.timeoutNanos()),
            gateway.getMemory().openRequest(query.memoryUser()));
    ForwardedResult result =
        new ForwardedResult(
            deadline, query.options().isForSpreadsheets(), createSenderCheck(query.senderId()));
    if (!tryAddResult(query.id(), result)) {
      deadline.getMemory().close();
      return createRefusal("the node is shutting down");
    }
    CompletableFuture<ForwardMessages.Part> firstPart = result.requestPart();
    threads.addHandler(() -> runQuery(query, ticket, result));
    return firstPart;
  }

  private void runQuery(ForwardMessages.Query query, long ticket, ForwardedResult result) {
    ForwardMessages.Options options = query.options();
    Long snapshot = options.snapshot();
    try (var _ = result.getDeadline().getMemory()) {
      handler.runQuery(
          query,
          new RequestOptions(
              result.getDeadline(),
              snapshot == null ? OptionalLong.empty() : OptionalLong.of(snapshot),
              null,
              options.defaultGraphs(),
              options.namedGraphs(),
              options.unionGraph(),
              options.baseIri(),
              query.user(),
              GraphAccess.createReadOnly(options.readableGraphs()),
              options.usesInference()),
          ticket,
          options.format(),
          result);
      result.sendPart(true);
    } catch (RuntimeException | Error failure) {
      result.sendFailure(StoreException.from(failure));
      if (failure instanceof Error) {
        throw failure;
      }
      try {
        result.waitForRequest();
      } catch (StoreException _) {
        // The sender has given up as well.
      }
    } finally {
      resultsById.remove(query.id());
    }
  }

  /**
   * The check runs once per {@link Deadline#CHECK_INTERVAL} while the result waits for its sender.
   */
  private BooleanSupplier createSenderCheck(long senderId) {
    AtomicInteger suspicionCount = new AtomicInteger();
    return () ->
        suspicionCount.updateAndGet(
                count -> gateway.getLeaderTracker().isSuspected(senderId) ? count + 1 : 0)
            > SENDER_TIMEOUT.dividedBy(Deadline.CHECK_INTERVAL);
  }

  private static CompletableFuture<ForwardMessages.Part> createRefusal(String reason) {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Code.UNAVAILABLE, reason));
  }
}
