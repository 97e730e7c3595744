package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.primitives.Ints;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.nunatak.storage.key.Key;

/** Divides keys among the nodes that hold them. */
final class KeyDivider {
  /** Several distant slices even out the work per key, and let backups divide a late task. */
  static final int SLICES_PER_NODE = 4;

  /**
   * How the holders of the same keys share them.
   *
   * @param samples sorted keys that are evenly spaced by work
   * @param buckets the nodes, each as often as its share requires
   */
  record Sharing(List<Key> samples, int[] buckets) {}

  private KeyDivider() {}

  /**
   * Returns the node of each interval, by its start. The intervals cover all keys exactly once.
   *
   * @param holdersByStart the nodes that hold each interval, from {@link Key#MIN} on
   * @param sharingPolicy is called with each set of holders and those {@code sortedSamples} that it
   *     holds
   */
  static NavigableMap<Key, Integer> divideKeys(
      NavigableMap<Key, BitSet> holdersByStart,
      List<Key> sortedSamples,
      BiFunction<BitSet, List<Key>, Sharing> sharingPolicy) {
    ListMultimap<BitSet, Key> samplesByHolders =
        Multimaps.index(sortedSamples, key -> findValue(holdersByStart, key));
    Map<BitSet, NavigableMap<Key, Integer>> cutsByHolders = new HashMap<>();
    NavigableMap<Key, Integer> nodesByStart = new TreeMap<>();
    holdersByStart.forEach((start, holders) -> {
      NavigableMap<Key, Integer> cuts =
          cutsByHolders.computeIfAbsent(
              holders,
              _ -> cutSamples(sharingPolicy.apply(holders, samplesByHolders.get(holders))));
      appendInterval(nodesByStart, start, findValue(cuts, start));
      cuts.subMap(start, false, findEnd(holdersByStart, start), false)
          .forEach((cut, node) -> appendInterval(nodesByStart, cut, node));
    });
    return nodesByStart;
  }

  /** The nodes take their turns in index order, so that each reads the same keys in every run. */
  private static NavigableMap<Key, Integer> cutSamples(Sharing sharing) {
    Multiset<Integer> bucketsByNode = TreeMultiset.create(Ints.asList(sharing.buckets));
    long totalCount = (long) SLICES_PER_NODE * sharing.buckets.length;
    NavigableMap<Key, Integer> cuts = new TreeMap<>(Map.of(Key.MIN, sharing.buckets[0]));
    for (long count = 0; count < totalCount && !sharing.samples.isEmpty(); ) {
      for (int node : bucketsByNode.elementSet()) {
        cuts.put(
            count == 0
                ? Key.MIN
                : sharing.samples.get((int) (count * sharing.samples.size() / totalCount)),
            node);
        count += bucketsByNode.count(node);
      }
    }
    return cuts;
  }

  /** Extends the last interval if it has the same {@code value}. */
  static <T> void appendInterval(NavigableMap<Key, T> valuesByStart, Key start, T value) {
    if (valuesByStart.isEmpty() || !findValue(valuesByStart, start).equals(value)) {
      valuesByStart.put(start, value);
    }
  }

  private static <T> T findValue(NavigableMap<Key, T> valuesByStart, Key key) {
    return requireNonNull(valuesByStart.floorEntry(key)).getValue();
  }

  static Key findEnd(NavigableMap<Key, ?> valuesByStart, Key start) {
    return Objects.requireNonNullElse(valuesByStart.higherKey(start), Key.MAX);
  }
}
