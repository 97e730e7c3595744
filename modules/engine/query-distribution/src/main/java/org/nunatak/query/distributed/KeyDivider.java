package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import java.util.BitSet;
import java.util.Collection;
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

  private static final int BALANCING_ROUND_COUNT = 8;

  /**
   * How the holders of the same keys share them.
   *
   * @param samples sorted keys that are evenly spaced by work
   * @param buckets the nodes, each as often as its share requires
   */
  record Sharing(List<Key> samples, Multiset<Integer> buckets) {
    Sharing(List<Key> samples, int[] buckets) {
      this(samples, HashMultiset.create(Ints.asList(buckets)));
    }

    /** Returns the nodes' shares, which add up to 1. */
    NavigableMap<Integer, Double> computeShares(Map<Integer, Double> factorsByNode) {
      NavigableMap<Integer, Double> shares = new TreeMap<>();
      buckets.forEachEntry(
          (node, count) -> shares.put(node, count * factorsByNode.getOrDefault(node, 1.0)));
      double sum = shares.values().stream().mapToDouble(Double::doubleValue).sum();
      shares.replaceAll((_, share) -> share / sum);
      return shares;
    }
  }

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
    Map<BitSet, Sharing> sharings =
        Maps.toMap(
            holdersByStart.values(),
            holders -> sharingPolicy.apply(holders, samplesByHolders.get(holders)));
    Map<Integer, Double> factorsByNode = balanceNodes(sharings.values());
    Map<BitSet, NavigableMap<Key, Integer>> cutsByHolders =
        Map.copyOf(Maps.transformValues(sharings, sharing -> cutSamples(sharing, factorsByNode)));
    NavigableMap<Key, Integer> nodesByStart = new TreeMap<>();
    holdersByStart.forEach((start, holders) -> {
      NavigableMap<Key, Integer> cuts = requireNonNull(cutsByHolders.get(holders));
      appendInterval(nodesByStart, start, findValue(cuts, start));
      cuts.subMap(start, false, findEnd(holdersByStart, start), false)
          .forEach((cut, node) -> appendInterval(nodesByStart, cut, node));
    });
    return nodesByStart;
  }

  /**
   * Returns factors for the nodes' shares that even out their loads where sets of holders overlap.
   * Within a set that overlaps no other, they are equal.
   */
  private static Map<Integer, Double> balanceNodes(Collection<Sharing> sharings) {
    Map<Integer, Double> factorsByNode = new HashMap<>();
    for (int round = 0; round < BALANCING_ROUND_COUNT; round++) {
      Map<Integer, Double> loadsByNode = new HashMap<>();
      for (Sharing sharing : Iterables.filter(sharings, sampled -> !sampled.samples.isEmpty())) {
        sharing
            .computeShares(factorsByNode)
            .forEach((node, share) ->
                loadsByNode.merge(
                    node,
                    share * sharing.samples.size() / sharing.buckets.count(node),
                    Double::sum));
      }
      loadsByNode.forEach(
          (node, load) -> factorsByNode.put(node, factorsByNode.getOrDefault(node, 1.0) / load));
    }
    return factorsByNode;
  }

  /** The nodes take their turns in index order, so that each reads the same keys in every run. */
  private static NavigableMap<Key, Integer> cutSamples(
      Sharing sharing, Map<Integer, Double> factorsByNode) {
    NavigableMap<Integer, Double> sharesByNode = sharing.computeShares(factorsByNode);
    NavigableMap<Key, Integer> cuts = new TreeMap<>(Map.of(Key.MIN, sharesByNode.firstKey()));
    double position = 0;
    for (int slice = 0; slice < SLICES_PER_NODE; slice++) {
      for (Map.Entry<Integer, Double> share : sharesByNode.entrySet()) {
        int index = (int) Math.round(position);
        if (index < sharing.samples.size()) {
          cuts.put(index == 0 ? Key.MIN : sharing.samples.get(index), share.getKey());
        }
        position += share.getValue() * sharing.samples.size() / SLICES_PER_NODE;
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
