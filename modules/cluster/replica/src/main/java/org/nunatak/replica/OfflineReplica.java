package org.nunatak.replica;

import java.util.List;
import org.nunatak.protocol.AppliedHistory;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogFetch;
import org.nunatak.runtime.Disk;

/** Applies log entries to the files of a stopped node that has the only copy. Blocking. */
public final class OfflineReplica implements AutoCloseable {
  private final OfflineEnvironment environment;
  private final ReplicaStorage storage;

  public OfflineReplica(Disk directory, long nodeId) {
    environment = new OfflineEnvironment(directory);
    storage = environment.openStorage(nodeId);
  }

  public AppliedHistory getAppliedHistory() {
    return storage.getAppliedHistory();
  }

  public ClusterState getClusterState() {
    return storage.getClusterState();
  }

  /** Applies the next committed entry. Only {@link #writeCheckpoint} makes that durable. */
  public void applyEntry(long position, long hash, byte[] payload) {
    List<LogFetch.Entry> entries =
        payload.length == 0 ? List.of() : List.of(new LogFetch.Entry(position, payload));
    storage.applier.apply(new LogFetch.Batch(entries, position, hash, false));
    if (storage.store.isFull() || storage.lexicon.isFull()) {
      writeCheckpoint();
    }
  }

  public void writeCheckpoint() {
    AppliedState state = storage.applier.getState();
    ReplicaCheckpoint checkpoint =
        new ReplicaCheckpoint(
            state.position(),
            state.hash(),
            state.cluster().getMetadata(),
            state.coverage().gaps(),
            storage.applier.getStagedBatches().listStagedTerms(),
            storage.wal.roll());
    SavedCheckpoint saved =
        SavedCheckpoint.of(
            checkpoint,
            storage.lexicon,
            state.lineage(),
            storage.nodeId,
            storage.lexiconGeneration);
    environment.checkSuccess(
        storage.store.checkpoint(saved.encode(), storage.lexicon.checkpoint()));
  }

  @Override
  public void close() {
    storage.close();
  }
}
