package org.nunatak.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

/** The ranges of all keyspaces, which cover every key exactly once. Immutable. */
public final class RangeMap {
  public static final int NO_RANGE = -1;

  private static final IndexOrder[] ORDERS = IndexOrder.values();

  private final List<Range> ranges;
  private final Key[] starts;
  private final long lastEpoch;
  private final Supplier<Range[]> rangesByShard = Suppliers.memoize(this::findShardRanges);
  private final Supplier<List<Range>> groupRanges = Suppliers.memoize(this::findGroupRanges);
  private final int[] firstIndexByKeyspace = new int[Keyspace.values().length + 1];

  /** Indexes {@code ranges}, which are sorted by keyspace and start key. */
  public RangeMap(List<Range> ranges) {
    this.ranges = List.copyOf(ranges);
    lastEpoch = ranges.stream().mapToLong(Range::epoch).max().orElse(0);
    starts = ranges.stream().map(range -> range.span().getStart()).toArray(Key[]::new);
    for (int index = 0; index < starts.length; index++) {
      firstIndexByKeyspace[ranges.get(index).span().keyspace().ordinal() + 1] = index + 1;
    }
  }

  /** Returns the position of the last change, which identifies this map among those of one log. */
  public long getLastEpoch() {
    return lastEpoch;
  }

  public List<Range> getRanges() {
    return ranges;
  }

  public List<Range> getRanges(Keyspace keyspace) {
    return ranges.subList(
        firstIndexByKeyspace[keyspace.ordinal()], firstIndexByKeyspace[keyspace.ordinal() + 1]);
  }

  /** Returns one range for each distinct set of voters. */
  public List<Range> getGroupRanges() {
    return groupRanges.get();
  }

  private List<Range> findGroupRanges() {
    Map<List<Long>, Range> rangesByVoters = new LinkedHashMap<>();
    ranges.forEach(range -> rangesByVoters.putIfAbsent(range.voters(), range));
    return List.copyOf(rangesByVoters.values());
  }

  /** Returns the index in {@link #getRanges()} of the range that holds {@code key}. */
  public int findIndex(Keyspace keyspace, Key key) {
    if (starts.length == 0) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE, "this node is still joining the cluster");
    }
    int index =
        Arrays.binarySearch(
            starts,
            firstIndexByKeyspace[keyspace.ordinal()],
            firstIndexByKeyspace[keyspace.ordinal() + 1],
            key);
    return index >= 0 ? index : -index - 2;
  }

  /**
   * Returns, for each of {@code quads} and then each order, the index of the key's range, or {@link
   * #NO_RANGE} if that order excludes the quad. Also sets those indexes in {@code touchedIndexes}.
   */
  public int[] findQuadIndexes(long[] quads, BitSet touchedIndexes) {
    int quadCount = quads.length / IndexOrder.COLUMN_COUNT;
    int[] indexes = new int[quadCount * ORDERS.length];
    Arrays.fill(indexes, NO_RANGE);
    for (int orderIndex = 0; orderIndex < ORDERS.length; orderIndex++) {
      IndexOrder order = ORDERS[orderIndex];
      int rangeIndex = NO_RANGE;
      for (int quadIndex = 0; quadIndex < quadCount; quadIndex++) {
        int offset = quadIndex * IndexOrder.COLUMN_COUNT;
        if (order.includesGraph(quads[offset + IndexOrder.COLUMN_COUNT - 1])) {
          rangeIndex =
              findIndexWithHint(Keyspace.of(order), order.getKey(quads, offset), rangeIndex);
          indexes[quadIndex * ORDERS.length + orderIndex] = rangeIndex;
          touchedIndexes.set(rangeIndex);
        }
      }
    }
    return indexes;
  }

  /** Tests {@code previousIndex} first, because consecutive quads often have the same range. */
  private int findIndexWithHint(Keyspace keyspace, Key key, int previousIndex) {
    boolean isInPreviousRange =
        previousIndex != NO_RANGE
            && starts[previousIndex].compareTo(key) <= 0
            && (previousIndex + 1 == firstIndexByKeyspace[keyspace.ordinal() + 1]
                || key.compareTo(starts[previousIndex + 1]) < 0);
    return isInPreviousRange ? previousIndex : findIndex(keyspace, key);
  }

  private Range[] findShardRanges() {
    return IntStream.range(0, TermIds.SHARD_COUNT)
        .mapToObj(shard -> findRange(Keyspace.LEXICON, Span.getShardKey(shard)))
        .toArray(Range[]::new);
  }

  /** Returns the lexicon range that holds {@code shard}. */
  public Range getShardRange(int shard) {
    return rangesByShard.get()[shard];
  }

  public Range findRange(Keyspace keyspace, Key key) {
    return ranges.get(findIndex(keyspace, key));
  }

  /** Returns the ranges that overlap {@code span}, in key order. */
  public List<Range> findRanges(Span span) {
    int first = findIndex(span.keyspace(), span.getStart());
    int end = first;
    while (end < ranges.size() && ranges.get(end).span().overlaps(span)) {
      end++;
    }
    return ranges.subList(first, end);
  }

  /** Returns the ranges that hold any of {@code shards}, in key order. */
  public List<Range> findLexiconRanges(IntStream shards) {
    BitSet distinctShards = new BitSet(TermIds.SHARD_COUNT);
    shards.forEach(distinctShards::set);
    List<Range> found = new ArrayList<>();
    for (int shard = distinctShards.nextSetBit(0); shard >= 0; ) {
      found.add(getShardRange(shard));
      shard = distinctShards.nextSetBit(found.getLast().span().getEndShard());
    }
    return found;
  }

  /** Returns the keys that the node stores in any role. */
  public SpanSet getStoredSpans(long nodeId) {
    return SpanSet.of(
        ranges.stream().filter(range -> range.isStoredOn(nodeId)).map(Range::span).toList());
  }

  /** Returns the map in which {@code replacements} displace the ranges that they overlap. */
  public RangeMap replaceRanges(List<Range> replacements) {
    List<Range> result = new ArrayList<>(ranges.size() + replacements.size());
    int keptFrom = 0;
    for (Range replacement :
        replacements.stream()
            .sorted(Comparator.comparing(Range::span, Span.START_ORDER))
            .toList()) {
      Span span = replacement.span();
      int first = findIndex(span.keyspace(), span.getStart());
      result.addAll(ranges.subList(keptFrom, Math.max(keptFrom, first)));
      result.add(replacement);
      keptFrom = first + findRanges(span).size();
    }
    result.addAll(ranges.subList(keptFrom, ranges.size()));
    for (int index = 1; index < result.size(); index++) {
      Span previous = result.get(index - 1).span();
      Span span = result.get(index).span();
      checkArgument(
          previous.keyspace() == span.keyspace()
              ? previous.getEnd().equals(span.getStart())
              : previous.getEnd().equals(Key.MAX) && span.getStart().equals(Key.MIN),
          "range %s does not adjoin range %s",
          previous,
          span);
    }
    return new RangeMap(result);
  }
}
