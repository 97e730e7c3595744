package org.nunatak.sparql;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.query.column.ColumnUsage;
import org.nunatak.sparql.evaluation.QueryShape;
import org.nunatak.sparql.inference.InferenceCompiler;

/** Finds the other nodes that should run a query. See journal/forwarded-queries.md. Thread-safe. */
final class QueryRouter {
  /** Running a query here takes about this many times the CPU time that it takes on a holder. */
  private static final int LOCAL_COST_FACTOR = 3;

  private static final Duration MIN_QUEUE_LIMIT = Duration.ofMillis(15);
  private static final int LOCAL_AVERAGE_LENGTH = 16;

  /** Other nodes that have copied the columns of a query. */
  record Holders(List<Long> nodeIds, ShapeHistory history, long maxQueueNanos) {}

  private final Gateway gateway;
  private final InferenceCompiler inference;
  private final ShapeHistory.Table histories = new ShapeHistory.Table();
  private final AtomicLong meanLocalNanos = new AtomicLong();

  QueryRouter(Gateway gateway, InferenceCompiler inference) {
    this.gateway = gateway;
    this.inference = inference;
  }

  /** Returns the shape that would run, or null if its inference is not compiled yet. */
  @Nullable QueryShape findRoutedShape(ParsedQuery query, RequestOptions options) {
    return options.usesInference() ? inference.findRecentShape(query.shape, options) : query.shape;
  }

  /** Returns null unless the query should go to a holder. */
  @Nullable Holders findHolders(ParsedQuery query, RequestOptions options) {
    QueryShape shape = findRoutedShape(query, options);
    // The copies keep no older snapshots.
    if (shape == null || options.snapshot().isPresent()) {
      return null;
    }
    ColumnUsage usage = shape.getColumnUsage();
    List<Long> nodeIds =
        gateway
            .getReadCopies()
            .findHolders(
                usage.getShapeKey(),
                () ->
                    usage.predictColumns(terms ->
                        new RequestDictionary(gateway.getTermResolver(), options.deadline())
                            .findIds(terms, gateway.getKnownTimestamp())));
    if (nodeIds.isEmpty() || nodeIds.contains(gateway.getNodeId())) {
      return null;
    }
    ShapeHistory history = histories.getHistory(usage.getShapeKey());
    long maxQueueNanos =
        Math.max(MIN_QUEUE_LIMIT.toNanos(), LOCAL_COST_FACTOR * meanLocalNanos.get());
    return history.forwarding.tryAcquire() ? new Holders(nodeIds, history, maxQueueNanos) : null;
  }

  /** Returns the nodes, best first, that should coordinate the query in place of this one. */
  List<Long> listDelegates(ParsedQuery query) {
    ClusterState state = gateway.getClusterState();
    // Each node has its own list of the hosts that SERVICE may call.
    if (!state.isDedicatedNode(gateway.getNodeId()) || query.hasService()) {
      return List.of();
    }
    List<Long> dataNodeIds =
        state.getNodes().stream()
            .filter(node -> node.state() == NodeInfo.State.ACTIVE)
            .map(NodeInfo::getNodeId)
            .filter(nodeId -> !state.isDedicatedNode(nodeId))
            .collect(Collectors.toCollection(ArrayList::new));
    // A shape goes to the same few nodes each time, because they have its statistics and its plan.
    Collections.rotate(
        dataNodeIds, Objects.hash(gateway.getNodeId(), query.shape.getColumnUsage().getShapeKey()));
    return List.copyOf(dataNodeIds);
  }

  /** Tells the read copies what a query that has run on this node has cost. */
  void recordLocalRun(
      ParsedQuery query, RequestOptions options, RoundTrace trace, long elapsedNanos) {
    QueryShape shape = findRoutedShape(query, options);
    if (shape == null
        || shape.getColumnUsage().getShapeKey() == ColumnUsage.NO_SHAPE_KEY
        || options.deadline().isLongRequest()) {
      return;
    }
    int callCount = 0;
    for (RoundTrace.Rounds rounds : trace.getRoundsByCause().values()) {
      callCount += rounds.callCount();
    }
    if (callCount > 0) {
      meanLocalNanos.updateAndGet(
          meanNanos -> meanNanos + (elapsedNanos - meanNanos) / LOCAL_AVERAGE_LENGTH);
    }
    ColumnUsage usage = shape.getColumnUsage();
    gateway
        .getReadCopies()
        .recordQuery(usage.getShapeKey(), usage::listColumns, callCount, elapsedNanos);
  }
}
