package org.nunatak.expression;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.runtime.memory.SizeLimit;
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

  /** The bytes of the keys that one ranking holds. Longer keys are compared slice by slice. */
  private static final long RANKED_KEY_BYTES = SizeLimit.RANKED_KEYS.getValue();

  private static final int MIN_SLICE_BYTES = 64;

  /** The indexes of IDs whose keys agree in their first {@code keyOffset} bytes. */
  private record Tie(int[] indexes, int keyOffset) {}

  private static final int UNDECIDED = 2;

  private final QueryTerms terms;

  private final Value left = new Value();
  private final Value right = new Value();

  public TermOrder(QueryTerms terms) {
    this.terms = terms;
  }

  /**
   * Passes a key for each ID, with its index, in order. The unsigned byte order of the keys is the
   * order of the terms. A consumer that keeps keys must reserve them.
   */
  public static void visitKeys(
      QueryTerms terms,
      long[] ids,
      int count,
      Criterion criterion,
      ObjIntConsumer<byte[]> consumer) {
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
            for (int index = 0, row = batchStart + partStart;
                index < part.getCount();
                index++, row++) {
              long id = ids[row];
              consumer.accept(
                  id == TermIds.UNBOUND
                      ? SortKeys.UNBOUND_KEY
                      : createKey(
                          criterion,
                          part.isUnbound(index) ? value.setId(id) : value.setTerm(id, part, index)),
                  row);
            }
            value.clear();
          });
    }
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
    int[] distinctRanks =
        rankDistinctIds(terms, values, distinctCount, criterion, RANKED_KEY_BYTES);
    Arrays.setAll(indexes, row -> distinctRanks[indexes[row]]);
    return indexes;
  }

  /** Returns for each ID the number of smaller ones, and holds about {@code keyBytes} of keys. */
  static int[] rankDistinctIds(
      QueryTerms terms, long[] ids, int count, Criterion criterion, long keyBytes) {
    int[] ranks = new int[count];
    Deque<Tie> ties = new ArrayDeque<>(List.of(new Tie(IntStream.range(0, count).toArray(), 0)));
    while (!ties.isEmpty()) {
      Tie tie = ties.pop();
      long[] tiedIds = new long[tie.indexes.length];
      Arrays.setAll(tiedIds, index -> ids[tie.indexes[index]]);
      int sliceLength =
          Math.clamp(keyBytes / Math.max(1, tiedIds.length), MIN_SLICE_BYTES, 1 << 30);
      int sliceEnd = tie.keyOffset + sliceLength;
      try (HeapReservation reservation = new HeapReservation(terms.getDeadline())) {
        byte[][] slices = new byte[tiedIds.length][];
        visitKeys(
            terms,
            tiedIds,
            tiedIds.length,
            criterion,
            (key, index) -> {
              int end = Math.min(key.length, sliceEnd);
              reservation.reserveBytes(end - tie.keyOffset);
              slices[index] =
                  end - tie.keyOffset == key.length
                      ? key
                      : Arrays.copyOfRange(key, tie.keyOffset, end);
            });
        int[] sliceRanks = KeyRanks.rankKeys(slices);
        Map<Integer, IntArrayList> continuedByRank = new HashMap<>();
        for (int index = 0; index < slices.length; index++) {
          ranks[tie.indexes[index]] += sliceRanks[index];
          if (slices[index].length == sliceLength) {
            continuedByRank
                .computeIfAbsent(sliceRanks[index], _ -> new IntArrayList())
                .add(tie.indexes[index]);
          }
        }
        continuedByRank.values().stream()
            .filter(indexes -> indexes.size() > 1)
            .forEach(indexes -> ties.push(new Tie(indexes.toIntArray(), sliceEnd)));
      }
    }
    return ranks;
  }

  /** Returns the sign of the comparison of each of {@code ids} with {@code otherId}. */
  public static int[] compareTerms(
      QueryTerms terms, long[] ids, long otherId, Criterion criterion) {
    int[] orders = new int[ids.length];
    LongArrayList undecidedIds = LongArrayList.of(otherId);
    IntArrayList undecidedIndexes = new IntArrayList();
    for (int index = 0; index < ids.length; index++) {
      orders[index] = compareIds(ids[index], otherId, criterion);
      if (orders[index] == UNDECIDED && (index == 0 || ids[index] != ids[index - 1])) {
        undecidedIds.add(ids[index]);
        undecidedIndexes.add(index);
      }
    }
    if (undecidedIds.size() > 1) {
      try (HeapReservation reservation = new HeapReservation(terms.getDeadline())) {
        byte[][] otherKey = new byte[1][];
        visitKeys(
            terms,
            undecidedIds.elements(),
            undecidedIds.size(),
            criterion,
            (key, index) -> {
              if (index == 0) {
                reservation.reserveBytes(key.length);
                otherKey[0] = key;
              } else {
                orders[undecidedIndexes.getInt(index - 1)] =
                    Integer.signum(Arrays.compareUnsigned(key, otherKey[0]));
              }
            });
      }
    }
    for (int index = 1; index < ids.length; index++) {
      // The rest of a run of equal IDs.
      orders[index] = orders[index] == UNDECIDED ? orders[index - 1] : orders[index];
    }
    return orders;
  }

  /** Compares two terms. IDs that need decoding are much cheaper in {@link #rankTerms}. */
  public int compare(long leftId, long rightId) {
    int order = compareIds(leftId, rightId, Criterion.TERM);
    if (order != UNDECIDED) {
      return order;
    }
    return Value.isSelfContained(leftId) && Value.isSelfContained(rightId)
        ? Arrays.compareUnsigned(
            SortKeys.createUniqueKey(left.setId(leftId)),
            SortKeys.createUniqueKey(right.setId(rightId)))
        : compareTerms(terms, new long[] {leftId}, rightId, Criterion.TERM)[0];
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
}
