package org.nunatak.expression;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermPartReader;
import org.nunatak.term.TermSource;

/**
 * The dictionary as one query sees it. A term that the store lacks gets a local ID, which matches
 * no statement. The first answer for a term is kept, so equal terms have equal IDs even if a commit
 * mints the term meanwhile. Thread-safe.
 */
public final class QueryTerms implements TermSource {
  /** The copies of a batch that {@link #resolveTerms} makes at once, on its way to a replica. */
  static final long LOOKUP_COPY_COUNT = 2;

  /** Smaller blocks are not accounted, so that small queries touch no shared counter. */
  private static final int MAX_UNACCOUNTED_BYTES = 2048;

  private static final int MAX_COMPUTED_CONSTANT_BYTES = SizeLimit.COMPUTED_CONSTANTS.getValue();

  private static final int MAX_PREFETCHED_ID_COUNT = 2048;
  private static final int MAX_PREFETCHED_BYTES = 128 << 10;

  private final TermDictionary dictionary;
  private final long snapshot;
  private final Deadline deadline;
  private final PortableFilter.@Nullable RemoteTester remoteTester;
  private final LocalTerms table = new LocalTerms(this::allocateBlock);
  private volatile TermMemory memory = TermMemory.Block::allocateOnHeap;

  private @Nullable Instant now;
  private @Nullable Set<Long> computedConstantIds;
  private long computedConstantBytes;

  public QueryTerms(TermDictionary dictionary, long snapshot, Deadline deadline) {
    this(dictionary, snapshot, deadline, null);
  }

  /** With a {@code remoteTester}, string filters on many terms run where the terms are stored. */
  public QueryTerms(
      TermDictionary dictionary,
      long snapshot,
      Deadline deadline,
      PortableFilter.@Nullable RemoteTester remoteTester) {
    this.remoteTester = remoteTester;
    this.dictionary = dictionary;
    this.snapshot = snapshot;
    this.deadline = deadline;
  }

  /** Returns whether {@code id} is bound and is the only ID of its term in the query. */
  static boolean isCanonical(long id) {
    return id != TermIds.UNBOUND && !TermIds.isComputedNumber(id) && !LocalTerms.isUnresolved(id);
  }

  public Deadline getDeadline() {
    return deadline;
  }

  /** Stores further terms in {@code newMemory}. Their IDs are valid only as long as that is. */
  public void setMemory(TermMemory newMemory) {
    memory = newMemory;
  }

  TermMemory.Block allocateBlock(long byteCount) {
    return byteCount <= MAX_UNACCOUNTED_BYTES
        ? TermMemory.Block.allocateOnHeap(byteCount)
        : memory.allocateBlock(byteCount);
  }

