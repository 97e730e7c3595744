package org.nunatak.node;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;

/**
 * Binds a data directory to a cluster and a node ID. The node's files are in a subdirectory that is
 * named after the ID, so a new identity starts empty without destroying the old files.
 *
 * @param isFounding whether the node has yet to create the log of a new cluster
 * @param knownPeers some members, through which the node can rejoin
 */
record NodeIdentity(long clusterId, long nodeId, boolean isFounding, List<Peer> knownPeers) {
  private static final String FILE_NAME = "identity";
  private static final String DIRECTORY_PREFIX = "store-";
  private static final FileFormat FORMAT = new FileFormat("node-identity", 1);
  private static final Codec<NodeIdentity> CODEC = Codecs.of(NodeIdentity.class);

  /** IDs stay below 2^53, so that JSON clients read them exactly. */
  static final long ID_LIMIT = 1L << 53;

  static long createId(RandomGenerator random) {
    return random.nextLong(1, ID_LIMIT);
  }

  static @Nullable NodeIdentity read(Disk disk) {
    byte[] bytes = FORMAT.readFile(disk, FILE_NAME);
    return bytes == null ? null : CODEC.decode(bytes);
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

  String getStoreDirectoryName() {
    return DIRECTORY_PREFIX + nodeId;
  }

  NodeIdentity withKnownPeers(List<Peer> peers) {
    return new NodeIdentity(clusterId, nodeId, false, peers);
  }
}
