package org.nunatak.sparql.update;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.ReadRecorder;
import org.nunatak.query.table.LongMap;
import org.nunatak.query.table.QueryMemory;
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

  private final TermDictionary dictionary;
  private final TermAdmission admission;
  private final BooleanSupplier retainsTerms;
  private final RequestOptions options;
  private final ReadRecorder readRecorder;
  private final Supplier<QueryMemory> tableMemory;
  private final BooleanSupplier mintsTerms;

  /**
   * The interned IDs, without their terms, which can exceed the heap. The key is the hash of the
   * term, or after a collision the next free number. Guarded by this.
   */
  private @Nullable LongMap internedIds;

  /**
   * {@code retainsTerms} tells whether a later operation may look up what is interned now. Unless
   * it or {@code mintsTerms} holds, new terms get local IDs.
   */
  TransactionDictionary(
      TermDictionary dictionary,
      TermAdmission admission,
      BooleanSupplier retainsTerms,
      RequestOptions options,
      ReadRecorder readRecorder,
      Supplier<QueryMemory> tableMemory,
      BooleanSupplier mintsTerms) {
    this.tableMemory = tableMemory;
    this.mintsTerms = mintsTerms;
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
      for (int index = 0; index < ids.length && internedIds != null; index++) {
        if (ids[index] == TermIds.UNBOUND) {
          for (long key = hashTerm(terms, index);
              internedIds.getValue(key) != TermIds.UNBOUND;
              key++) {
            candidateIds.add(internedIds.getValue(key));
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

    readRecorder.recordAbsentTerms(terms, ids);
    return ids;
  }

  @Override
  public long[] internTerms(TermBatch terms) {
    if (!mintsTerms.getAsBoolean() && !retainsTerms.getAsBoolean()) {
      return findIdsOrHashes(terms);
    }
    admission.admitTerms(terms);
    long[] ids = dictionary.internTerms(terms);
    if (retainsTerms.getAsBoolean()) {
      recordIds(terms, ids);
    }
    return ids;
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    return dictionary.getTerms(ids, count, byteLimit);
  }

  /** Mints nothing. The ID of a new term matches no statement, and cannot be decoded. */
  private long[] findIdsOrHashes(TermBatch terms) {
    long[] ids = findIds(terms, options.snapshot().orElseThrow());
    Arrays.setAll(
        ids,
        index ->
            ids[index] != TermIds.UNBOUND
                ? ids[index]
                : TermIds.createId(TermIds.TAG_LOCAL, TermIds.getPayload(hashTerm(terms, index))));
    return ids;
  }

  private synchronized void recordIds(TermBatch terms, long[] ids) {
    if (internedIds == null) {
      internedIds = new LongMap(tableMemory.get());
    }
    for (int index = 0; index < ids.length; index++) {
      if (!TermIds.isInline(ids[index])) {
        long key = hashTerm(terms, index);
        while (internedIds.putIfAbsent(key, ids[index]) != ids[index]) {
          key++;
        }
      }
    }
  }

  private static long hashTerm(TermBatch terms, int index) {
    return TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index));
  }
}
