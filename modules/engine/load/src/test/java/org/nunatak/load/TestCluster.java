package org.nunatak.load;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.sparql.core.Quad;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.client.LoadConnection;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.service.LoadService;
import org.nunatak.load.service.LoadUser;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.node.LocalCluster;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskSpeed;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.ForwardingDisk;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;

/** In-process nodes with a load service each, and connections that call them directly. */
public final class TestCluster implements AutoCloseable {
  /** Small enough for a few thousand quads to make several runs. */
  private static final long LOAD_MEMORY_BYTES = 1 << 20;

  /** Sees each response before the loader does. */
  public interface ResponseListener {
    void observeResponse(int nodeIndex, String methodName, byte[] response);
  }

  private final LocalCluster cluster;
  private final List<BulkWriters> writers = new ArrayList<>();
  private final List<GraphScanner> scanners = new ArrayList<>();
  private final List<LoadService> services = new ArrayList<>();
  private final Set<Integer> stoppedNodes = ConcurrentHashMap.newKeySet();
  private final Set<Integer> nodesWithoutDiskSpace = ConcurrentHashMap.newKeySet();
  private final Set<Integer> replicasWithoutDiskSpace = ConcurrentHashMap.newKeySet();
  private final Set<Integer> replicasWithSlowDisk = ConcurrentHashMap.newKeySet();
  private final Set<Integer> partitionedNodes = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Queue<Runnable>> delayedRequestsByNode = new ConcurrentHashMap<>();
  private volatile ResponseListener responseListener = (_, _, _) -> {};

  private volatile BiFunction<String, byte[], byte[]> requestFilter = (_, body) -> body;
  private volatile GraphAccess loaderAccess = GraphAccess.UNRESTRICTED;

  public TestCluster(Path directory, int nodeCount) {
    this(directory, nodeCount, Duration.ofSeconds(30));
  }

  public TestCluster(Path directory, int nodeCount, Duration loadTimeout) {
    cluster =
        LocalCluster.start(
            directory.resolve("nodes"),
            nodeCount,
            ClusterSettings.DEFAULTS,
            path ->
                openDisk(
                    path,
                    () -> isDataDirectory(path, replicasWithoutDiskSpace),
                    () -> isDataDirectory(path, replicasWithSlowDisk)));
    cluster.waitUntilSettled();
    for (int index = 0; index < nodeCount; index++) {
      int nodeIndex = index;
      writers.add(
          new BulkWriters(
              cluster.getGateway(index),
              openDisk(
                  directory.resolve("scratch-" + index),
                  () -> nodesWithoutDiskSpace.contains(nodeIndex),
                  () -> false),
              LOAD_MEMORY_BYTES));
      scanners.add(new GraphScanner(cluster.getGateway(index)));
      services.add(
          new LoadService(
              writers.getLast(),
              scanners.getLast(),
              loadTimeout,
              () -> !partitionedNodes.contains(nodeIndex),
              new byte[0]));
    }
  }

  public BulkWriters getWriters(int index) {
    return writers.get(index);
  }

  public GraphScanner getGraphScanner(int index) {
    return scanners.get(index);
  }

  public LoadService getService(int index) {
    return services.get(index);
  }

  /** Calls {@code listener} with the node index and method name after each handled request. */
  public void setRequestListener(BiConsumer<Integer, String> listener) {
    setResponseListener((nodeIndex, methodName, _) -> listener.accept(nodeIndex, methodName));
  }

  public void setResponseListener(ResponseListener listener) {
    responseListener = listener;
  }

  public void setLoaderAccess(GraphAccess access) {
    loaderAccess = access;
  }

  /** Requires that all nodes are running. */
  public int getLeaderIndex() {
    long leaderId = cluster.getNode(0).getClusterStatus().join().leaderId();
    return IntStream.range(0, services.size())
        .filter(index -> cluster.getGateway(index).getNodeId() == leaderId)
        .findFirst()
        .orElseThrow();
  }

  /** Waits until the leader knows that a node holds a snapshot, or that it holds none. */
  public void waitForPinState(int index, boolean expectsPin) throws InterruptedException {
    long nodeId = cluster.getGateway(index).getNodeId();
    while (cluster.getNode(index).getClusterStatus().join().nodes().stream()
        .filter(status -> status.node().getNodeId() == nodeId && status.progress() != null)
        .noneMatch(
            status -> (status.progress().oldestPinnedSnapshot() != Long.MAX_VALUE) == expectsPin)) {
      Thread.sleep(20);
    }
  }

  /**
   * Makes a node look paused to loaders: their requests time out at once, and are handled when it
   * resumes. Its protocols keep running.
   */
  public void pauseNode(int index) {
    delayedRequestsByNode.put(index, new ConcurrentLinkedQueue<>());
  }

  public void resumeNode(int index) {
    delayedRequestsByNode.remove(index).forEach(Thread::startVirtualThread);
  }

  /** Lets {@code filter} replace the body of each request, given its method name. */
  public void setRequestFilter(BiFunction<String, byte[], byte[]> filter) {
    requestFilter = filter;
  }

  /** Makes the scratch directory of a node report no free space. */
  public void exhaustDiskSpace(int index) {
    nodesWithoutDiskSpace.add(index);
  }

  /** Makes a node's data directory report no free space, and waits until node 0 knows that. */
  public void exhaustReplicaDiskSpace(int index) {
    replicasWithoutDiskSpace.add(index);
    waitForHeartbeat(index, Heartbeat::lowDiskSpaceNodeIds);
  }

  /** Makes a node's data directory report a slow disk, and waits until node 0 knows that. */
  public void reportSlowDisk(int index) {
    replicasWithSlowDisk.add(index);
    waitForHeartbeat(index, Heartbeat::slowDiskNodeIds);
  }

