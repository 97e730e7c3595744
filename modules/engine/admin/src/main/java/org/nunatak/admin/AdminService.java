package org.nunatak.admin;

import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * The administrative operations of a node. Every node creates one, because it also answers the
 * reads of the others. Methods block and are thread-safe. They need their snapshots to stay open.
 * Snapshots are opened by log position; reports and streams have the timestamps that clients see.
 */
public final class AdminService implements AutoCloseable {
  /** About 20 MB of heap. */
  private static final int CHANGE_BUFFER_LIMIT = 1 << 18;

  private final AdminReads reads;
  private final BulkWriters bulkWriters;
  private final StatementReader statementReader;
  private final TermReader termReader;
  private final ConsistencyChecker checker;
  private final ChangeFeed changeFeed;
  private final HistoryService history;
  private final OutputOrder outputOrder;
  private final DifferenceReader differenceReader;

  public AdminService(Gateway gateway, BulkWriters bulkWriters, OutputOrder outputOrder) {
    this(gateway, bulkWriters, outputOrder, CHANGE_BUFFER_LIMIT);
  }

  AdminService(
      Gateway gateway, BulkWriters bulkWriters, OutputOrder outputOrder, int changeBufferLimit) {
    this.outputOrder = outputOrder;
    this.bulkWriters = bulkWriters;
    reads = new AdminReads(gateway);
    statementReader = new StatementReader(reads);
    termReader = new TermReader(reads);
    checker = new ConsistencyChecker(reads, termReader);
    differenceReader = new DifferenceReader(reads);
    changeFeed = new ChangeFeed(reads, changeBufferLimit);
    history = new HistoryService(reads, changeFeed, outputOrder);
  }

  /**
   * Writes the changes that {@code scan} produces as one transaction of an RDF Patch. It has no
   * timestamp, since it describes no commit.
   */
  public void writeUncommittedChanges(
      Consumer<DryRun.QuadListener> scan,
      GraphScope readableGraphs,
      Deadline deadline,
      OutputStream output) {
    PatchWriter writer = new PatchWriter(reads.getGateway(), output, deadline);
    try (Snapshot snapshot = reads.openSnapshot(OptionalLong.empty(), deadline)) {
      outputOrder.orderChanges(
          readableGraphs,
          snapshot,
          deadline,
          consumer ->
              scan.accept((quads, areRetractions) -> {
                for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
                  consumer.accept(
                      new ChangeFeed.Change(
                          PatchWriter.NO_COMMIT, Key.of(quads, offset), areRetractions));
                }
              }),
          change -> writer.addChange(change, null));
    }
    writer.finish();
  }

  /** Registers a read, so every node must call it exactly once. */
  public UndoService createUndoService(ScanServer scanServer) {
    return new UndoService(reads, differenceReader, history, changeFeed, bulkWriters, scanServer);
  }

  /** Opens the snapshot at {@code timestamp}, or the current one if it is empty. */
  public Snapshot openSnapshot(OptionalLong timestamp) {
    return reads.openSnapshot(timestamp);
  }

  /**
   * Verifies that index orders agree, that replicas agree, that terms and IDs map one to one, and
   * that every ID in a statement has a term.
   *
   * @param replicaTimeout how long a failing replica is retried before it is reported as a problem
   */
  public CheckReport checkSnapshot(Snapshot snapshot, Duration replicaTimeout, Deadline deadline) {
    return checker.checkSnapshot(snapshot.getTimestamp(), replicaTimeout, deadline);
  }

  /** Returns the checks that this node coordinates, oldest first. */
  public List<CheckProgress> listChecks() {
    return checker.listChecks();
  }

  /** Writes all statements as N-Quads. */
  public void exportStatements(
      Snapshot snapshot, GraphScope readableGraphs, Deadline deadline, OutputStream output) {
    GraphFilter filter = new GraphFilter(readableGraphs, createDictionary(deadline));
    QuadWriter writer =
        new QuadWriter(reads.getGateway(), output, /* bracketsBlankNodes= */ false, deadline);
    outputOrder.orderQuads(
        readableGraphs,
        snapshot,
        deadline,
        consumer ->
            statementReader.readSegments(
                snapshot.getTimestamp(),
                Span.ofAll(Keyspace.SPO),
                deadline,
                segment -> {
                  snapshot.renewPin();
                  consumer.accept(filter.selectQuads(StatementReader.decodeQuads(segment)));
                }),
        quads -> writer.writeQuads(quads, _ -> {}));
    writer.flush();
  }

  public AdminReads getReads() {
    return reads;
  }

  public StatementReader getStatementReader() {
    return statementReader;
  }

  public TermReader getTermReader() {
    return termReader;
  }

  public HistoryService getHistory() {
    return history;
  }

  private static Consumer<ChangeFeed.Change> filterChanges(
      GraphFilter filter, Consumer<ChangeFeed.Change> consumer) {
    return change -> {
      if (filter.includesGraph(change.quad().fourth())) {
        consumer.accept(change);
      }
    };
  }

  /**
   * Writes one RDF Patch transaction that turns {@code from} into {@code to}, or nothing if they
   * are equal in the statements that pass {@code filter}.
   */
  public void writeDifference(
      Snapshot from,
      Snapshot to,
      ChangeFilter filter,
      GraphScope readableGraphs,
      Deadline deadline,
      OutputStream output) {
    Gateway gateway = reads.getGateway();
    PatchWriter writer = new PatchWriter(gateway, output, deadline);
    GraphFilter graphFilter = new GraphFilter(readableGraphs, createDictionary(deadline));
    ChangeSelector selector =
        ChangeSelector.resolveFilter(
            filter, createDictionary(deadline), Math.max(from.getTimestamp(), to.getTimestamp()));
    outputOrder.orderChanges(
        readableGraphs,
        to,
        deadline,
        consumer ->
            differenceReader.readDifferences(
                from.getTimestamp(),
                to.getTimestamp(),
                selector,
                deadline,
                changes -> changes.forEach(filterChanges(graphFilter, consumer))),
        change -> writer.addChange(change, null));
    writer.finish();
  }

  /** Passes the changes that turn one pinned snapshot into another, in batches. */
  public void readDifferences(
      long fromPosition, long toPosition, Consumer<List<ChangeFeed.Change>> consumer) {
    differenceReader.readDifferences(
        fromPosition,
        toPosition,
        ChangeSelector.ALL_NET_CHANGES,
        Deadline.createUnlimited(),
        consumer);
  }

  private RequestDictionary createDictionary(Deadline deadline) {
    return new RequestDictionary(reads.getGateway().getTermResolver(), deadline);
  }

  @Override
  public void close() {
    reads.close();
  }

  public static StoreException createInputError(RuntimeException failure) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT, String.valueOf(failure.getMessage()));
  }
}
