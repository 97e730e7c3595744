package org.nunatak.expression;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.nunatak.term.InlineDates;
import org.nunatak.term.InlineDecimals;
import org.nunatak.term.InlineDoubles;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermIds;

/**
 * The total order of ORDER BY on IDs. An instance compares by {@link Criterion#TERM}. Not
 * thread-safe.
 */
public final class TermOrder {
  /** What two IDs must have in common to compare as equal. */
  public enum Criterion {
    /** Equal values, such as 1 and 1.0, tie. */
    VALUE,
    /** Equal values are ordered by lexical form and then by datatype. */
    TERM
  }

  private static final int DECODE_BATCH_SIZE = 8192;
  private static final int UNDECIDED = 2;

  private final QueryTerms terms;
  private final Long2ObjectOpenHashMap<byte[]> keysById = new Long2ObjectOpenHashMap<>();
  private final Value left = new Value();
  private final Value right = new Value();

  public TermOrder(QueryTerms terms) {
    this.terms = terms;
  }

  /** Returns a key for each ID; the unsigned byte order of the keys is the order of the terms. */
  public static byte[][] createKeys(QueryTerms terms, long[] ids, int count, Criterion criterion) {
    byte[][] keys = new byte[count][];
    Value value = new Value();
    for (int start = 0; start < count; start += DECODE_BATCH_SIZE) {
      terms.getDeadline().checkActive();
      long[] storedIds = Arrays.copyOfRange(ids, start, Math.min(count, start + DECODE_BATCH_SIZE));
      Arrays.setAll(
          storedIds, index -> Value.isSelfContained(storedIds[index]) ? 0 : storedIds[index]);
      int batchStart = start;
      terms.decodeParts(
          storedIds,
          storedIds.length,
          (part, partStart) -> {
            terms.recordSortedTerms(part);
            for (int index = 0, row = batchStart + partStart;
                index < part.getCount();
                index++, row++) {
              long id = ids[row];
              keys[row] =
                  id == TermIds.UNBOUND
                      ? SortKeys.UNBOUND_KEY
                      : createKey(
                          criterion,
                          part.isUnbound(index) ? value.setId(id) : value.setTerm(id, part, index));
            }
          });
    }
    return keys;
  }

  /** Returns a number for each ID that has the order of its term among these IDs. */
  public static int[] rankTerms(QueryTerms terms, long[] ids, int count, Criterion criterion) {
    long[] values = new long[count];
    if (criterion == Criterion.VALUE && findOrderedValues(ids, values)) {
      return rankValues(values);
    }
    int[] indexes = new int[count];
    Long2IntOpenHashMap indexesById = new Long2IntOpenHashMap(count);
    indexesById.defaultReturnValue(-1);
    int distinctCount = 0;
    for (int row = 0; row < count; row++) {
      int index = indexesById.putIfAbsent(ids[row], distinctCount);
      indexes[row] = index < 0 ? distinctCount : index;
      if (index < 0) {
        values[distinctCount++] = ids[row];
      }
    }
    try (var _ = SortKeyPermit.acquirePermit(terms, values, distinctCount)) {
      int[] distinctRanks = KeyRanks.rankKeys(createKeys(terms, values, distinctCount, criterion));
      Arrays.setAll(indexes, row -> distinctRanks[indexes[row]]);
    }
    return indexes;
  }

  /** Returns the sign of the comparison of each of {@code ids} with {@code otherId}. */
  public static int[] compareTerms(
      QueryTerms terms, long[] ids, long otherId, Criterion criterion) {
    int[] orders = new int[ids.length];
    LongArrayList undecidedIds = LongArrayList.of(otherId);
    for (int index = 0; index < ids.length; index++) {
      orders[index] = compareIds(ids[index], otherId, criterion);
      if (orders[index] == UNDECIDED) {
        undecidedIds.add(ids[index]);
      }
    }
    if (undecidedIds.size() > 1) {
      try (var _ =
          SortKeyPermit.acquirePermit(terms, undecidedIds.elements(), undecidedIds.size())) {
        byte[][] keys = createKeys(terms, undecidedIds.elements(), undecidedIds.size(), criterion);
        for (int index = 0, key = 1; index < ids.length; index++) {
          if (orders[index] == UNDECIDED) {
            orders[index] = Integer.signum(Arrays.compareUnsigned(keys[key++], keys[0]));
          }
        }
      }
    }
    return orders;
  }

