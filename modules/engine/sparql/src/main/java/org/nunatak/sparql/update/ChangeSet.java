package org.nunatak.sparql.update;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.commit.ReadSet;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.load.blank.BlankQuadBuffer;
import org.nunatak.load.scan.GraphTransfers;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.Placeholders;
import org.nunatak.query.access.ChangeLog;
import org.nunatak.query.access.SortedChanges;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/**
 * The net changes of one request. They stay on the heap, where later operations can read and undo
 * them. Past the size of a log record they go to a {@link BulkWriter}, or to a {@link ChangeLog}
 * while a later operation needs them. Within one operation, an add wins over a retraction. A change
 * of a graph that the user may not write is refused.
 */
final class ChangeSet implements AutoCloseable {

  /** The most added quads whose new terms get their IDs with the commit. */
  private static final int DEFERRED_LIMIT = 1_000;

  /** The most bytes of those terms. The reservation of a small update covers them. */
  private static final int DEFERRED_BYTE_LIMIT = 64 << 10;

  /** A quad, its entry in a map, and its copy in a transaction. */
  private static final int BYTES_PER_CHANGE = 128;

  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  private record Quad(long subject, long predicate, long object, long graph) {
    Quad(long[] ids, int offset) {
      this(ids[offset], ids[offset + 1], ids[offset + 2], ids[offset + 3]);
    }
  }

  private final BulkWriters bulkWriters;
  private final MemoryAccount memory;
  private final Supplier<QueryMemory> tableMemory;
  private final GraphAccess access;
  private final ObjIntConsumer<long[]> writeCheck;

  /** Present if the changes are only reported, so that none may go to a bulk writer. */
  private final @Nullable DryRun dryRun;

  /** Each added quad, with the last operation that added it. */
  private final Map<Quad, Integer> adds = new LinkedHashMap<>();

  /** Includes quads that were added again, so that their retraction is still checked. */
  private final Set<Quad> retractions = new LinkedHashSet<>();

  /** Added quads that hold placeholders for {@link #deferredTerms}. */
  private final LongArrayList deferredAdds = new LongArrayList(0);

  private final TermBatchBuilder deferredTerms = new TermBatchBuilder();

  /**
   * Once present, it has taken the contents and the place of {@link #adds} and {@link
   * #retractions}.
   */
  private @Nullable ChangeLog log;

  /** Follows {@link #adds} and {@link #retractions} from the first overlay of them on. */
  private @Nullable ChangeLog heapCopy;

  private @Nullable BulkWriter bulkWriter;
  private @Nullable BlankQuadBuffer blankQuads;
  private @Nullable GraphTransfers transfers;
  private long reservedCount;
  private long addedCount;
  private long retractedCount;
  private int operationIndex;
  private boolean isReplacement;
  private boolean retainsAdds;
  private boolean retainsRetractions;

  ChangeSet(
      BulkWriters bulkWriters,
      RequestOptions options,
      Supplier<QueryMemory> tableMemory,
      @Nullable DryRun dryRun) {
    memory = options.deadline().getMemory();
    access = options.access();
    writeCheck =
        access.createWriteCheck(
            new RequestDictionary(bulkWriters.getGateway().getTermResolver(), options.deadline()));
    this.tableMemory = tableMemory;
    this.dryRun = dryRun;
    this.bulkWriters = bulkWriters;
  }

  /** Starts an operation, given whether any later one reads or retracts statements. */
  void beginOperation(boolean laterOperationReads, boolean laterOperationRetracts) {
    operationIndex++;
    retainsRetractions = laterOperationReads;
    retainsAdds = laterOperationReads || laterOperationRetracts;
  }

  /** Returns whether a later operation may look up the terms that this one adds. */
  boolean retainsAdds() {
    return retainsAdds;
  }

  /** Enables {@link #mayTransferGraphs}, unless {@code scanServer} is null. */
  void setScanServer(@Nullable ScanServer scanServer) {
    transfers = scanServer == null ? null : new GraphTransfers(scanServer);
  }

  /**
   * Returns whether {@link #transferGraph} may take large graphs: no operation precedes this one or
   * depends on it.
   */
  boolean mayTransferGraphs() {
    return transfers != null && operationIndex == 1 && !retainsAdds;
  }

  boolean isLargeGraph(long graphId) {
    return requireNonNull(transfers).isLargeGraph(graphId);
  }

  /** See {@link GraphTransfers#addTransfer}. */
  void transferGraph(long sourceId, @Nullable Long destinationId, boolean retracts) {
    if (retracts) {
      writeCheck.accept(new long[] {0, 0, 0, sourceId}, 1);
    }
    if (destinationId != null) {
      writeCheck.accept(new long[] {0, 0, 0, destinationId}, 1);
    }
    requireNonNull(transfers).addTransfer(sourceId, destinationId, retracts);
    getBulkWriter();
  }

