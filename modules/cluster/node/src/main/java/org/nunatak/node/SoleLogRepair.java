package org.nunatak.node;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.log.DamagedLog;
import org.nunatak.protocol.AppliedHistory;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.replica.OfflineReplica;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.storage.read.GraphReplacement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases the whole damaged log of a cluster's only member, after the replica has applied it. That
 * loses the history, the idempotency keys and the replaced graphs, but no commit. It can be
 * repeated after a crash.
 */
final class SoleLogRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(SoleLogRepair.class);

  /** The log of a node that knows no peer is damaged. */
  static final class DamageException extends RuntimeException {
    DamageException(CorruptDataException cause) {
      super(cause.getMessage(), cause);
    }

    /** Returns the failure of a start that cannot repair the log. */
    CorruptDataException createRefusal() {
      return new CorruptDataException(
          "the log is damaged, and no other node can replace it; put its files back, restore a backup, or run"
              + " 'nunatak recover', which keeps only the commits that this node has applied: "
              + getMessage(),
          this);
    }

    /** Returns the failure of a start that may repair the log only on a confirmation. */
    CorruptDataException createConfirmationRequest() {
      return new CorruptDataException(
          "the log is damaged, and the data directory may be a copy from before other nodes joined. If this node is still"
              + " the only member, run 'touch DATA_DIR/confirm-copy' and start it again; it then repairs the log if that keeps every commit: "
              + getMessage(),
          this);
    }
  }

  private SoleLogRepair() {}

  /**
   * Repairs the log in the data directory {@code disk}, none of whose files may be open. Blocking.
   *
   * @throws CorruptDataException with the remedy, if the replica may lack a damaged entry
   */
  static void repairLog(Disk disk, NodeIdentity identity, DamageException damage) {
    Disk store = disk.openDirectory(identity.getStoreDirectoryName());
    long nodeId = identity.nodeId();
    try (DamagedLog log =
            new DamagedLog(store.openDirectory(ClusterNode.LOG_DIRECTORY_NAME), nodeId);
        OfflineReplica replica = new OfflineReplica(store, nodeId)) {
      AppliedHistory start = replica.getAppliedHistory();
      log.visitEntriesAfter(
          start.position(),
          start.hash(),
          entry -> replica.applyEntry(entry.position(), entry.hash(), entry.payload()));
      List<NodeInfo> members = replica.getClusterState().getMetadata().listMembers();
      if (members.size() != 1) {
        throw new CorruptDataException(
            "the cluster has %d members, expected 1".formatted(members.size()));
      }
      replica.writeCheckpoint();

      log.replaceEntries(
          createRecords(replica).stream().map(LogRecord.CODEC::encode).toList(),
          members.getFirst().peer());
      LOGGER.error(
          "released the damaged log through position {}, with its history and idempotency keys; no commit is lost: {}",
          replica.getAppliedHistory().position(),
          damage.getMessage());
    } catch (CorruptDataException failure) {
      LOGGER.error("cannot release the damaged log: {}", failure.getMessage());
      throw damage.createRefusal();
    }
  }

  /** Returns the records with which a log continues after a release. */
  private static List<LogRecord> createRecords(OfflineReplica replica) {
    AppliedHistory applied = replica.getAppliedHistory();
    List<LogRecord> records = new ArrayList<>();
    records.add(
        new LogRecord.Checkpoint(replica.getClusterState().getMetadata(), applied.position() + 1));
    Lineage lineage = applied.lineage();
    if (!lineage.marks().isEmpty()) {
      records.add(new LogRecord.SetLineage(lineage.marks().getLast(), lineage));
    }
    records.add(new LogRecord.RetainKeys(new long[0], applied.position()));
    records.add(
        new LogRecord.RetainReplacement(GraphReplacement.createUnknown(applied.position())));
    // A load's check for conflicts would need the released replacements.
    replica
        .getClusterState()
        .getLoads()
        .forEach(load -> records.add(new LogRecord.AbortLoad(load.loadId())));
    return records;
  }
}