  private void waitForHeartbeat(int index, Function<Heartbeat, List<Long>> listNodeIds) {
    long nodeId = cluster.getGateway(index).getNodeId();
    // All listeners have received the first such heartbeat when the second arrives.
    CountDownLatch heartbeats = new CountDownLatch(2);
    cluster
        .getGateway(0)
        .getLeaderTracker()
        .addListener(heartbeat -> {
          if (listNodeIds.apply(heartbeat).contains(nodeId)) {
            heartbeats.countDown();
          }
        });
    checkState(
        Uninterruptibles.awaitUninterruptibly(heartbeats, Duration.ofMinutes(1)),
        "no heartbeat names node %s",
        index);
  }

  private static boolean isDataDirectory(Path path, Set<Integer> nodeIndexes) {
    return nodeIndexes.stream().anyMatch(index -> path.endsWith("node-" + index));
  }

  private static Disk openDisk(Path path, BooleanSupplier isFull, BooleanSupplier isSlow) {
    return new ForwardingDisk(new FileDisk(path)) {
      @Override
      public DiskSpeed getSpeed() {
        return isSlow.getAsBoolean() ? DiskSpeed.SLOW : super.getSpeed();
      }

      @Override
      public long getUsableBytes() {
        return isFull.getAsBoolean() ? 0 : super.getUsableBytes();
      }
    };
  }

  public void stopNode(int index) {
    if (stoppedNodes.add(index)) {
      cluster.stopNode(index);
    }
  }

  /** Stops the protocols of a node, which keeps answering loaders. */
  public void partitionNode(int index) {
    if (partitionedNodes.add(index)) {
      cluster.stopNode(index);
    }
  }

  public LoadConnection connect(int index) {
    return new DirectConnection(index);
  }

  public long getSnapshot(int nodeIndex) {
    Gateway gateway = cluster.getGateway(nodeIndex);
    try (Snapshot snapshot =
        gateway
            .getRetrier()
            .retryAsync(RetryPolicy.BULK, () -> gateway.openSnapshot(Duration.ofSeconds(30)))
            .join()) {
      return snapshot.getTimestamp();
    }
  }

  /** Returns the statements of a graph as N-Triples lines without the final dot. */
  public List<String> readGraph(int nodeIndex, String graphIri) {
    TermDictionary dictionary = cluster.getGateway(nodeIndex).getDictionary();
    long graphId =
        graphIri == null
            ? 0
            : dictionary
                .internTerms(TermBatch.fromNodes(List.of(NodeFactory.createURI(graphIri))))[0];
    List<String> lines = new ArrayList<>();
    getGraphScanner(nodeIndex)
        .scanGraphs(
            new long[] {graphId},
            getSnapshot(nodeIndex),
            quads -> {
              for (Quad quad : ParsedQuads.toQuads(dictionary.getTerms(quads, quads.length))) {
                lines.add(
                    NodeFmtLib.strNodesNT(
                        quad.getSubject(), quad.getPredicate(), quad.getObject()));
              }
            });
    return lines;
  }

  @Override
  public void close() {
    services.forEach(LoadService::close);
    scanners.forEach(GraphScanner::close);
    writers.forEach(BulkWriters::close);
    cluster.close();
  }

  private final class DirectConnection implements LoadConnection {
    private final int index;

    DirectConnection(int index) {
      this.index = index;
    }

    @Override
    public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
      try {
        Queue<Runnable> delayedRequests = delayedRequestsByNode.get(index);
        if (delayedRequests != null) {
          delayedRequests.add(new FutureTask<>(() -> handleInterruptibly(methodName, body)));
        }
        checkRunning();
        if (methodName.equals(LoadMethods.LIST_NODES.name())) {
          // In-process nodes have no URL, so their index stands for it.
          return LoadMethods.LIST_NODES
              .responseCodec()
              .encode(
                  new LoadMethods.NodeList(
                      IntStream.range(0, services.size()).mapToObj(String::valueOf).toList(),
                      index,
                      List.of(),
                      !partitionedNodes.contains(index)));
        }
        byte[] response = handleInterruptibly(methodName, body);
        responseListener.observeResponse(index, methodName, response);
        checkRunning();
        return response;
      } catch (IOException failure) {
        throw new StoreException(StoreException.Code.UNAVAILABLE, failure.toString());
      }
    }

    /** Like the HTTP client, it abandons the thread that writes the body on an interrupt. */
    private byte[] handleInterruptibly(String methodName, BodyWriter body) throws IOException {
      FutureTask<byte[]> task =
          new FutureTask<>(() -> {
            ByteArrayOutputStream request = new ByteArrayOutputStream();
            body.writeBody(request);
            InputStream input =
                new ByteArrayInputStream(requestFilter.apply(methodName, request.toByteArray()));
            return services
                .get(index)
                .handleRequest(
                    methodName,
                    input,
                    Deadline.createUnlimited(),
                    new LoadUser("loader", loaderAccess));
          });
      Thread.startVirtualThread(task);
      try {
        return task.get();
      } catch (ExecutionException failure) {
        throw StoreException.from(failure);
      } catch (InterruptedException failure) {
        throw new IOException(failure);
      }
    }

    private void checkRunning() throws IOException {
      if (stoppedNodes.contains(index) || delayedRequestsByNode.containsKey(index)) {
        throw new IOException("node " + index + " does not answer");
      }
    }

    @Override
    public LoadConnection connectTo(String url) {
      return connect(Integer.parseInt(url));
    }

    @Override
    public String getUrl() {
      return "node " + index;
    }
  }
}
