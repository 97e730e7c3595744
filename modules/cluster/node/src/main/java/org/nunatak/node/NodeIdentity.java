package org.nunatak.node;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.InitialReplication;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.ScrubbedFile;
import org.nunatak.runtime.UnsupportedFormatException;

/**
 * Binds a data directory to a cluster and a node ID. The node's files are in a subdirectory that is
 * named after the ID, so a new identity starts empty without destroying the old files.
 *
 * <p>Releases before 0.4.0 read this file before any other, and have no {@link ClusterVersionFile}.
 * So a node writes it in a version that they refuse, before it converts any other file.
 *
 * @param isFounding whether the node has yet to create the log of a new cluster
 * @param knownPeers some members, through which the node can rejoin
 * @param initialNodeCount see {@link InitialReplication}
 * @param lastAddress where the node last started, if that is known
 */
record NodeIdentity(
    long clusterId,
    long nodeId,
    boolean isFounding,
    List<Peer> knownPeers,
    int initialNodeCount,
    @Nullable Peer lastAddress) {
  /** The contents of version 1. */
  private record FirstVersion(
      long clusterId, long nodeId, boolean isFounding, List<Peer> knownPeers) {}

  static final int KNOWN_PEER_LIMIT = 8;

  static final String FILE_NAME = "identity";
  private static final String DIRECTORY_PREFIX = "store-";
  private static final FileFormat FIRST_FORMAT = new FileFormat("node-identity", 1);
  private static final FileFormat SECOND_FORMAT = new FileFormat("node-identity", 2);
  private static final FileFormat FORMAT = new FileFormat("node-identity", 3, 2);
  private static final Codec<NodeIdentity> CODEC = Codecs.of(NodeIdentity.class);

  /** IDs stay below 2^53, so that JSON clients read them exactly. */
  static final long ID_LIMIT = 1L << 53;

  /**
   * Set in the cluster ID of a recovery that the operator has declared a copy, and in no other ID.
   * So all its members, including later ones, announce that in each call.
   */
  static final long COPY_CLUSTER_BIT = ID_LIMIT;

  /** Creates the identity of a member of a cluster that needs no {@link InitialReplication}. */
  NodeIdentity(long clusterId, long nodeId, boolean isFounding, List<Peer> knownPeers) {
    this(clusterId, nodeId, isFounding, knownPeers, 1, null);
  }

  static long createId(RandomGenerator random) {
    return random.nextLong(1, ID_LIMIT);
  }

  static boolean isCopyCluster(long clusterId) {
    return (clusterId & COPY_CLUSTER_BIT) != 0;
  }

  static boolean isPresent(Disk disk) {
    return disk.exists(FILE_NAME);
  }

  static boolean hasFirstVersion(Disk disk) {
    return hasFormat(disk, FIRST_FORMAT);
  }

  static boolean hasSecondVersion(Disk disk) {
    return hasFormat(disk, SECOND_FORMAT);
  }

  private static boolean hasFormat(Disk disk, FileFormat format) {
    try {
      return format.readFile(disk, FILE_NAME) != null;
    } catch (UnsupportedFormatException _) {
      return false;
    }
  }

  static @Nullable NodeIdentity read(Disk disk) {
    if (!hasFirstVersion(disk)) {
      byte[] bytes = FORMAT.readFile(disk, FILE_NAME);
      return bytes == null ? null : CODEC.decode(bytes);
    }
    byte[] bytes = requireNonNull(FIRST_FORMAT.readFile(disk, FILE_NAME));
    FirstVersion first = Codecs.of(FirstVersion.class).decode(bytes);
    return new NodeIdentity(
        first.clusterId(), first.nodeId(), first.isFounding(), first.knownPeers());
  }

  /** Returns the names of the subdirectories of all identities that {@code disk} has had. */
  static List<String> listStoreDirectories(Disk disk) {
    return disk.listNames().stream().filter(name -> name.startsWith(DIRECTORY_PREFIX)).toList();
  }

  /** Returns the node IDs of all identities whose files are on {@code disk}. */
  static List<Long> listStoredNodeIds(Disk disk) {
    return listStoreDirectories(disk).stream()
        .map(name -> Longs.tryParse(name.substring(DIRECTORY_PREFIX.length())))
        .filter(Objects::nonNull)
        .toList();
  }

  void write(Disk disk) {
    FORMAT.writeFile(disk, FILE_NAME, CODEC.encode(this));
  }

  /** Returns the file in {@code disk}, through which a running node writes its identity. */
  static ScrubbedFile openFile(Disk disk) {
    ScrubbedFile file = new ScrubbedFile(disk, FILE_NAME, FORMAT);
    file.recoverPayload();
    return file;
  }

  void write(ScrubbedFile file) {
    file.writePayload(CODEC.encode(this));
  }

  String getStoreDirectoryName() {
    return DIRECTORY_PREFIX + nodeId;
  }

  NodeIdentity withKnownPeers(List<Peer> peers) {
    return new NodeIdentity(clusterId, nodeId, false, peers, initialNodeCount, lastAddress);
  }

  /** Records the end of the {@link InitialReplication}, which later states need not show. */
  NodeIdentity withoutInitialReplication() {
    return new NodeIdentity(clusterId, nodeId, isFounding, knownPeers, 1, lastAddress);
  }

  NodeIdentity withLastAddress(Peer address) {
    return new NodeIdentity(clusterId, nodeId, isFounding, knownPeers, initialNodeCount, address);
  }

  /** Returns the members of {@code state} that this node should know. */
  List<Peer> selectPeers(ClusterState state) {
    return state.getNodes().stream()
        .filter(node -> node.state() == NodeInfo.State.ACTIVE && node.getNodeId() != nodeId)
        .map(NodeInfo::peer)
        .limit(KNOWN_PEER_LIMIT)
        .toList();
  }
}