  /** Decodes the first {@code count} IDs in one batch, for later comparisons. */
  public void prefetch(long[] ids, int count) {
    LongArrayList missingIds = new LongArrayList();
    for (int index = 0; index < count; index++) {
      long id = ids[index];
      if (!Value.isSelfContained(id) && !keysById.containsKey(id)) {
        missingIds.add(id);
      }
    }
    byte[][] keys = createKeys(terms, missingIds.elements(), missingIds.size(), Criterion.TERM);
    for (int index = 0; index < keys.length; index++) {
      keysById.put(missingIds.getLong(index), keys[index]);
    }
  }

  /** Compares two terms. An ID that was not prefetched is decoded alone. */
  public int compare(long leftId, long rightId) {
    int order = compareIds(leftId, rightId, Criterion.TERM);
    return order != UNDECIDED
        ? order
        : Arrays.compareUnsigned(getKey(leftId, left), getKey(rightId, right));
  }

  private static byte[] createKey(Criterion criterion, Value value) {
    return criterion == Criterion.VALUE
        ? SortKeys.createKey(value)
        : SortKeys.createUniqueKey(value);
  }

  private static int compareIds(long leftId, long rightId, Criterion criterion) {
    int order = compareIds(leftId, rightId);
    return order == 0 && leftId != rightId && criterion == Criterion.TERM ? UNDECIDED : order;
  }

  /** Returns the sign of a comparison of values, or 2 if the IDs alone do not decide it. */
  public static int compareIds(long leftId, long rightId) {
    if (leftId == rightId) {
      return 0;
    }
    int tag = TermIds.getTag(leftId);
    if (tag == TermIds.getTag(rightId) && hasOrderedValues(tag)) {
      return Long.compare(getOrderedValue(leftId), getOrderedValue(rightId));
    }
    int order = ComputedNumbers.compareEstimates(leftId, rightId);
    return order != 0 ? order : UNDECIDED;
  }

  /** Returns whether the IDs have one tag with ordered values, and if so stores those. */
  private static boolean findOrderedValues(long[] ids, long[] values) {
    for (int index = 0; index < values.length; index++) {
      int tag = TermIds.getTag(ids[index]);
      if (tag != TermIds.getTag(ids[0]) || !hasOrderedValues(tag)) {
        return false;
      }
      values[index] = getOrderedValue(ids[index]);
    }
    return true;
  }

  private static boolean hasOrderedValues(int tag) {
    return tag >= TermIds.TAG_DATE && tag <= TermIds.TAG_FLOAT;
  }

  /** Returns a number that has the order of an inline literal among those with its tag. */
  private static long getOrderedValue(long id) {
    return switch (TermIds.getTag(id)) {
      case TermIds.TAG_DATE, TermIds.TAG_DATE_TIME -> InlineDates.getEpochMillis(id);
      case TermIds.TAG_DECIMAL -> InlineDecimals.getUnscaledValue(id);
      case TermIds.TAG_DOUBLE, TermIds.TAG_FLOAT ->
          SortKeys.getOrderedBits(InlineDoubles.getValue(id)) ^ Long.MIN_VALUE;
      default -> InlineIntegers.getValue(id);
    };
  }

  /** A binary search ends at the same element for equal values. */
  private static int[] rankValues(long[] values) {
    long[] sortedValues = values.clone();
    Arrays.sort(sortedValues);
    int[] ranks = new int[values.length];
    Arrays.setAll(ranks, index -> Arrays.binarySearch(sortedValues, values[index]));
    return ranks;
  }

  /** Forgets the decoded terms. */
  public void clear() {
    keysById.clear();
  }

  private byte[] getKey(long id, Value register) {
    if (Value.isSelfContained(id)) {
      return SortKeys.createUniqueKey(register.setId(id));
    }
    byte[] key = keysById.get(id);
    if (key == null) {
      key = createKeys(terms, new long[] {id}, 1, Criterion.TERM)[0];
      keysById.put(id, key);
    }
    return key;
  }
}
