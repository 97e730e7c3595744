package org.nunatak.sparql;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.context.SnapshotInterval;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.snapshot.SnapshotPredictor;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.query.QueryEngine;
import org.nunatak.query.column.ColumnUsage;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.sparql.evaluation.QueryShape;

/**
 * Sends queries to the nodes that have their columns. This node takes the snapshot, if possible
 * while the query runs, and writes a result only if it is valid at that snapshot. See
 * journal/forwarded-queries.md. Thread-safe.
 */
final class QueryRouter {
  /** Running a query here takes about this many times the CPU time that it takes on a holder. */
  private static final int LOCAL_COST_FACTOR = 3;

  private static final Duration MIN_QUEUE_LIMIT = Duration.ofMillis(15);
  private static final int LOCAL_AVERAGE_LENGTH = 16;

  private final Gateway gateway;
  private final QueryEngine engine;
  private final QueryForwarder forwarder;
  private final SnapshotPredictor predictor;
  private final ShapeHistory.Table histories = new ShapeHistory.Table();
  private final AtomicLong meanLocalNanos = new AtomicLong();

  QueryRouter(Gateway gateway, QueryEngine engine, QueryForwarder forwarder) {
    this.engine = engine;
    this.gateway = gateway;
    this.forwarder = forwarder;
    predictor = gateway.getSnapshotPredictor();
  }

  /** Records the duration of a short query that has read from the replicas. */
  void recordLocalRun(long elapsedNanos) {
    meanLocalNanos.updateAndGet(
        meanNanos -> meanNanos + (elapsedNanos - meanNanos) / LOCAL_AVERAGE_LENGTH);
  }

  /**
   * Writes the result from another node and returns its timestamp, or returns nothing if this node
   * should run the query.
   *
   * @param expandedShape the shape that would run, or null if its inference is not compiled yet
   * @param ticket the gateway's ticket from when the whole request had arrived
   */
  OptionalLong routeQuery(
      ParsedQuery query,
      @Nullable QueryShape expandedShape,
      QueryForwarder.Request request,
      long ticket) {
    ColumnUsage usage = Objects.requireNonNullElse(expandedShape, query.shape).getColumnUsage();
    // The copies keep no older snapshots.
    List<Long> holderIds =
        request.options().snapshot().isPresent() || expandedShape == null
            ? List.of()
            : findHolders(usage, request.options().deadline());
    OptionalLong timestamp =
        holderIds.isEmpty() || holderIds.contains(gateway.getNodeId())
            ? OptionalLong.empty()
            : runOnHolder(
                holderIds, histories.getHistory(usage.getShapeKey()), query, request, ticket);
    ClusterState state = gateway.getClusterState();
    // Each node has its own list of the hosts that SERVICE may call.
    if (timestamp.isPresent()
        || !state.isDedicatedNode(gateway.getNodeId())
        || query.hasService()) {
      return timestamp;
    }
    List<Long> dataNodeIds =
        state.getNodes().stream()
            .filter(node -> node.state() == NodeInfo.State.ACTIVE)
            .map(NodeInfo::getNodeId)
            .filter(nodeId -> !state.isDedicatedNode(nodeId))
            .collect(Collectors.toCollection(ArrayList::new));
    // A shape goes to the same few nodes each time, because they have its statistics and its plan.
    Collections.rotate(dataNodeIds, Objects.hash(gateway.getNodeId(), usage.getShapeKey()));
    return forwarder.streamResult(dataNodeIds, request);
  }

  private List<Long> findHolders(ColumnUsage usage, Deadline deadline) {
    return gateway
        .getReadCopies()
        .findHolders(
            usage.getShapeKey(),
            () ->
                usage.predictColumns(terms ->
                    new RequestDictionary(gateway.getTermResolver(), deadline)
                        .findIds(terms, gateway.getKnownTimestamp())));
  }

