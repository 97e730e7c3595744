package org.nunatak.replica;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.AppliedHistory;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;
import org.nunatak.storage.StatementStore;
import org.nunatak.term.TermIds;

/** The files of a storage node, recovered to the end of its write-ahead log. */
public final class ReplicaStorage implements AutoCloseable {
  final ReplicaDirectory directory;
  final long nodeId;
  final StatementStore store;
  final Lexicon lexicon;
  final long lexiconGeneration;
  final RecordApplier applier;
  final WriteAheadLog wal;
  final TentativeEntries tentativeEntries;

  /**
   * The keys that damage has turned into gaps, and of which no intact copy is known yet. While
   * there are any, no checkpoint replaces the files that hold their remaining data. Confined to the
   * apply loop.
   */
  SpanSet unconfirmedSpans = SpanSet.EMPTY;

  /** The size of the write-ahead log that the running checkpoint replaces, or 0. */
  volatile long checkpointWalBytes;

  ReplicaStorage(
      ReplicaDirectory directory,
      long nodeId,
      StatementStore store,
      Lexicon lexicon,
      long lexiconGeneration,
      RecordApplier applier,
      WriteAheadLog wal,
      TentativeEntries tentativeEntries) {
    this.directory = directory;
    this.nodeId = nodeId;
    this.store = store;
    this.lexicon = lexicon;
    this.lexiconGeneration = lexiconGeneration;
    this.applier = applier;
    this.wal = wal;
    this.tentativeEntries = tentativeEntries;
    applier.setLossListener(spans -> unconfirmedSpans = unconfirmedSpans.add(spans));
  }

  /**
   * Opens or creates the files in {@code directory}, and starts the repair of damaged ones.
   * Blocking.
   *
   * @param isReplicated whether other nodes may have copies of this node's data
   * @throws CorruptDataException if the files are damaged and no other node has their data
   */
  public static ReplicaStorage open(
      Environment environment,
      Disk directory,
      long nodeId,
      boolean isReplicated,
      long memtableBytes,
      long lexiconBytes) {
    return new ReplicaRecovery(
            environment, directory, nodeId, isReplicated, memtableBytes, lexiconBytes)
        .recover();
  }

  /** Thread-safe. */
  public AppliedHistory getAppliedHistory() {
    AppliedState state = applier.getState();
    return new AppliedHistory(state.lineage(), state.position(), state.hash());
  }

  /** Returns the cluster state at the applied position or later. Thread-safe. */
  public ClusterState getClusterState() {
    return applier.getState().cluster();
  }

  /**
   * Applies the tentative entries through {@code position} in memory, to inspect the files of a
   * stopped node. It ends early at terms that contradict a shard which was copied from a peer,
   * since another leadership has replaced those. The applied hash is unknown afterwards.
   *
   * @param termListener gets the position and the record of each applied batch of terms
   */
  public void previewTentativeEntries(
      long position, BiConsumer<Long, LogRecord.Intern> termListener) {
    long endPosition = Math.min(position, tentativeEntries.getEndPosition());
    for (LogFetch.Entry entry :
        tentativeEntries.listEntries(applier.getState().position(), endPosition)) {
      LogRecord.Intern intern =
          LogRecord.decode(entry.payload()) instanceof LogRecord.Intern terms ? terms : null;
      if (intern != null && contradictsLexicon(intern)) {
        return;
      }
      applier.apply(new LogFetch.Batch(List.of(entry), entry.position(), 0, false));
      if (intern != null) {
        termListener.accept(entry.position(), intern);
      }
    }
    if (endPosition > applier.getState().position()) {
      applier.apply(new LogFetch.Batch(List.of(), endPosition, 0, false));
    }
  }

  private boolean contradictsLexicon(LogRecord.Intern intern) {
    long[] foundIds = lexicon.findIds(intern.terms(), SearchStarts.NONE);
    return IntStream.range(0, intern.predictedIds().length)
        .anyMatch(index -> {
          long id = intern.predictedIds()[index];
          return foundIds[index] != id
              && lexicon.getTermCount(TermIds.getShard(id)) > TermIds.getCounter(id);
        });
  }

  /** Renames another subdirectory, which the replica deletes once it has caught up. */
  public void quarantineDirectory(String name) {
    directory.quarantine(List.of(name));
  }

  /**
   * Returns the disk space that the applied records still need before a checkpoint deletes their
   * write-ahead log. It writes that log's terms again, and encodes the memtables in about a quarter
   * of their size. Thread-safe.
   */
  long estimatePendingBytes() {
    return wal.getUnsyncedBytes()
        + wal.getBytesSinceRoll()
        + checkpointWalBytes
        + store.getMemtableBytes() / 4;
  }

  @Override
  public void close() {
    applier.stopTermRecording();
    wal.close();
    lexicon.close();
    store.close();
  }
}
