package org.nunatak.load.write;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/**
 * Keeps bulk writes from filling the disks of the nodes that the log or a range needs for its
 * majority.
 */
public final class ReplicaDiskSpace {
  /** Outlasts a brief suspicion, and a report that precedes the deletion of scratch files. */
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.BULK.withOutageTimeout(Duration.ofSeconds(5));

  private ReplicaDiskSpace() {}

  /**
   * Blocks briefly if such a replica has less than {@link Heartbeat#RESERVED_DISK_BYTES}.
   *
   * @throws StoreException {@code LIMIT_EXCEEDED} if that persists
   */
  public static void checkReserve(Gateway gateway) {
    checkReserve(gateway, Deadline.createUnlimited());
  }

  /** Like the other form, but stops waiting for space once {@code deadline} has passed. */
  public static void checkReserve(Gateway gateway, Deadline deadline) {
    try {
      gateway
          .getRetrier()
          .retryBlocking(
              RETRY_POLICY,
              () -> {
                List<NodeInfo> nodes = gateway.getBulkCommits().findRequiredNodesWithoutDiskSpace();
                if (!nodes.isEmpty()) {
                  throw new StoreException(
                      deadline.hasPassed()
                          ? StoreException.Code.LIMIT_EXCEEDED
                          : StoreException.Code.UNAVAILABLE,
                      formatRefusal(nodes));
                }
                return Empty.INSTANCE;
              });
    } catch (StoreException failure) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED, String.valueOf(failure.getMessage()));
    }
  }

  private static String formatRefusal(List<NodeInfo> nodes) {
    return "a load or large update needs %d bytes of free disk space on a majority of the log voters and of each range's replicas; these nodes have less: %s"
        .formatted(
            Heartbeat.RESERVED_DISK_BYTES,
            nodes.stream().map(NodeInfo::httpUrl).collect(Collectors.joining(", ")));
  }
}
