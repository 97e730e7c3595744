package org.nunatak.node;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Futures;
import org.nunatak.rpc.NettyTransport;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.SystemEnvironment;

/** A cluster in one process, with real files and loopback sockets, for tests and embedding. */
public final class LocalCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final long MEMORY_SHARE_BYTES = 16L << 20;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private record Member(SystemEnvironment environment, NettyTransport transport, Node node) {}

  private final Path directory;
  private final ClusterSettings settings;
  private final Function<Path, Disk> diskFactory;
  private final List<Peer> addresses = new ArrayList<>();
  private final CompletableFuture<Throwable> haltFuture = new CompletableFuture<>();
  private final Map<Integer, Member> membersByIndex = new TreeMap<>();

  private LocalCluster(Path directory, ClusterSettings settings, Function<Path, Disk> diskFactory) {
    this.directory = directory;
    this.settings = settings;
    this.diskFactory = diskFactory;
  }

  public static LocalCluster start(Path directory, int nodeCount) {
    return start(directory, nodeCount, ClusterSettings.DEFAULTS);
  }

  /** Starts the nodes and returns when the cluster is fully replicated. */
  public static LocalCluster start(Path directory, int nodeCount, ClusterSettings settings) {
    return start(directory, nodeCount, settings, FileDisk::new);
  }

  /** Like the other forms. {@code diskFactory} opens each data directory, {@code node-INDEX}. */
  public static LocalCluster start(
      Path directory, int nodeCount, ClusterSettings settings, Function<Path, Disk> diskFactory) {
    LocalCluster cluster = new LocalCluster(directory, settings, diskFactory);
    try {
      for (int index = 0; index < nodeCount; index++) {
        cluster.startNode(index);
      }
      cluster.waitUntilSettled();
      return cluster;
    } catch (RuntimeException failure) {
      cluster.close();
      throw failure;
    }
  }

  /** Starts a node that was stopped, or adds one if {@code index} is the number of nodes. */
  public void startNode(int index) {
    boolean isNew = index == addresses.size();
    NettyTransport transport =
        new NettyTransport(
            NettyTransport.Options.of(HOST, isNew ? 0 : addresses.get(index).port()));
    if (isNew) {
      addresses.add(new Peer(Peer.ANY_NODE, HOST, transport.getPort()));
    }
    SystemEnvironment environment =
        new SystemEnvironment(
            diskFactory.apply(directory.resolve("node-" + index)),
            cause -> {
              haltFuture.complete(cause);
              transport.close();
            });
    NodeSettings nodeSettings =
        new NodeSettings(
            HOST,
            transport.getPort(),
            "",
            "",
            List.copyOf(addresses),
            false,
            MEMORY_SHARE_BYTES,
            MEMORY_SHARE_BYTES,
            MEMORY_SHARE_BYTES,
            settings);
    StartingNode startingNode = NodeFactory.start(environment, transport, nodeSettings);
    if (isNew && index == 0) {
      startingNode.initializeCluster();
    }
    Node node =
        Futures.await(
            startingNode.getNodeFuture().orTimeout(START_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    membersByIndex.put(index, new Member(environment, transport, node));
  }

  /** Stops a node without a handover or a checkpoint, as if its process had been killed. */
  public void stopNode(int index) {
    Member member = requireNonNull(membersByIndex.remove(index), "the node is not running");
    member.transport().close();
    member.environment().close();
    member.node().close();
  }

  public Node getNode(int index) {
    return requireNonNull(membersByIndex.get(index), "the node is not running").node();
  }

  /** Completes with the cause of the first halt of a node. */
  public CompletableFuture<Throwable> getHaltFuture() {
    return haltFuture;
  }

  public Gateway getGateway(int index) {
    return getNode(index).getGateway();
  }

  /** Waits until the running nodes are ready, are the only members, and nothing is moving. */
  public void waitUntilSettled() {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!isSettled()) {
      checkState(
          System.nanoTime() < deadlineNanos, "the cluster did not settle in %s", START_TIMEOUT);
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    List.copyOf(membersByIndex.keySet()).forEach(this::stopNode);
  }

  private boolean isSettled() {
    List<Node> nodes = membersByIndex.values().stream().map(Member::node).toList();
    return nodes.stream().allMatch(Node::isReady)
        && nodes
            .getFirst()
            .getClusterStatus()
            .handle((status, _) ->
                status != null && status.isSettled() && status.nodes().size() == nodes.size())
            .join();
  }
}