  /**
   * Counts the result of a constant expression toward their limit. The planner computes these
   * before the query has its memory.
   */
  public void countComputedConstant(long id) {
    if (!TermIds.isLocal(id)) {
      return;
    }
    synchronized (this) {
      computedConstantIds = computedConstantIds == null ? new HashSet<>() : computedConstantIds;
      computedConstantBytes += computedConstantIds.add(id) ? table.getLength(id) : 0;
      if (computedConstantBytes > MAX_COMPUTED_CONSTANT_BYTES) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "the constants that the filters compute exceed the limit of %d bytes"
                .formatted(MAX_COMPUTED_CONSTANT_BYTES));
      }
    }
  }

  /** Returns the canonical ID of each node. */
  public long[] resolveNodes(List<Node> nodes) {
    return resolveTerms(TermBatch.fromNodes(nodes));
  }

  /** Returns the canonical ID of each term: the store's, or a local one. An empty term gives 0. */
  public long[] resolveTerms(TermBatch terms) {
    long[] ids = new long[terms.getCount()];
    int[] firstIndexes = table.addTerms(terms, ids);
    TermBatch missingTerms = selectUnresolvedTerms(terms, ids);
    if (missingTerms.getCount() > 0) {
      long[] storeIds = dictionary.findIds(missingTerms, snapshot);
      for (int index = 0, missingIndex = 0; index < ids.length; index++) {
        if (LocalTerms.isUnresolved(ids[index])) {
          ids[index] = table.recordId(ids[index], storeIds[missingIndex++]);
        }
      }
    }
    Arrays.setAll(ids, index -> ids[firstIndexes[index]]);
    return ids;
  }

  /**
   * Sets what {@link #resolveTerms} returns for {@code terms}, from an answer of the store at the
   * snapshot.
   */
  public void recordStoreIds(TermBatch terms, long[] storeIds) {
    long[] ids = registerTerms(terms);
    for (int index = 0; index < ids.length; index++) {
      if (LocalTerms.isUnresolved(ids[index])) {
        var _ = table.recordId(ids[index], storeIds[index]);
      }
    }
  }

  private static TermBatch selectUnresolvedTerms(TermBatch terms, long[] ids) {
    int count = 0;
    for (long id : ids) {
      count += LocalTerms.isUnresolved(id) ? 1 : 0;
    }
    if (count == 0 || count == ids.length) {
      return count == 0 ? TermBatch.EMPTY : terms;
    }
    TermBatchBuilder selected = new TermBatchBuilder(count, terms.getByteCount());
    for (int index = 0; index < ids.length; index++) {
      if (LocalTerms.isUnresolved(ids[index])) {
        selected.addTerm(terms, index);
      }
    }
    return selected.buildView();
  }

  /** Returns the canonical form of the first {@code count} IDs, which may be {@code ids} itself. */
  public long[] canonicalizeIds(long[] ids, int count) {
    long[] otherIds = null;
    for (int index = 0; index < count; index++) {
      if (ids[index] != TermIds.UNBOUND && !isCanonical(ids[index])) {
        otherIds = otherIds == null ? new long[count] : otherIds;
        otherIds[index] = ids[index];
      }
    }
    if (otherIds == null) {
      return ids;
    }
    long[] resolvedIds = new long[count];
    decodeParts(
        otherIds,
        count,
        (part, start) ->
            System.arraycopy(resolveTerms(part), 0, resolvedIds, start, part.getCount()));
    Arrays.setAll(
        resolvedIds,
        index -> resolvedIds[index] != TermIds.UNBOUND ? resolvedIds[index] : ids[index]);
    return resolvedIds;
  }

  /**
   * Returns an ID for each term without asking the store. Such an ID can be decoded, sorted and
   * passed to expressions, but it must not be compared with other IDs.
   */
  public long[] registerTerms(TermBatch terms) {
    long[] ids = new long[terms.getCount()];
    int[] firstIndexes = table.addTerms(terms, ids);
    Arrays.setAll(ids, index -> ids[firstIndexes[index]]);
    return ids;
  }

  /**
   * Returns all terms of the first {@code count} IDs, which are reserved only while they are read.
   * Use it for the constants of the query, and {@link #decodeParts} for rows.
   */
  public TermBatch getTerms(long[] ids, int count) {
    try (HeapReservation reservation = new HeapReservation(deadline)) {
      return new TermPartReader(this, reservation).readPart(ids, 0, count, count);
    }
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    long[] storeIds = null;
    for (int index = 0; index < count; index++) {
      if (TermIds.isLocal(ids[index])) {
        storeIds = storeIds == null ? Arrays.copyOf(ids, count) : storeIds;
        storeIds[index] = TermIds.UNBOUND;
      }
    }
    return storeIds == null
        ? dictionary.getTerms(ids, count, byteLimit)
        : mergeLocalTerms(ids, dictionary.getTerms(storeIds, count, byteLimit), byteLimit);
  }

  /**
   * Passes the terms of the first {@code count} IDs in parts, each with its start index. The
   * consumer may make {@link #LOOKUP_COPY_COUNT} temporary copies of a part.
   */
  void decodeParts(long[] ids, int count, ObjIntConsumer<TermBatch> consumer) {
    try (HeapReservation reservation = new HeapReservation(deadline)) {
      TermPartReader reader = new TermPartReader(this, reservation);
      for (int start = 0; start < count; ) {
        deadline.checkActive();
        TermBatch part = reader.readPart(ids, start, count, 1);
        reservation.reserveBytes(LOOKUP_COPY_COUNT * part.getByteCount());
        consumer.accept(part, start);
        reservation.releaseBytes(LOOKUP_COPY_COUNT * part.getByteCount());
        start += part.getCount();
      }
    }
  }

  /** Reads the remote terms of a few rows into the node's cache, in one round. */
  public void prefetchTerms(long[][] columns, int rowCount) {
    if (remoteTester != null && (long) rowCount * columns.length <= MAX_PREFETCHED_ID_COUNT) {
      long[] ids = new long[rowCount * columns.length];
      Arrays.setAll(ids, cell -> columns[cell / rowCount][cell % rowCount]);
      Arrays.setAll(ids, cell -> TermIds.isMinted(ids[cell]) ? ids[cell] : TermIds.UNBOUND);
      var _ = dictionary.getTerms(ids, ids.length, MAX_PREFETCHED_BYTES);
    }
  }

  /** Returns the term of the bound {@code id}. Prefer {@link #getTerms} for several IDs. */
  public Node getNode(long id) {
    return getTerms(new long[] {id}, 1).getNode(0);
  }

  PortableFilter.@Nullable RemoteTester getRemoteTester() {
    return remoteTester;
  }

  /** Returns the value of NOW(), which is the same throughout the query. */
  public synchronized Instant getNow() {
    if (now == null) {
      now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    }
    return now;
  }

  private TermBatch mergeLocalTerms(long[] ids, TermBatch storeTerms, int byteLimit) {
    int count = 0;
    int byteCount = 0;
    for (; count < storeTerms.getCount(); count++) {
      int length = storeTerms.getLength(count) + table.getLength(ids[count]);
      if (length > byteLimit - byteCount) {
        break;
      }
      byteCount += length;
    }
    TermBatchBuilder merged = new TermBatchBuilder(count, byteCount + 32 * count);
    Text text = new Text();
    Value number = new Value();
    for (int index = 0; index < count; index++) {
      if (TermIds.isComputedNumber(ids[index])) {
        number.setId(ids[index]).addTo(merged);
      } else if (TermIds.isLocal(ids[index])) {
        table.readTerm(ids[index], text);
        merged.addTerm(text.data, 0, text.end);
      } else {
        merged.addTerm(storeTerms, index);
      }
    }
    return merged.buildView();
  }
}
