package org.nunatak.clustersimulation;

import java.util.List;
import org.nunatak.log.LogEntry;
import org.nunatak.log.StoredLog;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TransactionId;
import org.nunatak.replica.LocalRead;
import org.nunatak.replica.Replica;
import org.nunatak.replica.ReplicaStorage;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

/**
 * What a node would have after a power loss: a replica on a copy of the synced bytes of its disk.
 *
 * @param directory the copy of the node's store directory
 * @param read a read at the recovered position
 * @param committedPosition the recovered position without tentative entries
 */
record RecoveredReplica(
    Disk directory,
    long nodeId,
    ReplicaStorage storage,
    Replica replica,
    LocalRead read,
    long committedPosition,
    boolean hasHadInjectedDamage)
    implements AutoCloseable {
  private static final long MEMORY_BYTES = 64L << 20;

  static RecoveredReplica recoverReplica(Member member, Scenario scenario) {
    return recoverReplica(member, scenario, 0);
  }

  /** The replica also has the node's tentative entries through {@code tentativePosition}. */
  static RecoveredReplica recoverReplica(Member member, Scenario scenario, long tentativePosition) {
    long nodeId = member.getNodeId();
    SimulatedNode machine = new Simulation(0).addNode("recovery");
    machine.getDisk().restoreFrom(member.getMachine().getDisk().copyDurable());
    Environment environment = machine.getEnvironment();
    Disk directory = environment.getDisk().openDirectory(member.getStorePath());
    ReplicaStorage storage =
        ReplicaStorage.open(environment, directory, nodeId, true, MEMORY_BYTES, MEMORY_BYTES);
    long committedPosition = storage.getAppliedHistory().position();
    storage.previewTentativeEntries(tentativePosition, (_, _) -> {});
    Replica replica =
        new Replica(
            environment,
            machine.getTransport(),
            new LeaderTracker(environment.createEventLoop("control"), machine.getTransport()),
            machine.createPeer(nodeId),
            storage,
            () -> 0,
            MEMORY_BYTES,
            scenario.settings());
    return new RecoveredReplica(
        directory,
        nodeId,
        storage,
        replica,
        replica.openLatestRead(),
        committedPosition,
        member.hasHadInjectedDamage());
  }

  /** Returns whether the node's own log has all entries from {@code firstPosition} to a change. */
  boolean isInLocalLog(long firstPosition, TransactionId id, long timestamp) {
    if (firstPosition > timestamp) {
      return false;
    }
    List<LogEntry> entries =
        StoredLog.readEntries(directory.openDirectory("log"), nodeId, firstPosition, timestamp);
    return entries.size() == timestamp - firstPosition + 1
        && entries.getLast().payload().length > 0
        && LogRecord.decode(entries.getLast().payload()) instanceof LogRecord.Outcome outcome
        && outcome.id().equals(id);
  }

  @Override
  public void close() {
    read.close();
    storage.close();
  }
}
