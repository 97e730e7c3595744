package org.nunatak.sparql.update;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.Placeholders;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.sparql.evaluation.Evaluation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermDictionary;

/**
 * The net changes of one request. They stay on the heap, where later operations can read and undo
 * them. Past the size of a log record they go to a {@link BulkWriter}, as far as no later operation
 * needs them. Within one operation, an add wins over a retraction.
 */
final class ChangeSet implements AutoCloseable {
  /** The most changes that later operations can depend on. */
  private static final int RETAINED_LIMIT = SizeLimit.RETAINED_CHANGES.getValue();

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

  /** Each added quad, with the last operation that added it. */
  private final Map<Quad, Integer> adds = new LinkedHashMap<>();

  /** Includes quads that were added again, so that their retraction is still checked. */
  private final Set<Quad> retractions = new LinkedHashSet<>();

  /** Added quads that hold placeholders for {@link #deferredTerms}. */
  private final LongArrayList deferredAdds = new LongArrayList(0);

  private final TermBatchBuilder deferredTerms = new TermBatchBuilder();

  private @Nullable BulkWriter bulkWriter;
  private long reservedCount;
  private long addedCount;
  private long retractedCount;
  private int operationIndex;
  private boolean isReplacement;
  private boolean retainsAdds;
  private boolean retainsRetractions;

  ChangeSet(BulkWriters bulkWriters, MemoryAccount memory) {
    this.memory = memory;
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

  /** See {@link BulkWriter#markReplacement}. */
  void markReplacement() {
    isReplacement = true;
  }

  void addQuads(long[] ids, int quadCount) {
    addedCount += quadCount;
    if (mustSpill(quadCount, retainsAdds)) {
      getBulkWriter().addQuads(ids, quadCount);
      return;
    }
    for (int offset = 0; offset < quadCount * WIDTH; offset += WIDTH) {
      adds.put(new Quad(ids, offset), operationIndex);
    }
  }

  /** Returns whether {@link #deferQuads} may take {@code quadCount} quads with {@code terms}. */
  boolean canDefer(int quadCount, TermBatch terms) {
    return !retainsAdds
        && (long) deferredTerms.getSizeInBytes() + terms.getByteCount() <= DEFERRED_BYTE_LIMIT
        && deferredAdds.size() / WIDTH + quadCount <= DEFERRED_LIMIT;
  }

  /** Adds quads that hold placeholders for {@code terms}, which saves a trip through the log. */
  void deferQuads(long[] ids, int quadCount, TermBatch terms) {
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
    retractedCount += quadCount;
    boolean spills = mustSpill(quadCount, retainsRetractions);
    if (spills) {
      getBulkWriter().retractQuads(ids, quadCount);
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
    return addedCount;
  }

  /** Returns the number of retracted quads, including repeated ones. */
  long getRetractedCount() {
    return retractedCount;
  }

  /** Makes the changes so far visible to {@code evaluation}. */
  Evaluation applyOverlay(Evaluation evaluation) {
    return evaluation.setOverlay(
        toIds(adds.keySet()), toIds(Sets.difference(retractions, adds.keySet())));
  }

  /** Returns whether the changes are too many for a {@link Transaction}. */
  boolean isBulk() {
    return bulkWriter != null
        || adds.size() + deferredAdds.size() / WIDTH + retractions.size() > Transaction.QUAD_LIMIT;
  }

  /** Requires that the changes are not {@link #isBulk}. */
  Transaction createTransaction(long baseSnapshot, @Nullable IdempotencyKey key, String user) {
    return new Transaction(
        key, user, baseSnapshot, listHeapAdds(), toIds(retractions), deferredTerms.buildView());
  }

  /** Moves the remaining changes to the bulk writer, and returns it. */
  BulkWriter finishBulkWriter(TermDictionary dictionary) {
    long[] addedIds =
        Placeholders.resolve(listHeapAdds(), dictionary.internTerms(deferredTerms.buildView()));
    BulkWriter writer = getBulkWriter();
    writer.addQuads(addedIds, addedIds.length / WIDTH);
    writer.retractQuads(toIds(retractions), retractions.size());
    return writer;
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

  private boolean mustSpill(int quadCount, boolean retained) {
    long size = (long) adds.size() + retractions.size() + quadCount;
    if (retained && size > RETAINED_LIMIT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          ("an operation that later operations depend on exceeds the limit of %d changed"
                  + " statements; send it last, or as a separate request")
              .formatted(RETAINED_LIMIT));
    }
    boolean spills = !retained && size > Transaction.QUAD_LIMIT;
    if (!spills && size > reservedCount) {
      memory.reserveBytes((size - reservedCount) * BYTES_PER_CHANGE);
      reservedCount = size;
    }
    return spills;
  }

  private BulkWriter getBulkWriter() {
    if (bulkWriter == null) {
      bulkWriter = bulkWriters.createWriter();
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
