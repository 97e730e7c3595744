package org.nunatak.replica;

import org.nunatak.cluster.LogFetch;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.LexiconStore;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;
import org.nunatak.storage.LsmStore;
import org.nunatak.storage.StatementStore;

/** The files of a storage node, recovered to the end of its write-ahead log. */
public final class ReplicaStorage implements AutoCloseable {
  final long nodeId;
  final StatementStore store;
  final Lexicon lexicon;
  final RecordApplier applier;
  final WriteAheadLog wal;

  private ReplicaStorage(
      Environment environment, Disk directory, long nodeId, StatementStore store, Lexicon lexicon) {
    this.nodeId = nodeId;
    this.store = store;
    this.lexicon = lexicon;
    byte[] metadata = store.getRecoveredMetadata();
    ReplicaCheckpoint checkpoint =
        metadata == null ? ReplicaCheckpoint.INITIAL : ReplicaCheckpoint.CODEC.decode(metadata);
    RecordApplier recovered = new RecordApplier(nodeId, store, lexicon, checkpoint);
    applier = recovered;
    wal =
        new WriteAheadLog(
            directory.openDirectory("wal"),
            environment.createSyncExecutor("wal-sync"),
            checkpoint.walFileNumber(),
            record -> replayRecord(recovered, record));
    applier.discardEndedLoads(applier.getState().position());
  }

  /**
   * Opens or creates the files in {@code directory}. Blocking.
   *
   * @throws CorruptDataException if they are damaged
   */
  public static ReplicaStorage open(
      Environment environment, Disk directory, long nodeId, long memtableBytes, long lexiconBytes) {
    StatementStore store =
        LsmStore.open(environment, directory.openDirectory("statements"), memtableBytes);
    Lexicon lexicon = null;
    try {
      lexicon = LexiconStore.open(environment, directory.openDirectory("lexicon"), lexiconBytes);
      return new ReplicaStorage(environment, directory, nodeId, store, lexicon);
    } catch (RuntimeException failure) {
      store.close();
      if (lexicon != null) {
        lexicon.close();
      }
      throw failure;
    }
  }

  @Override
  public void close() {
    wal.close();
    lexicon.close();
    store.close();
  }

  private static void replayRecord(RecordApplier applier, WalRecord record) {
    switch (record) {
      case WalRecord.Staging(ReplicaMethods.StagedTerms terms) ->
          applier.getStagedBatches().addBatch(terms, SearchStarts.NONE);
      case WalRecord.Delivery(long afterPosition, LogFetch.Advance advance) -> {
        long position = applier.getState().position();
        if (afterPosition > position) {
          throw new CorruptDataException(
              "the write-ahead log skips from position %d to %d"
                  .formatted(position, afterPosition));
        }
        applier.apply(advance);
      }
    }
  }
}
