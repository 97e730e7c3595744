package org.nunatak.expression;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.nunatak.term.TermIds;

/** MIN and MAX, in the order of ORDER BY, and SAMPLE as the least bound value. */
final class ExtremumAccumulator implements Accumulator {
  private static final long FAILED = -1;

  private final QueryTerms terms;
  private final TermOrder order;
  private final int direction;
  private final boolean skipsUnbound;
  private long[] extrema = new long[0];

  ExtremumAccumulator(QueryTerms terms, Aggregate.Kind kind) {
    this.terms = terms;
    this.order = new TermOrder(terms);
    this.direction = kind == Aggregate.Kind.MAX ? 1 : -1;
    this.skipsUnbound = kind == Aggregate.Kind.SAMPLE;
  }

  @Override
  public void add(int[] groups, long[] values, int count) {

    int groupCount = 0;
    for (int index = 0; index < count; index++) {
      groupCount = Math.max(groupCount, groups[index] + 1);
    }
    extrema = LongArrays.grow(extrema, groupCount);
    boolean needsDecoding = false;
    for (int index = 0; index < count; index++) {
      needsDecoding |= isStored(values[index]) || isStored(extrema[groups[index]]);
    }
    updateExtrema(
        groups, values, count, needsDecoding ? rankIds(groups, values, count) : order::compare);
  }

  /** Returns the order of {@code values} and the current extrema of their groups. */
  private LongComparator rankIds(int[] groups, long[] values, int count) {
    long[] ids =
        IntStream.range(0, 2 * count)
            .mapToLong(index -> index < count ? values[index] : extrema[groups[index - count]])
            .filter(id -> id > TermIds.UNBOUND)
            .toArray();
    Long2IntMap ranks =
        new Long2IntOpenHashMap(
            ids, TermOrder.rankTerms(terms, ids, ids.length, TermOrder.Criterion.TERM));
    return (leftId, rightId) -> Integer.compare(ranks.get(leftId), ranks.get(rightId));
  }

  private void updateExtrema(int[] groups, long[] values, int count, LongComparator comparator) {
    for (int index = 0; index < count; index++) {
      long value = values[index];
      if (skipsUnbound && value == TermIds.UNBOUND) {
        continue;
      }
      long extremum = extrema[groups[index]];
      if (value <= TermIds.UNBOUND || extremum == FAILED) {
        extrema[groups[index]] = FAILED;
      } else if (extremum == TermIds.UNBOUND
          || Integer.signum(comparator.compare(value, extremum)) == direction) {
        extrema[groups[index]] = value;
      }
    }
  }

  @Override
  public void merge(Accumulator other, int[] groupMap) {
    long[] otherExtrema = ((ExtremumAccumulator) other).extrema;
    IntArrayList groups = new IntArrayList();
    LongArrayList values = new LongArrayList();
    for (int group = 0; group < otherExtrema.length; group++) {
      if (otherExtrema[group] != TermIds.UNBOUND) {
        groups.add(groupMap[group]);
        values.add(otherExtrema[group]);
      }
    }
    add(groups.elements(), values.elements(), groups.size());
  }

  @Override
  public long[] getResults(int groupCount, boolean needsStoreIds) {
    long[] results = Arrays.copyOf(extrema, groupCount);
    Arrays.setAll(results, group -> Math.max(TermIds.UNBOUND, results[group]));
    return needsStoreIds ? terms.canonicalizeIds(results, groupCount) : results;
  }

  @Override
  public long getSizeInBytes() {
    return (long) Long.BYTES * extrema.length;
  }

  private static boolean isStored(long id) {
    return id > TermIds.UNBOUND && !Value.isSelfContained(id);
  }
}
