package org.nunatak.admin;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.UnsupportedFormatException;

/** Returns graphs to an earlier state as a new commit. Methods block and are thread-safe. */
public final class UndoService {
  private final AdminReads reads;
  private final TermReader termReader;
  private final BulkWriters bulkWriters;
  private final GraphScanner scanner;
  private final SnapshotReverter reverter;
  private final CommitUndoer undoer;

  UndoService(
      AdminReads reads,
      TermReader termReader,
      DifferenceReader differenceReader,
      BulkWriters bulkWriters,
      GraphScanner scanner) {
    this.reads = reads;
    this.termReader = termReader;
    this.bulkWriters = bulkWriters;
    this.scanner = scanner;
    reverter = new SnapshotReverter(reads, differenceReader);
    undoer = new CommitUndoer(reads, bulkWriters);
  }

  /**
   * Inverts the net changes of the commit at {@code position} to the readable graphs.
   *
   * @throws StoreException {@code CONFLICT} if a later commit wrote one of those statements
   */
  public UndoReport undoCommit(long position, String user, GraphAccess access, Deadline deadline) {
    try (Snapshot _ = reads.openSnapshot(OptionalLong.of(position));
        Snapshot _ = reads.openSnapshot(OptionalLong.of(position - 1))) {
      return undoer.undoCommit(position, user, access, deadline);
    }
  }

  /** A null {@code graphs} selects all readable ones. */
  public UndoReport revertToSnapshot(
      long timestamp,
      @Nullable GraphSelection graphs,
      String user,
      GraphAccess access,
      Deadline deadline) {
    if (graphs != null) {
      graphs.checkWritable(access);
    }
    try (Snapshot target = reads.openSnapshot(OptionalLong.of(timestamp));
        Snapshot base = reads.openSnapshot(OptionalLong.empty());
        BulkWriter writer = bulkWriters.createWriter()) {
      long[] graphIds = graphs == null ? null : findRevertedGraphIds(graphs, access, base);
      return reverter.revertStatements(
          new SnapshotReverter.Request(target.getTimestamp(), graphIds),
          base.getTimestamp(),
          writer,
          user,
          access,
          deadline);
    }
  }

  /** Fails if the cluster has never had one of the graphs, as {@link #restoreGraphs} would. */
  public void checkRestorable(GraphSelection graphs) {
    try (Snapshot snapshot = reads.openSnapshot(OptionalLong.empty())) {
      findGraphIds(graphs, snapshot);
    }
  }

  /** Replaces {@code graphs} from a stream of {@link BackupDirectory#writeRestoreStream}. */
  public RestoreReport restoreGraphs(
      GraphSelection graphs, InputStream input, String user, Deadline deadline) throws IOException {
    try (Snapshot snapshot = reads.openSnapshot(OptionalLong.empty());
        BulkWriter writer = bulkWriters.createWriter()) {
      return new GraphRestorer(reads, termReader, graphs, writer, findGraphIds(graphs, snapshot))
          .restoreGraphs(input, scanner, user, deadline);
    } catch (CorruptDataException | UnsupportedFormatException failure) {
      throw AdminService.createInputError(failure);
    } catch (StoreException refusal) {
      // The client reads the response only after it has sent the whole backup.
      input.transferTo(OutputStream.nullOutputStream());
      throw refusal;
    }
  }

  private long[] findGraphIds(GraphSelection graphs, Snapshot snapshot) {
    return graphs.findGraphIds(reads.getGateway().getDictionary(), snapshot.getTimestamp());
  }

  /**
   * The error for an unknown IRI would tell a restricted user whether a hidden graph mentions it.
   */
  private long[] findRevertedGraphIds(
      GraphSelection graphs, GraphAccess access, Snapshot snapshot) {
    return access.readable().includesAll()
        ? Arrays.stream(findGraphIds(graphs, snapshot)).sorted().toArray()
        : graphs.findKnownGraphIds(reads.getGateway().getDictionary(), snapshot.getTimestamp());
  }
}
