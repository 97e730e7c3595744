package org.nunatak.sparql.update;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/** Also finds the terms that a chain has interned, which may be newer than its snapshot. */
record ChainDictionary(TermDictionary dictionary, InternedTerms internedTerms)
    implements TermDictionary {
  /** A chain whose interned terms exceed this takes no further update. */
  private static final int TERM_BYTE_LIMIT = 256 << 10;

  private static final int BYTES_PER_TERM = 128;

  /** Shared by the updates of one chain. */
  record InternedTerms(Map<ByteBuffer, Long> idsByTerm, AtomicLong byteCount) {
    InternedTerms() {
      this(new ConcurrentHashMap<>(), new AtomicLong());
    }
  }

  /** Returns whether successors would find {@code terms}, and all that are interned so far. */
  boolean canRetainTerms(TermBatch terms) {
    return internedTerms.byteCount().get() + countBytes(terms) <= TERM_BYTE_LIMIT;
  }

  @Override
  public long[] findIds(TermBatch terms, long snapshot) {
    long[] ids = dictionary.findIds(terms, snapshot);
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND) {
        ids[index] =
            internedTerms
                .idsByTerm()
                .getOrDefault(ByteBuffer.wrap(terms.copyTerm(index)), TermIds.UNBOUND);
      }
    }
    return ids;
  }

  @Override
  public long[] internTerms(TermBatch terms) {
    long[] ids = dictionary.internTerms(terms);
    if (internedTerms.byteCount().addAndGet(countBytes(terms)) <= TERM_BYTE_LIMIT) {
      for (int index = 0; index < ids.length; index++) {
        internedTerms.idsByTerm().put(ByteBuffer.wrap(terms.copyTerm(index)), ids[index]);
      }
    }
    return ids;
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    return dictionary.getTerms(ids, count, byteLimit);
  }

  private static long countBytes(TermBatch terms) {
    return terms.getByteCount() + (long) BYTES_PER_TERM * terms.getCount();
  }
}
