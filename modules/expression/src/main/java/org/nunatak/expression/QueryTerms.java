package org.nunatak.expression;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineLiterals;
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
  private final TermDictionary dictionary;
  private final long snapshot;
  private final Deadline deadline;
  private final PortableFilter.@Nullable RemoteTester remoteTester;
  private final LocalTermTable table = new LocalTermTable();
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
    return TermIds.isLocal(id) ? (TermIds.getLocalIndex(id) & 1) == 0 : id != TermIds.UNBOUND;
  }

  public Deadline getDeadline() {
    return deadline;
  }

  /** Returns the heap size of the terms that the query has named or computed. */
  public synchronized long getSizeInBytes() {
    return table.getSizeInBytes();
  }

  /** Returns the canonical ID of each node. */
  public long[] resolveNodes(List<Node> nodes) {
    return resolveTerms(TermBatch.fromNodes(nodes));
  }

  /** Returns the canonical ID of each term: the store's, or a local one. An empty term gives 0. */
  public long[] resolveTerms(TermBatch terms) {
    long[] ids = registerTerms(terms);
    TermBatchBuilder missingTerms = null;
    for (int index = 0; index < ids.length; index++) {
      if (isUnresolved(ids[index])) {
        if (missingTerms == null) {
          missingTerms = new TermBatchBuilder(ids.length, terms.getStart(ids.length));
        }
        missingTerms.addTerm(terms, index);
      }
    }
    if (missingTerms != null) {
      recordIds(ids, dictionary.findIds(missingTerms.buildView(), snapshot));
    }
    return ids;
  }

  /**
   * Returns an ID for each term without asking the store. Such an ID can be decoded, sorted and
   * passed to expressions, but it must not be compared with other IDs.
   */
  public synchronized long[] registerTerms(TermBatch terms) {
    long[] ids = new long[terms.getCount()];
    for (int index = 0; index < ids.length; index++) {
      if (terms.isUnbound(index)) {
        continue;
      }
      long id = InlineLiterals.encode(terms.data(), terms.getStart(index), terms.getEnd(index));
      if (id == TermIds.UNBOUND) {
        int entry = table.addTerm(terms, index);
        id = table.getId(entry);
        if (id == TermIds.UNBOUND) {
          id = TermIds.createLocalId(table.getKind(entry), 2L * entry + 1);
        }
      }
      ids[index] = id;
    }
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

  /** Returns the term of the bound {@code id}. Prefer {@link #getTerms} for several IDs. */
  public Node getNode(long id) {
    return getTerms(new long[] {id}, 1).getNode(0);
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

  private static boolean isUnresolved(long id) {
    return id != TermIds.UNBOUND && !isCanonical(id);
  }

  private static int getEntry(long localId) {
    return (int) (TermIds.getLocalIndex(localId) >> 1);
  }

  private synchronized void recordIds(long[] ids, long[] foundIds) {
    int foundIndex = 0;
    for (int index = 0; index < ids.length; index++) {
      if (isUnresolved(ids[index])) {
        int entry = getEntry(ids[index]);
        long foundId = foundIds[foundIndex++];
        if (table.getId(entry) == TermIds.UNBOUND) {
          table.setId(
              entry,
              foundId != TermIds.UNBOUND
                  ? foundId
                  : TermIds.createLocalId(table.getKind(entry), 2L * entry));
        }
        ids[index] = table.getId(entry);
      }
    }
  }

  private synchronized TermBatch mergeLocalTerms(long[] ids, TermBatch storeTerms) {
    int count = storeTerms.getCount();
    TermBatchBuilder merged = new TermBatchBuilder(count, storeTerms.getStart(count) + 32 * count);
    for (int index = 0; index < count; index++) {
      if (TermIds.isLocal(ids[index])) {
        table.copyTerm(getEntry(ids[index]), merged);
      } else {
        merged.addTerm(storeTerms, index);
      }
    }
    return merged.buildView();
  }
}
