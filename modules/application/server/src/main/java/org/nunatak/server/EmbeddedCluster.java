package org.nunatak.server;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nunatak.node.Node;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.server.files.InitializationRequest;
import org.nunatak.server.settings.Ports;
import org.nunatak.server.settings.ServerSettings;

/** Servers with real sockets and disks inside one JVM, for tests. */
public final class EmbeddedCluster implements AutoCloseable {
  /** In the value of a setting, this stands for the index of each node. */
  public static final String INDEX_PLACEHOLDER = "{index}";

  static final long DEFAULT_NODE_HEAP_BYTES = 384 << 20;
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Path directory;
  private final List<NodeMemory> memories = new ArrayList<>();
  private final Map<String, String> settingValues;
  private final int basePort;
  private final int nodeCount;
  private final long nodeHeapBytes;
  private final Map<Integer, Server> servers = new ConcurrentHashMap<>();

  private EmbeddedCluster(
      Path directory, int nodeCount, Map<String, String> settingValues, long nodeHeapBytes)
      throws IOException {
    this.directory = directory;
    this.nodeCount = nodeCount;
    this.nodeHeapBytes = nodeHeapBytes;
    this.settingValues = settingValues;
    this.basePort = Ports.findFreeBasePort(nodeCount);
  }

  public static EmbeddedCluster start(Path directory, int nodeCount)
      throws IOException, InterruptedException {
    return start(directory, nodeCount, Map.of());
  }

  /**
   * Starts the nodes, with settings named as in a configuration file, and waits until they settle.
   */
  public static EmbeddedCluster start(
      Path directory, int nodeCount, Map<String, String> settingValues)
      throws IOException, InterruptedException {
    return start(directory, nodeCount, settingValues, DEFAULT_NODE_HEAP_BYTES);
  }

  static EmbeddedCluster start(
      Path directory, int nodeCount, Map<String, String> settingValues, long nodeHeapBytes)
      throws IOException, InterruptedException {
    EmbeddedCluster cluster =
        new EmbeddedCluster(directory, nodeCount, settingValues, nodeHeapBytes);
    InitializationRequest.writeRequest(directory.resolve("node-0"));
    try {
      cluster.startNodes(IntStream.range(0, nodeCount).toArray());
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Returns the base URL of a node, such as {@code http://127.0.0.1:7070}. */
  public String getUrl(int index) {
    return getServer(index).getUrl();
  }

  public Node getNode(int index) {
    return getServer(index).getNode();
  }

  /** Stops one node gracefully. */
  public void stopNode(int index) throws IOException {
    getServer(index).close();
  }

  /** Starts stopped nodes, and waits until the cluster has settled. */
  public void startNodes(int... indexes) throws IOException, InterruptedException {
    startNodes(Map.of(), indexes);
  }

  /** Like the other form, with {@code ownValues} in addition to the settings of the cluster. */
  public void startNodes(Map<String, String> ownValues, int... indexes)
      throws IOException, InterruptedException {
    List<CompletableFuture<Void>> starts = new ArrayList<>();
    for (int index : indexes) {
      Map<String, String> values = new HashMap<>(settingValues);
      values.putAll(ownValues);
      values.replaceAll((_, value) -> value.replace(INDEX_PLACEHOLDER, Integer.toString(index)));
      values.put("data-dir", directory.resolve("node-" + index).toString());
      values.put("port", Integer.toString(basePort + index));
      values.put(
          "join",
          IntStream.range(0, nodeCount)
              .mapToObj(member -> "127.0.0.1:" + (basePort + member))
              .collect(Collectors.joining(",")));
      NodeMemory memory = new NodeMemory(nodeHeapBytes);
      memories.add(memory);
      Server server = new Server(ServerSettings.parseValues(values), memory);
      servers.put(index, server);
      starts.add(server.start(_ -> {}).orTimeout(SETTLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    }
    starts.forEach(CompletableFuture::join);
    long deadlineNanos = System.nanoTime() + SETTLE_TIMEOUT.toNanos();
    while (!IntStream.of(indexes).mapToObj(this::getNode).allMatch(this::isSettled)) {
      checkState(
          System.nanoTime() - deadlineNanos < 0,
          "the cluster did not settle within %s",
          SETTLE_TIMEOUT);
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      servers.values().forEach(server -> closer.register(server::close));
    }
    long leakedBytes = memories.stream().mapToLong(NodeMemory::getLeakedBytes).sum();
    checkState(leakedBytes == 0, "closed memory accounts still held %s bytes", leakedBytes);
  }

  private Server getServer(int index) {
    return requireNonNull(servers.get(index));
  }

  private boolean isSettled(Node node) {
    return node.isReady()
        && node.getClusterStatus()
            .thenApply(status -> status.isSettled() && status.nodes().size() == nodeCount)
            .exceptionally(_ -> false)
            .join();
  }
}
