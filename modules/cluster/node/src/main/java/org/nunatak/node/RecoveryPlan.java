package org.nunatak.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.replica.ReplicaRewind;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.storage.read.GraphReplacement;

/**
 * How the survivors of a cluster that has lost its majority continue as a new one. A member stores
 * it before any other change, until its next start. See journal/forced-recovery.md.
 *
 * @param clusterId the new ID, which keeps lost nodes that return from reaching the survivors
 * @param sourceId the survivor that becomes the only log voter
 * @param keepsLog whether the source's log is continued, rather than a new one
 * @param commitPosition the position through which every commit of the old cluster is kept
 * @param commitHash the log hash at {@link #getReplicaPosition}
 * @param lastPosition the last entry that is kept; another leader may have replaced those after
 *     {@code commitPosition}
 * @param metadata the old nodes, and the ranges with the members that can complete them as voters
 * @param termCountLimitsByShard see {@link ReplicaRewind}
 * @param replayedLoadIds the loads whose publication a member may have yet to apply
 * @param retainedKeys the idempotency keys of which the kept log has no record
 * @param retainedReplacements the replacements among the kept commits, after the watermark
 */
public record RecoveryPlan(
    long clusterId,
    long sourceId,
    boolean keepsLog,
    long commitPosition,
    long commitHash,
    long lastPosition,
    ClusterMetadata metadata,
    List<Survivor> survivors,
    Map<Integer, Long> termCountLimitsByShard,
    Set<Long> replayedLoadIds,
    List<LogRecord.RetainKeys> retainedKeys,
    List<GraphReplacement> retainedReplacements) {
  private static final String FILE_NAME = "recovery-plan";
  private static final FileFormat FORMAT = new FileFormat("recovery-plan", 1);
  private static final Codec<RecoveryPlan> CODEC = Codecs.of(RecoveryPlan.class);

  /**
   * A node whose report went into the plan.
   *
   * @param commitPosition the last position that the node knows to be committed
   */
  public record Survivor(
      long nodeId, long reportFingerprint, long commitPosition, boolean isMember) {}

  /** Returns the survivors that stay members. */
  public List<NodeInfo> listMembers() {
    return metadata.listMembers().stream().filter(node -> isMember(node.getNodeId())).toList();
  }

  /** Returns the members that the plan removes. */
  public List<NodeInfo> listRemovedNodes() {
    return metadata.listMembers().stream().filter(node -> !isMember(node.getNodeId())).toList();
  }

  /** Returns whether a kept commit may have an idempotency key that no survivor knows. */
  public boolean hasUnknownKeys() {
    return retainedKeys.stream().anyMatch(LogRecord.RetainKeys::coversAllKeys);
  }

  /**
   * Returns whether the operator has declared that the new cluster does not replace the old one.
   */
  public boolean isCopy() {
    return NodeIdentity.isCopyCluster(clusterId);
  }

  boolean isMember(long nodeId) {
    return survivors.stream()
        .anyMatch(survivor -> survivor.nodeId() == nodeId && survivor.isMember());
  }

  /**
   * Returns the records that continue the log after {@code lastPosition}.
   *
   * @param randomBits not part of the plan, because copies of the survivors have the same plan
   */
  List<LogRecord> createRecords(long randomBits) {
    List<LogRecord> records = new ArrayList<>();
    records.add(new LogRecord.Checkpoint(metadata, 0));
    // The old cluster may have acknowledged other commits in place of the unconfirmed entries.
    records.add(
        new LogRecord.SetTimeline(metadata.getTimeline().forkAt(commitPosition, randomBits)));
    records.add(new LogRecord.AbandonTimes(commitPosition));
    // Only these records give the rules and the names a position in the history.
    records.add(new LogRecord.SetAccessRules(metadata.getAccessRules()));
    records.add(new LogRecord.SetShapeBindings(metadata.shapeBindings()));
    records.add(new LogRecord.SetNamedSnapshots(metadata.namedSnapshots()));
    // Only this record makes a replica change the keys that it stores.
    records.add(new LogRecord.ReplaceRanges(metadata.ranges()));
    for (NodeInfo node : listRemovedNodes()) {
      records.add(new LogRecord.PutNode(node.withState(NodeInfo.State.DECOMMISSIONED)));
    }
    records.addAll(retainedKeys);
    retainedReplacements.forEach(
        replacement -> records.add(new LogRecord.RetainReplacement(replacement)));
    return records;
  }

  /** Returns the position from which the replicas follow the new cluster's log. */
  long getReplicaPosition() {
    return keepsLog ? commitPosition : lastPosition;
  }

  ReplicaRewind createRewind(long nodeId) {
    return new ReplicaRewind(
        getReplicaPosition(),
        commitHash,
        metadata.ranges().stream()
            .filter(range -> range.isStoredOn(nodeId))
            .map(Range::span)
            .toList(),
        termCountLimitsByShard,
        replayedLoadIds,
        metadata.getTimeline().forkAt(commitPosition, clusterId),
        !keepsLog);
  }

  /** Returns the plan that is stored in a data directory, or null. */
  static @Nullable RecoveryPlan readFile(Disk disk) {
    byte[] bytes = FORMAT.readFile(disk, FILE_NAME);
    return bytes == null ? null : CODEC.decode(bytes);
  }

  void writeFile(Disk disk) {
    FORMAT.writeFile(disk, FILE_NAME, CODEC.encode(this));
  }

  static void deleteFile(Disk disk) {
    disk.delete(FILE_NAME);
    disk.syncDirectory();
  }
}