  /** See {@link BulkWriter#markReplacement}. {@code buffer} gets the retracted quads. */
  void markReplacement(@Nullable BlankQuadBuffer buffer) {
    blankQuads = buffer;
    isReplacement = true;
  }

  /**
   * Checks and names the graphs of {@code ids} that a dry run has not interned, and returns {@code
   * ids}.
   *
   * @param getTermIndex maps a cell of {@code ids} to its index in {@code terms}
   */
  long[] nameNewGraphs(long[] ids, TermBatch terms, IntUnaryOperator getTermIndex) {
    for (int cell = WIDTH - 1; dryRun != null && cell < ids.length; cell += WIDTH) {
      if (TermIds.isLocal(ids[cell])) {
        access.checkNewGraph(terms, getTermIndex.applyAsInt(cell));
        dryRun.nameGraph(ids[cell], terms, getTermIndex.applyAsInt(cell));
      }
    }
    return ids;
  }

  void addQuads(long[] ids, int quadCount) {
    writeCheck.accept(ids, quadCount);
    addedCount += quadCount;
    if (!reserveHeap(quadCount)) {
      if (retainsAdds || dryRun != null) {
        getLog().appendQuads(ids, quadCount, operationIndex, true);
      } else {
        getBulkWriter().addQuads(ids, quadCount);
      }
      return;
    }
    for (int offset = 0; offset < quadCount * WIDTH; offset += WIDTH) {
      adds.put(new Quad(ids, offset), operationIndex);
    }
    if (heapCopy != null) {
      heapCopy.appendQuads(ids, quadCount, operationIndex, true);
    }
  }

  /** Returns whether {@link #deferQuads} may take {@code quadCount} quads with {@code terms}. */
  boolean canDefer(int quadCount, TermBatch terms) {
    return !retainsAdds
        && dryRun == null
        && (long) deferredTerms.getSizeInBytes() + terms.getByteCount() <= DEFERRED_BYTE_LIMIT
        && deferredAdds.size() / WIDTH + quadCount <= DEFERRED_LIMIT;
  }

  /**
   * Refuses {@code quads} if a placeholder for {@code terms} names a graph that is not writable.
   */
  void checkNewGraphs(long[] quads, TermBatch terms) {
    for (int cell = WIDTH - 1; cell < quads.length; cell += WIDTH) {
      if (quads[cell] < 0) {
        access.checkNewGraph(terms, Placeholders.getTermIndex(quads[cell]));
      }
    }
  }

  /**
   * Adds quads that hold placeholders for {@code terms}, which saves a trip through the log. They
   * must have passed {@link #checkNewGraphs}.
   */
  void deferQuads(long[] ids, int quadCount, TermBatch terms) {
    writeCheck.accept(ids, quadCount);
    addedCount += quadCount;
    long[] placeholders = new long[terms.getCount()];
    for (int index = 0; index < placeholders.length; index++) {
      placeholders[index] = Placeholders.create(deferredTerms.addTerm(terms, index));
    }
    deferredAdds.addElements(
        deferredAdds.size(),
        Placeholders.resolve(Arrays.copyOf(ids, quadCount * WIDTH), placeholders));
  }

  void retractQuads(long[] ids, int quadCount) {
    writeCheck.accept(ids, quadCount);
    retractedCount += quadCount;
    if (blankQuads != null) {
      blankQuads.addStoredQuads(ids, quadCount);
    }
    boolean spills = !reserveHeap(quadCount);
    // A retraction must also undo the adds in the log.
    if (spills && (retainsRetractions || dryRun != null || log != null)) {
      getLog().appendQuads(ids, quadCount, operationIndex, false);
      return;
    }
    if (spills) {
      getBulkWriter().retractQuads(ids, quadCount);
    } else if (heapCopy != null) {
      heapCopy.appendQuads(ids, quadCount, operationIndex, false);
    }
    for (int offset = 0;
        offset < quadCount * WIDTH && !(spills && adds.isEmpty());
        offset += WIDTH) {
      Quad quad = new Quad(ids, offset);
      adds.computeIfPresent(quad, (_, index) -> index == operationIndex ? index : null);
      if (!spills) {
        retractions.add(quad);
      }
    }
  }

  /** Returns the number of added quads, including repeated ones. */
  long getAddedCount() {
    return addedCount + (transfers == null ? 0 : transfers.getCounts().addedCount());
  }

  /** Returns the number of retracted quads, including repeated ones. */
  long getRetractedCount() {
    return retractedCount + (transfers == null ? 0 : transfers.getCounts().retractedCount());
  }

  /** Returns the changes that later operations need, or null if there is none. */
  ChangeLog.@Nullable Overlay createOverlay() {
    if (heapCopy != null && log != null) {
      heapCopy.close();
      heapCopy = null;
    } else if (heapCopy == null && !(adds.isEmpty() && retractions.isEmpty())) {
      heapCopy = copyHeapChanges();
    }
    ChangeLog changes = log != null ? log : heapCopy;
    return changes == null ? null : changes.createOverlay();
  }

