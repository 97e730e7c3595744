package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.ForwardedReads;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.node.LocalCluster;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Keyspace;
import org.nunatak.query.table.MemoryLimits;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/** In-process nodes with an engine each. Queries run on the last node by default. */
final class EngineCluster implements AutoCloseable {
  static final String NAMESPACE = "http://example.org/";
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final List<QueryEngine> engines = new ArrayList<>();

  /** Holds the accounts of the test's own requests. Stages use those of their nodes. */
  private final NodeMemory memory;

  private final List<NodeMemory> memories = new ArrayList<>();
  private volatile LongUnaryOperator rowCountDistortion = LongUnaryOperator.identity();
  private Gateway gateway;
  private int coordinatorIndex;
  private volatile IntSupplier forwardedCopyCount = () -> 1;

  EngineCluster(Path directory, int nodeCount, long heapByteLimit, long spillByteLimit) {
    this(directory, nodeCount, 4L << 30, heapByteLimit, spillByteLimit);
  }

  EngineCluster(
      Path directory, int nodeCount, long heapBytes, long heapByteLimit, long spillByteLimit) {
    memory = new NodeMemory(heapBytes);
    memories.add(memory);
    cluster = LocalCluster.start(directory.resolve("nodes"), nodeCount, createSettings(nodeCount));
    for (int index = 0; index < nodeCount; index++) {
      memories.add(cluster.getGateway(index).getMemory());
      engines.add(
          new QueryEngine(
              interceptForwardedReads(cluster.getGateway(index)),
              new MemoryLimits(heapByteLimit, spillByteLimit, directory.resolve("spill")),
              rowCount -> rowCountDistortion.applyAsLong(rowCount)));
    }
    coordinatorIndex = nodeCount - 1;
    gateway = cluster.getGateway(coordinatorIndex);
    cluster.waitUntilSettled();
  }

  /** Sends each one-way message of a fetch tree as many times as {@code copyCount} returns. */
  void setForwardedCopyCount(IntSupplier copyCount) {
    forwardedCopyCount = copyCount;
  }

  private Gateway interceptForwardedReads(Gateway node) {
    return Reflection.newProxy(
        Gateway.class,
        (_, method, arguments) ->
            method.getName().equals("registerForwardedReads")
                ? ForwardedReads.class.getConstructors()[0].newInstance(
                    interceptMessages(node.getSnapshotPredictor().getContext()),
                    arguments[0],
                    arguments[1])
                : invokeMethod(method, node, arguments));
  }

  private GatewayContext interceptMessages(GatewayContext context) {
    Transport transport =
        Reflection.newProxy(
            Transport.class,
            (_, method, arguments) -> {
              Object result = null;
              for (int count = method.getName().equals("send") ? forwardedCopyCount.getAsInt() : 1;
                  count > 0;
                  count--) {
                result = invokeMethod(method, context.transport(), arguments);
              }
              return result;
            });
    return new GatewayContext(
        context.environment(),
        context.loop(),
        transport,
        context.self(),
        context.leaderTracker(),
        context.leader(),
        context.peers(),
        context.retrier(),
        context.replica(),
        context.copySupplier());
  }

