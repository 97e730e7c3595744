package org.nunatak.expression;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/**
 * The dictionary as one query sees it. A term that the store lacks gets a local ID, which matches
 * no statement. The first answer for a term is kept, so equal terms have equal IDs even if a commit
 * mints the term meanwhile. Thread-safe.
 */
public final class QueryTerms {
  private static final long BATCH_BYTE_LIMIT =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 16, StringFunctions.LENGTH_LIMIT + 1024, 512 << 20);

  /** Computed terms can exceed the heap, so a batch of them is decoded in parts of this size. */
  static final int PART_BYTE_LIMIT = 1 << 20;

  private static final int MIN_SAMPLE_SIZE = 16;

  /** Smaller blocks are not accounted, so that small queries touch no shared counter. */
  private static final int MAX_UNACCOUNTED_BYTES = 2048;

  private final TermDictionary dictionary;
  private final long snapshot;
  private final Deadline deadline;
  private final PortableFilter.@Nullable RemoteTester remoteTester;
  private final LocalTerms table = new LocalTerms(this::allocateBlock);
  private volatile TermMemory memory = TermMemory.Block::allocateOnHeap;
  private final AtomicLong sortedTermLength = new AtomicLong();
  private @Nullable Instant now;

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

  /** Fails if the terms of one batch of rows take too much of the heap. */
  static void checkBatchSize(long byteCount) {
    if (byteCount > BATCH_BYTE_LIMIT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the terms computed for one batch of rows exceed the limit of %d MiB"
              .formatted(BATCH_BYTE_LIMIT >> 20));
    }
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

  /** Returns the canonical ID of each node. */
  public long[] resolveNodes(List<Node> nodes) {
    return resolveTerms(TermBatch.fromNodes(nodes));
  }

  /** Returns the canonical ID of each term: the store's, or a local one. An empty term gives 0. */
  public long[] resolveTerms(TermBatch terms) {
    long[] ids = new long[terms.getCount()];
    int[] firstIndexes = table.addTerms(terms, ids);
    TermBatchBuilder missingTerms = null;
    for (int index = 0; index < ids.length; index++) {
      if (LocalTerms.isUnresolved(ids[index])) {
        if (missingTerms == null) {
          missingTerms = new TermBatchBuilder(ids.length, terms.getStart(ids.length));
        }
        missingTerms.addTerm(terms, index);
      }
    }
    if (missingTerms != null) {
      long[] storeIds = dictionary.findIds(missingTerms.buildView(), snapshot);
      for (int index = 0, missingIndex = 0; index < ids.length; index++) {
        if (LocalTerms.isUnresolved(ids[index])) {
          ids[index] = table.recordId(ids[index], storeIds[missingIndex++]);
        }
      }
    }
    Arrays.setAll(ids, index -> ids[firstIndexes[index]]);
    return ids;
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

  /** Returns the terms of the first {@code count} IDs. ID 0 gives an empty term. */
  public TermBatch getTerms(long[] ids, int count) {
    long[] storeIds = null;
    for (int index = 0; index < count; index++) {
      if (TermIds.isLocal(ids[index])) {
        storeIds = storeIds == null ? Arrays.copyOf(ids, count) : storeIds;
        storeIds[index] = TermIds.UNBOUND;
      }
    }
    return storeIds == null
        ? dictionary.getTerms(ids, count)
        : mergeLocalTerms(ids, dictionary.getTerms(storeIds, count));
  }

  /** Passes the terms of the first {@code count} IDs in parts, each with its start index. */
  void decodeParts(long[] ids, int count, ObjIntConsumer<TermBatch> consumer) {
    for (int start = 0, end = 0; start < count; start = end) {
      for (long byteCount = 0; end < count && byteCount < PART_BYTE_LIMIT; end++) {
        byteCount += getLocalLength(ids[end]);
      }
      long[] partIds = start == 0 ? ids : Arrays.copyOfRange(ids, start, end);
      consumer.accept(getTerms(partIds, end - start), start);
    }
  }

  /** Returns the bytes that this query stores for the first {@code count} IDs, without decoding. */
  public long countLocalBytes(long[] ids, int count) {
    long byteCount = 0;
    for (int index = 0; index < count; index++) {
      byteCount += getLocalLength(ids[index]);
    }
    return byteCount;
  }

  int getLocalLength(long id) {
    return table.getLength(id);
  }

  /** Returns the term of the bound {@code id}. Prefer {@link #getTerms} for several IDs. */
  public Node getNode(long id) {
    return getTerms(new long[] {id}, 1).getNode(0);
  }

  /** Records the mean length of {@code batch}, unless it has too few terms to be a sample. */
  void recordSortedTerms(TermBatch batch) {
    int count = batch.getCount();
    if (count >= MIN_SAMPLE_SIZE) {
      sortedTermLength.accumulateAndGet(batch.getStart(count) / count, Math::max);
    }
  }

  /** Returns the largest mean length that {@link #recordSortedTerms} has recorded, or 0. */
  long getSortedTermLength() {
    return sortedTermLength.get();
  }

  PortableFilter.@Nullable RemoteTester getRemoteTester() {
    return remoteTester;
  }

  /** Returns the value of NOW(), which is the same throughout the query. */
  synchronized Instant getNow() {
    if (now == null) {
      now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    }
    return now;
  }

  private TermBatch mergeLocalTerms(long[] ids, TermBatch storeTerms) {
    int count = storeTerms.getCount();
    long byteCount = storeTerms.getStart(count) + countLocalBytes(ids, count);
    checkBatchSize(byteCount);
    TermBatchBuilder merged = new TermBatchBuilder(count, (int) byteCount + 32 * count);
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
