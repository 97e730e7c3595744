package org.nunatak.expression;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.nunatak.term.InlineDates;
import org.nunatak.term.InlineDecimals;
import org.nunatak.term.InlineDoubles;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** The total order of ORDER BY on IDs. Equal values compare as equal. Not thread-safe. */
public final class TermOrder {
  private static final int DECODE_BATCH_SIZE = 8192;

  private final QueryTerms terms;
  private final Long2ObjectOpenHashMap<byte[]> keysById = new Long2ObjectOpenHashMap<>();
  private final Value left = new Value();
  private final Value right = new Value();

  public TermOrder(QueryTerms terms) {
    this.terms = terms;
  }

  /** Returns a key for each ID; the unsigned byte order of the keys is the order of the terms. */
  public static byte[][] createKeys(QueryTerms terms, long[] ids, int count) {
    byte[][] keys = new byte[count][];
    Value value = new Value();
    for (int start = 0; start < count; start += DECODE_BATCH_SIZE) {
      terms.getDeadline().checkActive();
      long[] storedIds = Arrays.copyOfRange(ids, start, Math.min(count, start + DECODE_BATCH_SIZE));
      Arrays.setAll(storedIds, index -> TermIds.isInline(storedIds[index]) ? 0 : storedIds[index]);
      TermBatch batch = terms.getTerms(storedIds, storedIds.length);
      for (int index = 0; index < storedIds.length; index++) {
        long id = ids[start + index];
        keys[start + index] =
            id == TermIds.UNBOUND
                ? SortKeys.UNBOUND_KEY
                : SortKeys.createKey(
                    batch.isUnbound(index) ? value.setId(id) : value.setTerm(id, batch, index));
      }
    }
    return keys;
  }

  /** Returns a signed number for each ID that has the order of its term among these IDs. */
  public static long[] rankTerms(QueryTerms terms, long[] ids, int count) {
    long[] ranks = new long[count];
    int integerCount = 0;
    while (integerCount < count && InlineIntegers.isInteger(ids[integerCount])) {
      ranks[integerCount] = InlineIntegers.getValue(ids[integerCount]);
      integerCount++;
    }
    if (integerCount == count) {
      return ranks;
    }
    Long2IntOpenHashMap indexesById = new Long2IntOpenHashMap(Math.min(count, 4096));
    indexesById.defaultReturnValue(-1);
    LongArrayList distinctIds = new LongArrayList();
    for (int row = 0; row < count; row++) {
      int index = indexesById.putIfAbsent(ids[row], distinctIds.size());
      ranks[row] = index < 0 ? distinctIds.size() : index;
      if (index < 0) {
        distinctIds.add(ids[row]);
      }
    }
    int[] distinctRanks = rankKeys(createKeys(terms, distinctIds.elements(), distinctIds.size()));
    Arrays.setAll(ranks, row -> distinctRanks[(int) ranks[row]]);
    return ranks;
  }

  /** Decodes the first {@code count} IDs in one batch, for later comparisons. */
  public void prefetch(long[] ids, int count) {
    LongArrayList missingIds = new LongArrayList();
    for (int index = 0; index < count; index++) {
      long id = ids[index];
      if (!TermIds.isInline(id) && !keysById.containsKey(id)) {
        missingIds.add(id);
      }
    }
    byte[][] keys = createKeys(terms, missingIds.elements(), missingIds.size());
    for (int index = 0; index < keys.length; index++) {
      keysById.put(missingIds.getLong(index), keys[index]);
    }
  }

  /** Compares two terms. An ID that was not prefetched is decoded alone. */
  public int compare(long leftId, long rightId) {
    if (leftId == rightId) {
      return 0;
    }
    if (InlineIntegers.isInteger(leftId) && InlineIntegers.isInteger(rightId)) {
      return Long.compare(InlineIntegers.getValue(leftId), InlineIntegers.getValue(rightId));
    }
    int tag = TermIds.getTag(leftId);
    if (tag == TermIds.getTag(rightId)) {
      if (tag == TermIds.TAG_DECIMAL) {
        return Long.compare(
            InlineDecimals.getUnscaledValue(leftId), InlineDecimals.getUnscaledValue(rightId));
      }
      if (tag == TermIds.TAG_DOUBLE || tag == TermIds.TAG_FLOAT) {
        return Double.compare(InlineDoubles.getValue(leftId), InlineDoubles.getValue(rightId));
      }
      if (tag == TermIds.TAG_DATE || tag == TermIds.TAG_DATE_TIME) {
        return Long.compare(
            InlineDates.getEpochMillis(leftId), InlineDates.getEpochMillis(rightId));
      }
    }
    return Arrays.compareUnsigned(getKey(leftId, left), getKey(rightId, right));
  }

  /** Forgets the decoded terms. */
  public void clear() {
    keysById.clear();
  }

  private byte[] getKey(long id, Value register) {
    if (TermIds.isInline(id)) {
      return SortKeys.createKey(register.setId(id));
    }
    byte[] key = keysById.get(id);
    if (key == null) {
      key = createKeys(terms, new long[] {id}, 1)[0];
      keysById.put(id, key);
    }
    return key;
  }

  private static int[] rankKeys(byte[][] keys) {
    int[] order = new int[keys.length];
    Arrays.setAll(order, index -> index);
    IntArrays.unstableSort(order, (a, b) -> Arrays.compareUnsigned(keys[a], keys[b]));
    int[] ranks = new int[keys.length];
    for (int position = 1; position < order.length; position++) {
      boolean tied = Arrays.equals(keys[order[position - 1]], keys[order[position]]);
      ranks[order[position]] = tied ? ranks[order[position - 1]] : position;
    }
    return ranks;
  }
}
