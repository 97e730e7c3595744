package org.nunatak.sparql.update;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.BooleanSupplier;
import org.nunatak.query.ReadRecorder;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermPartReader;

/**
 * A dictionary that also finds the terms that its own transaction interned, which are newer than
 * the base snapshot. It records the terms that it does not find.
 */
final class TransactionDictionary implements TermDictionary {
  /** An entry of {@link #internedIds} in a table that is being doubled. */
  private static final long BYTES_PER_TERM = 64;

  private final TermDictionary dictionary;
  private final TermAdmission admission;
  private final BooleanSupplier retainsTerms;
  private final RequestOptions options;
  private final ReadRecorder readRecorder;

  /**
   * The interned IDs, without their terms, which can exceed the heap. The key is the hash of the
   * term, or after a collision the next free number. Guarded by this.
   */
  private final Long2LongOpenHashMap internedIds = new Long2LongOpenHashMap(0);

  /** {@code retainsTerms} tells whether a later operation may look up what is interned now. */
  TransactionDictionary(
      TermDictionary dictionary,
      TermAdmission admission,
      BooleanSupplier retainsTerms,
      RequestOptions options,
      ReadRecorder readRecorder) {
    this.readRecorder = readRecorder;
    this.dictionary = dictionary;
    this.admission = admission;
    this.retainsTerms = retainsTerms;
    this.options = options;
  }

  @Override
  public long[] findIds(TermBatch terms, long snapshot) {
    long[] ids = dictionary.findIds(terms, snapshot);
    LongArrayList candidateIds = new LongArrayList(0);
    IntArrayList termIndexes = new IntArrayList(0);
    synchronized (this) {
      for (int index = 0; index < ids.length && !internedIds.isEmpty(); index++) {
        if (ids[index] == TermIds.UNBOUND) {
          for (long key = hashTerm(terms, index); internedIds.containsKey(key); key++) {
            candidateIds.add(internedIds.get(key));
            termIndexes.add(index);
          }
        }
      }
    }
    // Hashes can collide, so each candidate is compared with its stored term.
    try (HeapReservation reservation = new HeapReservation(options.deadline())) {
      TermPartReader reader = new TermPartReader(dictionary, reservation);
      for (int next = 0; next < candidateIds.size(); ) {
        TermBatch part = reader.readPart(candidateIds.elements(), next, candidateIds.size(), 1);
        for (int index = 0; index < part.getCount(); index++, next++) {
          if (part.isEqual(index, terms, termIndexes.getInt(next))) {
            ids[termIndexes.getInt(next)] = candidateIds.getLong(next);
          }
        }
      }
    }

    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND) {
        readRecorder.recordAbsentTerm(terms, index);
      }
    }
    return ids;
  }

  @Override
  public long[] internTerms(TermBatch terms) {
    admission.admitTerms(terms);
    long[] ids = dictionary.internTerms(terms);
    if (retainsTerms.getAsBoolean()) {
      options.deadline().getMemory().reserveBytes(BYTES_PER_TERM * recordIds(terms, ids));
    }
    return ids;
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    return dictionary.getTerms(ids, count, byteLimit);
  }

  /** Returns the number of new entries. */
  private synchronized int recordIds(TermBatch terms, long[] ids) {
    int oldSize = internedIds.size();
    for (int index = 0; index < ids.length; index++) {
      if (!TermIds.isInline(ids[index])) {
        long key = hashTerm(terms, index);
        while (internedIds.getOrDefault(key, ids[index]) != ids[index]) {
          key++;
        }
        internedIds.put(key, ids[index]);
      }
    }
    return internedIds.size() - oldSize;
  }

  private static long hashTerm(TermBatch terms, int index) {
    return TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index));
  }
}