  private static @Nullable Object invokeMethod(Method method, Object target, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException failure) {
      throw failure.getTargetException();
    }
  }

  private static ClusterSettings createSettings(int nodeCount) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    return new ClusterSettings(
        defaults.replicationFactor(),
        defaults.retention(),
        defaults.maximumQueryAge(),
        defaults.logByteLimit(),
        defaults.repairDelay(),
        defaults.loadTimeout(),
        nodeCount > 1 ? 32 * 1024 : defaults.rangeByteLimit(),
        true,
        0,
        ClusterSettings.DEFAULTS.copyBytesPerSecond(),
        defaults.relayThreshold(),
        ClusterSettings.DEFAULTS.directRoundSize());
  }

  static Query parseQuery(String text) {
    return QueryFactory.create("PREFIX : <" + NAMESPACE + "> " + text);
  }

  QueryEngine getEngine() {
    return engines.get(coordinatorIndex);
  }

  /** SPO and POS together are a fair share of one node, which then needs no stages. */
  int findNodeWithFewestQueriedRanges() {
    return IntStream.range(0, engines.size())
        .boxed()
        .min(Comparator.comparingLong(index -> countQueriedRanges(cluster.getGateway(index))))
        .orElseThrow();
  }

  private static long countQueriedRanges(Gateway node) {
    return Stream.of(Keyspace.SPO, Keyspace.POS)
        .flatMap(keyspace -> node.getClusterState().getRangeMap().getRanges(keyspace).stream())
        .filter(range -> range.getFilledReplicas().contains(node.getNodeId()))
        .count();
  }

  void setCoordinator(int nodeIndex) {
    coordinatorIndex = nodeIndex;
    gateway = cluster.getGateway(nodeIndex);
  }

  /** Makes all nodes plan with row counts from {@code distortion}. */
  void setRowCountDistortion(LongUnaryOperator distortion) {
    rowCountDistortion = distortion;
  }

  List<QueryEngine> getEngines() {
    return engines;
  }

  /** Calls {@code listener} with the node index and the deadline when a node starts a stage. */
  void setTaskListener(BiConsumer<Integer, Deadline> listener) {
    for (int index = 0; index < engines.size(); index++) {
      int nodeIndex = index;
      engines
          .get(index)
          .setTermsFactory((snapshot, deadline) -> {
            listener.accept(nodeIndex, deadline);
            return new QueryTerms(
                cluster.getGateway(nodeIndex).getDictionary(), snapshot.getTimestamp(), deadline);
          });
    }
  }

  LocalCluster getNodes() {
    return cluster;
  }

  /** Other nodes release the memory of their stages after the query has returned. */
  void waitUntilMemoryIsReleased() {
    long endNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (sumRequestBytes() != 0) {
      assertThat(System.nanoTime() - endNanos)
          .as("%d bytes in use", sumRequestBytes())
          .isNegative();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
  }

  long sumRequestBytes() {
    return memories.stream().mapToLong(NodeMemory::getRequestBytes).sum();
  }

  Deadline startRequest(Duration timeout) {
    return Deadline.startRequest(timeout, memory.openRequest("tester"));
  }

  void insertQuads(List<Quad> quads) {
    for (List<Quad> part : Lists.partition(quads, 10_000)) {
      List<Node> nodes =
          part.stream()
              .flatMap(
                  q -> Stream.of(q.getSubject(), q.getPredicate(), q.getObject(), q.getGraph()))
              .toList();
      long[] ids = gateway.getDictionary().internTerms(TermBatch.fromNodes(nodes));
      for (int i = 0; i < part.size(); i++) {
        ids[4 * i + 3] = part.get(i).isDefaultGraph() ? IndexOrder.DEFAULT_GRAPH : ids[4 * i + 3];
      }
      Futures.await(gateway.commit(new Transaction(null, 0, ids, new long[0]), TIMEOUT));
    }
  }

  /** Prepares a query in which the variables named in {@code parameters} stand for constants. */
  PreparedQuery prepareQuery(String text, String... parameters) {
    Query query = parseQuery(text);
    return getEngine()
        .prepareQuery(
            Algebra.compile(query),
            query.getProjectVars(),
            Stream.of(parameters).map(Var::alloc).toList());
  }

  <T> T runRequest(
      Deadline deadline,
      QueryDataset dataset,
      List<Node> parameters,
      Function<QueryRequest, T> action) {
    try (Snapshot snapshot = Futures.await(gateway.openSnapshot(TIMEOUT))) {
      QueryTerms terms = new QueryTerms(gateway.getDictionary(), snapshot.getTimestamp(), deadline);
      return action.apply(
          new QueryRequest(
              snapshot,
              terms,
              terms.resolveNodes(parameters),
              dataset,
              GraphScope.ALL,
              (_, _, _, _) -> {}));
    }
  }

  <T> T runRequest(List<Node> parameters, Function<QueryRequest, T> action) {
    return runRequest(startRequest(TIMEOUT), QueryDataset.STORED, parameters, action);
  }

  /** Returns the rows of a query, with null for an unbound variable. */
  List<List<Node>> selectRows(String text, QueryDataset dataset) {
    PreparedQuery query = prepareQuery(text);
    return runRequest(
        startRequest(TIMEOUT),
        dataset,
        List.of(),
        request -> {
          List<List<Node>> rows = new ArrayList<>();
          getEngine()
              .executeQuery(
                  query,
                  request,
                  (columns, rowCount) -> {
                    List<TermBatch> terms =
                        Stream.of(columns).map(c -> request.terms().getTerms(c, rowCount)).toList();
                    for (int i = 0; i < rowCount; i++) {
                      int row = i;
                      rows.add(
                          terms.stream()
                              .map(t -> t.isUnbound(row) ? null : t.getNode(row))
                              .toList());
                    }
                    return true;
                  });
          return rows;
        });
  }

  String analyzeQuery(String text) {
    PreparedQuery query = prepareQuery(text);
    return runRequest(List.of(), request -> getEngine().analyzeQuery(query, request));
  }

  @Override
  public void close() {
    engines.forEach(QueryEngine::close);
    cluster.close();
    assertThat(memories).allMatch(node -> node.getLeakedBytes() == 0, "has no leaked account");
  }
}
