package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.nunatak.storage.key.Key;

/** Divides keys into partitions, each of which one set of nodes holds. */
final class KeyDivider {
  private final NavigableMap<Key, BitSet> holdersByStart;
  private final ListMultimap<BitSet, Key> samplesByHolders;

  /**
   * Creates a divider.
   *
   * @param holdersByStart the nodes that hold each interval, from {@link Key#MIN} on
   * @param sortedSamples keys that are evenly spaced by work
   */
  KeyDivider(NavigableMap<Key, BitSet> holdersByStart, List<Key> sortedSamples) {
    this.holdersByStart = holdersByStart;
    this.samplesByHolders = Multimaps.index(sortedSamples, key -> findValue(holdersByStart, key));
  }

  /** Returns the part of the work that each set of holders has. It is 0 without a sample. */
  Map<BitSet, Double> computeShares() {
    return Maps.toMap(
        holdersByStart.values(),
        holders ->
            (double) samplesByHolders.get(holders).size() / Math.max(1, samplesByHolders.size()));
  }

  /**
   * Returns the partition of each interval, by its start. The intervals cover all keys exactly
   * once, and those of one set of holders follow the order of its partitions.
   */
  NavigableMap<Key, Integer> divideKeys(Function<BitSet, int[]> partitionsByHolders) {
    Map<BitSet, NavigableMap<Key, Integer>> cutsByHolders =
        Maps.toMap(
            holdersByStart.values(),
            holders ->
                cutSamples(samplesByHolders.get(holders), partitionsByHolders.apply(holders)));
    NavigableMap<Key, Integer> partitionsByStart = new TreeMap<>();
    holdersByStart.forEach((start, holders) -> {
      NavigableMap<Key, Integer> cuts = requireNonNull(cutsByHolders.get(holders));
      appendInterval(partitionsByStart, start, findValue(cuts, start));
      cuts.subMap(start, false, findEnd(holdersByStart, start), false)
          .forEach((cut, partition) -> appendInterval(partitionsByStart, cut, partition));
    });
    return partitionsByStart;
  }

  private static NavigableMap<Key, Integer> cutSamples(List<Key> samples, int[] partitions) {
    NavigableMap<Key, Integer> cuts = new TreeMap<>(Map.of(Key.MIN, partitions[0]));
    for (int index = 1; index < partitions.length && !samples.isEmpty(); index++) {
      cuts.put(samples.get(index * samples.size() / partitions.length), partitions[index]);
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
