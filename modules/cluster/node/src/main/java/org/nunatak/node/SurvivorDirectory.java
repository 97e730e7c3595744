package org.nunatak.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.OfflineLog;
import org.nunatak.log.StoredLog;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.OverlayDisk;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Inspects the data directory of a stopped node, and applies a {@link RecoveryPlan} to it. All
 * methods are blocking.
 */
public final class SurvivorDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(SurvivorDirectory.class);

  private final Disk disk;
  private final NodeIdentity identity;
  private final @Nullable RecoveryPlan storedPlan;

  public SurvivorDirectory(Disk disk) {
    this.disk = disk;
    ClusterVersionFile.checkSupported(disk, ProgramVersion.CURRENT);
    NodeIdentity stored = NodeIdentity.read(disk);
    if (stored == null) {
      throw new IllegalArgumentException(disk + " is not the data directory of a node");
    }
    identity = stored;
    storedPlan = RecoveryPlan.readFile(disk);
  }

  /** Deletes the stored plan before a start of the node, or fails if it is not fully applied. */
  static void finishRecovery(Disk disk, NodeIdentity identity) {
    RecoveryPlan plan = RecoveryPlan.readFile(disk);
    if (plan == null) {
      return;
    }
    if (identity.clusterId() != plan.clusterId()) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the recovery of %s was interrupted; repeat 'nunatak recover --apply'".formatted(disk));
    }
    RecoveryPlan.deleteFile(disk);
  }

  /** Reads and verifies all files, and changes none. */
  public SurvivorReport createReport() {
    checkArgument(
        storedPlan == null,
        "%s holds the plan of a recovery; complete that with --apply, and start the node",
        disk);
    Disk store = new OverlayDisk(disk).openDirectory(identity.getStoreDirectoryName());
    ReplicaSummary replica = ReplicaSummary.read(store, identity.nodeId());
    boolean isDiverged = NodeStateFile.hasFlag(disk, Flag.DIVERGED);
    return new SurvivorReport(
        identity.clusterId(),
        identity.nodeId(),
        isDiverged,
        replica,
        summarizeLog(store.openDirectory(ClusterNode.LOG_DIRECTORY_NAME), replica, isDiverged));
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  long getNodeId() {
    return identity.nodeId();
  }

  /** Returns the plan that the directory held when it was opened. */
  @Nullable RecoveryPlan getStoredPlan() {
    return storedPlan;
  }

  /** Returns whether {@code plan} was fully applied when the directory was opened. */
  boolean isRecoveredBy(RecoveryPlan plan) {
    return identity.clusterId() == plan.clusterId();
  }

  void storePlan(RecoveryPlan plan) {
    plan.writeFile(disk);
  }

  void deletePlan() {
    RecoveryPlan.deleteFile(disk);
  }

  /** Makes the node a member of the cluster of its stored {@code plan}. Can be repeated. */
  void applyPlan(RecoveryPlan plan, RandomGenerator random) {
    // Other survivors may lack this node's ranges. The flag goes once the cluster shows copies.
    NodeStateFile.writeFlag(disk, Flag.UNREPLICATED, true);
    // Raises the version of the identity, which keeps earlier releases from the changed files.
    identity.write(disk);
    ClusterVersionFile.requireOldestVersion(disk, ProgramVersion.CURRENT);
    long nodeId = identity.nodeId();
    Disk store = disk.openDirectory(identity.getStoreDirectoryName());
    plan.createRewind(nodeId).applyTo(store, nodeId);
    continueLog(store, plan, random);
    NodeStateFile.writeFlag(disk, Flag.DIVERGED, false);
    List<Peer> peers =
        plan.listMembers().stream()
            .map(NodeInfo::peer)
            .filter(peer -> peer.nodeId() != nodeId)
            .toList();
    if (peers.isEmpty()) {
      SoleMemberFile.writeConfirmation(disk);
    }
    new NodeIdentity(plan.clusterId(), nodeId, false, peers).write(disk);
  }

  private void continueLog(Disk store, RecoveryPlan plan, RandomGenerator random) {
    boolean isSource = identity.nodeId() == plan.sourceId();
    if (!isSource || !plan.keepsLog()) {
      store.delete(ClusterNode.LOG_DIRECTORY_NAME);
      store.syncDirectory();
      OfflineLog.createLog(
          store.openDirectory(ClusterNode.LOG_DIRECTORY_NAME),
          identity.nodeId(),
          isSource ? plan.getReplicaPosition() : 0,
          isSource ? plan.commitHash() : 0);
    }
    if (isSource) {
      Peer self = requireNonNull(ClusterState.of(plan.metadata()).findNode(plan.sourceId())).peer();
      try (OfflineLog log =
          new OfflineLog(store.openDirectory(ClusterNode.LOG_DIRECTORY_NAME), identity.nodeId())) {
        log.forceEntries(
            plan.lastPosition(),
            plan.createRecords(random.nextLong()).stream().map(LogRecord.CODEC::encode).toList(),
            self);
      }
    }
  }

  private @Nullable LogSummary summarizeLog(
      Disk directory, ReplicaSummary replica, boolean isDiverged) {
    if (!StoredLog.isPresent(directory)) {
      return null;
    }
    try (OfflineLog log = new OfflineLog(directory, identity.nodeId())) {
      return new LogScanner(log, replica).summarizeLog(isDiverged);
    } catch (CorruptDataException failure) {
      LOGGER.warn("disregarding the damaged log in {}: {}", disk, failure.getMessage());
      return null;
    }
  }
}
