package org.nunatak.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.log.OfflineLog;
import org.nunatak.log.StoredLog;
import org.nunatak.node.SurvivorReport.LogSummary;
import org.nunatak.node.SurvivorReport.StagedData;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DivergenceMarker;
import org.nunatak.runtime.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Inspects the data directory of a stopped node, and applies a {@link RecoveryPlan} to it. */
public final class SurvivorDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(SurvivorDirectory.class);
  private static final long MEMTABLE_BYTES = 64 << 20;

  private final Disk disk;
  private final Disk store;
  private final SurvivorReport report;

  /** Reads the files on the disk of {@code environment}. Blocking. */
  public SurvivorDirectory(Environment environment) {
    disk = environment.getDisk();
    NodeIdentity identity = NodeIdentity.read(disk);
    if (identity == null) {
      throw new IllegalArgumentException(disk + " is not the data directory of a node");
    }
    store = disk.openDirectory(identity.getStoreDirectoryName());
    report =
        new SurvivorReport(
            identity.clusterId(),
            identity.nodeId(),
            ReplicaSummary.read(environment, store, identity.nodeId(), MEMTABLE_BYTES),
            summarizeLog());
  }

  public SurvivorReport getReport() {
    return report;
  }

  /** Makes the node a member of the cluster of {@code plan}. */
  public void applyPlan(RecoveryPlan plan) {
    long nodeId = report.nodeId();
    checkArgument(plan.isMember(nodeId), "node %s is not a member of the plan", nodeId);
    boolean isSource = nodeId == plan.sourceId();
    if (!isSource || !plan.log().equals(report.log())) {
      store.delete(ClusterNode.LOG_DIRECTORY_NAME);
      store.syncDirectory();
      ReplicaSummary replica = report.replica();
      OfflineLog.createLog(
          openLogDirectory(), isSource ? replica.position() : 0, isSource ? replica.hash() : 0);
    }
    if (isSource) {
      Peer self = requireNonNull(ClusterState.of(plan.log().metadata()).findNode(nodeId)).peer();
      try (OfflineLog log = new OfflineLog(openLogDirectory())) {
        log.forceEntries(plan.createRecords().stream().map(LogRecord.CODEC::encode).toList(), self);
      }
    }
    DivergenceMarker.deleteMarker(disk);
    List<Peer> peers =
        plan.members().stream()
            .map(NodeInfo::peer)
            .filter(peer -> peer.nodeId() != nodeId)
            .toList();
    new NodeIdentity(plan.clusterId(), nodeId, false, peers).write(disk);
  }

  private Disk openLogDirectory() {
    return store.openDirectory(ClusterNode.LOG_DIRECTORY_NAME);
  }

  private @Nullable LogSummary summarizeLog() {
    if (!StoredLog.isPresent(openLogDirectory())) {
      return null;
    }
    try (OfflineLog log = new OfflineLog(openLogDirectory())) {
      LogScanner scanner = new LogScanner();
      log.visitEntries(scanner);
      return scanner.state.getNodes().isEmpty()
          ? null
          : new LogSummary(
              log.getFirstPosition(),
              log.getLastPosition(),
              log.getLastTerm(),
              scanner.state.getMetadata(),
              scanner.stagedData);
    } catch (CorruptDataException failure) {
      LOGGER.warn("disregarding the damaged log in {}: {}", disk, failure.getMessage());
      return null;
    }
  }

  /** Derives the cluster state, and the references to staged data, from log entries. */
  private static final class LogScanner implements Consumer<LogEntry> {
    final List<StagedData> stagedData = new ArrayList<>();
    ClusterState state = ClusterState.EMPTY;

    @Override
    public void accept(LogEntry entry) {
      if (entry.payload().length == 0) {
        return;
      }
      LogRecord record = LogRecord.decode(entry.payload());
      state = state.apply(record, entry.position());
      if (record instanceof LogRecord.Publish publish) {
        publish.spans().forEach(staged -> stagedData.add(new StagedData(entry.position(), staged)));
      }
    }
  }
}
