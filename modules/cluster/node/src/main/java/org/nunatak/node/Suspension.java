package org.nunatak.node;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;

/**
 * The recoveries that may have replaced this node's cluster. The node does not serve while it knows
 * one. A file keeps them across restarts, and an operator dismisses them by deleting it.
 * Thread-safe.
 */
final class Suspension {
  /** A recovered cluster, which has answered at {@code address}. Its members include survivors. */
  record Recovery(long clusterId, Peer address, List<Long> memberIds) {}

  /** Has no effect once a recovery of this directory has given it another cluster ID. */
  private record FileContents(long clusterId, List<Recovery> recoveries) {}

  static final String FILE_NAME = "suspended";

  /** What an operator does about a suspension. */
  static final String REMEDY =
      "If that recovery has replaced this cluster, stop this node and keep its data directory. If it is a recovered copy, do not run 'nunatak recover' here: start the node that was copied, or else stop the copy and delete the file '"
          + FILE_NAME
          + "' in the data directory of each node";

  private static final FileFormat FORMAT = new FileFormat("suspension", 1);
  private static final Codec<FileContents> CODEC = Codecs.of(FileContents.class);

  private final Disk disk;
  private final long clusterId;
  private final Map<Long, Recovery> recoveriesByClusterId = new ConcurrentSkipListMap<>();
  private volatile List<Recovery> storedRecoveries = List.of();

  /** Reads the file. Blocking. */
  Suspension(Disk disk, long clusterId) {
    this.disk = disk;
    this.clusterId = clusterId;
    byte[] bytes = FORMAT.readFile(disk, FILE_NAME);
    if (bytes != null) {
      FileContents contents = CODEC.decode(bytes);
      storedRecoveries = contents.recoveries();
      if (contents.clusterId() == clusterId) {
        storedRecoveries.forEach(this::addRecovery);
      }
    }
  }

  boolean isActive() {
    return !recoveriesByClusterId.isEmpty();
  }

  /** Returns the message for clients while this is active. It has no address: /health is public. */
  Optional<String> describeCause() {
    return isActive()
        ? Optional.of(
            "this node is suspended, because it has met a cluster that 'nunatak recover' made from its own; its log has the address. "
                + REMEDY)
        : Optional.empty();
  }

  List<Recovery> listRecoveries() {
    return List.copyOf(recoveriesByClusterId.values());
  }

  void addRecovery(Recovery recovery) {
    recoveriesByClusterId.put(recovery.clusterId(), recovery);
  }

  void removeRecovery(long recoveredClusterId) {
    recoveriesByClusterId.remove(recoveredClusterId);
  }

  boolean needsFileUpdate() {
    return isActive() || !storedRecoveries.isEmpty();
  }

  /** Applies a deletion of the file, and stores the changes. Blocking; calls must not overlap. */
  void updateFile() {
    if (!disk.exists(FILE_NAME)) {
      storedRecoveries.forEach(recovery -> removeRecovery(recovery.clusterId()));
    }
    List<Recovery> recoveries = listRecoveries();
    if (recoveries.isEmpty()) {
      disk.delete(FILE_NAME);
      disk.syncDirectory();
    } else if (!recoveries.equals(storedRecoveries)) {
      FORMAT.writeFile(disk, FILE_NAME, CODEC.encode(new FileContents(clusterId, recoveries)));
    }
    storedRecoveries = recoveries;
  }
}