  private OptionalLong runOnHolder(
      List<Long> holderIds,
      ShapeHistory history,
      ParsedQuery query,
      QueryForwarder.Request request,
      long ticket) {
    if (!history.forwarding.tryAcquire()) {
      return OptionalLong.empty();
    }
    Deadline deadline = request.options().deadline();
    query.shape.lookUpPredicates(
        engine, new RequestDictionary(gateway.getTermResolver(), deadline), deadline);
    long[] predicates = query.getPredicates(request.options());
    OptionalLong prediction = predictor.predictSnapshot(predicates);
    CompletableFuture<Long> current =
        gateway
            .requestTimestamp(ticket, deadline.getRemaining())
            // A shared round trip may have started before this node heard of the prediction.
            .thenApply(timestamp -> Math.max(timestamp, prediction.orElse(timestamp)));
    HolderRun run = new HolderRun(holderIds, history, predicates, request, current);
    Outcome outcome = Outcome.INVALID;
    if (prediction.isPresent()) {
      outcome = run.runAt(prediction.getAsLong(), true);
    } else if (!current.isDone()
        && !request.options().usesInference()
        && history.speculation.tryAcquire()) {
      // The holder derives the validity from its recorded reads, which would lack the schema.
      outcome = run.runAt(ForwardMessages.HolderRequest.APPLIED_POSITION, true);
      if (outcome != Outcome.REFUSED) {
        history.speculation.recordOutcome(outcome == Outcome.WRITTEN);
      }
    }
    if (outcome == Outcome.INVALID) {
      outcome = run.runAt(Futures.await(current), false);
    }
    return outcome == Outcome.WRITTEN ? OptionalLong.of(current.join()) : OptionalLong.empty();
  }

  private enum Outcome {
    WRITTEN,
    INVALID,
    REFUSED
  }

  private final class HolderRun {
    private final List<Long> holderIds;
    private final ShapeHistory history;
    private final long @Nullable [] predicates;
    private final QueryForwarder.Request request;
    private final CompletableFuture<Long> currentTimestamp;

    HolderRun(
        List<Long> holderIds,
        ShapeHistory history,
        long @Nullable [] predicates,
        QueryForwarder.Request request,
        CompletableFuture<Long> currentTimestamp) {
      this.holderIds = holderIds;
      this.history = history;
      this.predicates = predicates;
      this.request = request;
      this.currentTimestamp = currentTimestamp;
    }

    Outcome runAt(long timestamp, boolean isSpeculative) {
      try (MemoryAccount memory = forwarder.openResultAccount(request.options().deadline())) {
        long maxQueueNanos =
            Math.max(MIN_QUEUE_LIMIT.toNanos(), LOCAL_COST_FACTOR * meanLocalNanos.get());
        QueryForwarder.HolderResult result;
        try {
          result =
              forwarder.fetchResult(
                  holderIds,
                  request,
                  new ForwardMessages.HolderRequest(timestamp, maxQueueNanos),
                  history,
                  memory);
        } catch (StoreException failure) {
          // The query may succeed at the current snapshot.
          if (isSpeculative) {
            return Outcome.INVALID;
          }
          throw failure;
        }
        if (result == null) {
          return Outcome.REFUSED;
        }
        long current = Futures.await(currentTimestamp);
        if (!isValid(result.validity(), current) || !sharesHistory(result.knownPoint())) {
          return Outcome.INVALID;
        }
        result.writeTo(request.sink(), current);
        return Outcome.WRITTEN;
      }
    }

    /** This node's log can extend the {@code validity} of a holder that lags. */
    private boolean isValid(SnapshotInterval validity, long timestamp) {
      return validity.containsTimestamp(timestamp)
          || (predictor.predictSnapshot(predicates).isPresent()
              && Futures.await(predictor.confirmSnapshot(predicates, validity.last(), timestamp)));
    }
  }

  private boolean sharesHistory(Lineage.Point holderPoint) {
    try {
      gateway.getLeaderTracker().checkSharedHistory(holderPoint);
      return true;
    } catch (StoreException _) {
      return false;
    }
  }
}