  /** Returns whether the changes are too many for a {@link Transaction}. */
  boolean isBulk() {
    return bulkWriter != null
        || log != null
        || adds.size() + deferredAdds.size() / WIDTH + retractions.size() > Transaction.QUAD_LIMIT;
  }

  /** Requires that the changes are not {@link #isBulk}. */
  Transaction createTransaction(long baseSnapshot, @Nullable IdempotencyKey key, String user) {
    return new Transaction(
        key, user, baseSnapshot, listHeapAdds(), toIds(retractions), deferredTerms.buildView());
  }

  /** Commits changes that are {@link #isBulk}, like {@link BulkWriter#commit}. */
  long commitInBulk(
      TermDictionary dictionary,
      long baseSnapshot,
      @Nullable ReadSet reads,
      @Nullable IdempotencyKey key,
      RequestOptions options) {
    BulkWriter writer = finishBulkWriter(dictionary);
    return transfers == null || transfers.isEmpty()
        ? writer.commit(baseSnapshot, reads, key, options.user(), options.deadline())
        : transfers.commitWith(
            writer, baseSnapshot, reads, key, options.user(), options.deadline());
  }

  /** Moves the remaining changes to the bulk writer, and returns it. */
  private BulkWriter finishBulkWriter(TermDictionary dictionary) {
    long[] addedIds =
        Placeholders.resolve(listHeapAdds(), dictionary.internTerms(deferredTerms.buildView()));
    BulkWriter writer = getBulkWriter();
    writer.addQuads(addedIds, addedIds.length / WIDTH);
    writer.retractQuads(toIds(retractions), retractions.size());
    if (log != null) {
      writeChanges(log.createOverlay().getChanges(IndexOrder.SPO), writer);
      log.close();
    }
    return writer;
  }

  private static void writeChanges(SortedChanges changes, BulkWriter writer) {
    for (int startRow = 0; startRow < changes.getRowCount(); startRow += Batch.MAX_ROW_COUNT) {
      LongArrayList added = new LongArrayList();
      LongArrayList retracted = new LongArrayList();
      for (int row = startRow;
          row < Math.min(startRow + Batch.MAX_ROW_COUNT, changes.getRowCount());
          row++) {
        long[] quad = changes.getKey(row).toArray();
        if (changes.isAdded(row)) {
          added.addElements(added.size(), quad);
        }
        if (changes.wasRetracted(row)) {
          retracted.addElements(retracted.size(), quad);
        }
      }
      writer.addQuads(added.elements(), added.size() / WIDTH);
      writer.retractQuads(retracted.elements(), retracted.size() / WIDTH);
    }
  }

  private long[] listHeapAdds() {
    return Longs.concat(toIds(adds.keySet()), deferredAdds.toLongArray());
  }

  @Override
  public void close() {
    if (bulkWriter != null) {
      bulkWriter.close();
    }
  }

  /** Returns whether {@code quadCount} more changes may stay on the heap. */
  private boolean reserveHeap(int quadCount) {
    long size = (long) adds.size() + retractions.size() + quadCount;
    boolean fits = log == null && size <= Transaction.QUAD_LIMIT;
    if (fits && size > reservedCount) {
      memory.reserveBytes((size - reservedCount) * BYTES_PER_CHANGE);
      reservedCount = size;
    }
    return fits;
  }

  private ChangeLog getLog() {
    if (log == null) {
      log = copyHeapChanges();
      adds.clear();
      retractions.clear();
      memory.releaseBytes(reservedCount * BYTES_PER_CHANGE);
    }
    return log;
  }

  /** A quad that is in both collections was added last. */
  private ChangeLog copyHeapChanges() {
    ChangeLog copy = new ChangeLog(tableMemory.get());
    copy.appendQuads(toIds(retractions), retractions.size(), 0, false);
    adds.forEach((quad, index) -> copy.appendQuads(toIds(Set.of(quad)), 1, index, true));
    return copy;
  }

  private BulkWriter getBulkWriter() {
    if (bulkWriter == null) {
      bulkWriter = bulkWriters.createWriter();
      bulkWriter.setReadableGraphs(access.readable());
      if (isReplacement) {
        bulkWriter.markReplacement();
      }
    }
    return bulkWriter;
  }

  private static long[] toIds(Set<Quad> quads) {
    long[] ids = new long[quads.size() * WIDTH];
    int offset = 0;
    for (Quad quad : quads) {
      ids[offset++] = quad.subject;
      ids[offset++] = quad.predicate;
      ids[offset++] = quad.object;
      ids[offset++] = quad.graph;
    }
    return ids;
  }
}
