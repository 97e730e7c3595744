package org.nunatak.sequencer.coordination;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.NamedSnapshotMethods;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.committed.CommittedLog;
import org.nunatak.sequencer.leader.LeaderContext;

/**
 * Serves {@link NamedSnapshotMethods}. Names and watermarks are ordered by one thread in one log,
 * so every replica learns of a name before it may collect that snapshot.
 */
public record NamedSnapshotCoordinator(LeaderContext context) {
  public Empty createSnapshot(NamedSnapshot snapshot) {
    ClusterMetadata metadata = context.getState().getMetadata();

    if (!NamedSnapshot.isValidName(snapshot.name())) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "invalid snapshot name '%s': expected an ASCII letter, followed by up to 63 letters, digits, '.', '_' or '-'"
              .formatted(Ascii.truncate(snapshot.name(), 80, "...")));
    }
    if (snapshot.position() == 0) {
      throw new StoreException(StoreException.Code.INVALID_INPUT, "snapshot 0 cannot be named");
    }
    // A job that repeats a step sends the same snapshot in a new request.
    if (metadata.droppedSnapshots().contains(snapshot)) {
      return Empty.INSTANCE;
    }
    for (NamedSnapshot existing : metadata.namedSnapshots()) {
      if (existing.equals(snapshot)) {
        return Empty.INSTANCE;
      }
      if (existing.name().equals(snapshot.name())) {
        throw new StoreException(
            StoreException.Code.CONFLICT,
            "the name '%s' already belongs to snapshot %d"
                .formatted(
                    snapshot.name(), metadata.getTimeline().toTimestamp(existing.position())));
      }
    }
    if (metadata.namedSnapshots().size() >= NamedSnapshot.MAX_COUNT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the cluster has the maximum of %d named snapshots; drop one first"
              .formatted(NamedSnapshot.MAX_COUNT));
    }
    context.getState().checkRetained(snapshot.position());
    return replaceSnapshots(
        Stream.concat(metadata.namedSnapshots().stream(), Stream.of(snapshot))
            .sorted(Comparator.comparingLong(NamedSnapshot::position))
            .toList());
  }

  public Empty dropSnapshot(NamedSnapshot snapshot) {
    List<NamedSnapshot> snapshots =
        new ArrayList<>(context.getState().getMetadata().namedSnapshots());
    return snapshots.remove(snapshot) ? replaceSnapshots(List.copyOf(snapshots)) : Empty.INSTANCE;
  }

  public CompletableFuture<NamedSnapshotMethods.Listing> listSnapshots(long minimumPosition) {
    CommittedLog.Head head = context.committedLog().getHead();
    if (head.position() < minimumPosition) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE,
          "the node has not committed position %d".formatted(minimumPosition));
    }
    Map<Long, Long> bytesByPosition = new TreeMap<>();
    for (NodeInfo node : head.state().getNodes()) {
      NodeStatistics statistics = context.nodes().getStatistics(node.getNodeId());
      if (statistics != null) {
        statistics
            .retainedBytesBySnapshot()
            .forEach(
                (position, byteCount) -> bytesByPosition.merge(position, byteCount, Long::sum));
      }
    }
    return CompletableFuture.completedFuture(
        new NamedSnapshotMethods.Listing(
            head.state().getMetadata().namedSnapshots(), bytesByPosition));
  }

  private Empty replaceSnapshots(List<NamedSnapshot> snapshots) {
    context.appender().append(new LogRecord.SetNamedSnapshots(snapshots));
    return Empty.INSTANCE;
  }
}
