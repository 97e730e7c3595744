package org.nunatak.query.distributed;

import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

/**
 * Tells which participants of an attempt can read which keys without a call.
 *
 * @param indexesByNodeId the index of each participant
 * @param completeHolders the nodes that have all statements, if stages use only those
 */
record KeyHolders(
    RangeMap rangeMap, Map<Long, Integer> indexesByNodeId, @Nullable BitSet completeHolders) {

  /**
   * Returns the holders of each interval of {@code span} by its start, from {@link Key#MIN} on. The
   * coordinator stands in where no replica takes part.
   *
   * @param startConverter maps the start of each range to that of its interval, preserving order
   */
  NavigableMap<Key, BitSet> listHolders(Span span, Function<Span, Key> startConverter) {
    NavigableMap<Key, BitSet> holdersByStart = new TreeMap<>();
    if (completeHolders != null) {
      holdersByStart.put(Key.MIN, completeHolders);
      return holdersByStart;
    }
    for (Range range : rangeMap.findRanges(span)) {
      BitSet holders = new BitSet();
      range.getFilledReplicas().stream()
          .flatMap(nodeId -> Stream.ofNullable(indexesByNodeId.get(nodeId)))
          .forEach(holders::set);
      if (holders.isEmpty()) {
        holders.set(0);
      }
      KeyDivider.appendInterval(
          holdersByStart,
          holdersByStart.isEmpty() ? Key.MIN : startConverter.apply(range.span()),
          holders);
    }
    return holdersByStart;
  }
}
