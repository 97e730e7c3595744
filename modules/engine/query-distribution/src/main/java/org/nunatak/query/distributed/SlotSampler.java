package org.nunatak.query.distributed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.stage.SlotStatistics;
import org.nunatak.storage.key.Key;

/**
 * Measures the variables of a query by samples of their patterns. Row counts tell neither how many
 * nodes store a kind of subjects, nor whether a hash of a variable spreads its rows.
 */
final class SlotSampler {
  /** Each variable may take a call to each replica group for its samples. */
  private static final int MAX_VARIABLE_COUNT = 8;

  /** A pattern with a smaller part of a node's statements is assumed to be on one replica group. */
  private static final double MIN_SAMPLED_NODE_SHARE = 0.01;

  /** A value with fewer samples is no more frequent than others. */
  private static final int MIN_FREQUENT_SAMPLE_COUNT = 3;

  /** The most frequent predicate of a graph has about a fifth of its statements. */
  private static final double PREDICATE_VALUE_COUNT = 5;

  private final PlannedQuery planned;
  private final ClusterShape shape;
  private final RangeMap rangeMap;
  private final ScanSamples samples;
  private final List<Pattern.Quad> quads;

  private SlotSampler(
      PlannedQuery planned, ClusterShape shape, RangeMap rangeMap, ScanSamples samples) {
    this.planned = planned;
    this.shape = shape;
    this.rangeMap = rangeMap;
    this.samples = samples;
    quads = planned.query().listQuads();
  }

  static SlotStatistics sampleSlots(
      PlannedQuery planned, ClusterShape shape, RangeMap rangeMap, ScanSamples samples) {
    return shape.isForced()
        ? SlotStatistics.NONE
        : new SlotSampler(planned, shape, rangeMap, samples).sampleSlots();
  }

  private SlotStatistics sampleSlots() {
    Map<Integer, Double> valueCounts =
        new HashMap<>(measureSlots(Pattern.Quad.OBJECT, SlotSampler::countValues));
    quads.stream()
        .map(quad -> quad.operands()[Pattern.Quad.PREDICATE])
        .filter(Operands::isVariable)
        .forEach(slot -> valueCounts.put(slot, PREDICATE_VALUE_COUNT));
    return new SlotStatistics(
        shape.isFullyReplicated()
            ? Map.of()
            : measureSlots(Pattern.Quad.SUBJECT, subjects -> countOwners(rangeMap, subjects)),
        valueCounts);
  }

  /** Measures each variable at {@code position} by its smallest pattern, if that is large. */
  private Map<Integer, Double> measureSlots(int position, ToDoubleFunction<List<Long>> measure) {
    double minRowCount = MIN_SAMPLED_NODE_SHARE * shape.statementCount() / shape.nodeCount();
    KeyHolders holders = new KeyHolders(rangeMap, Map.of(), null);
    return findSmallestPatterns(position).entrySet().stream()
        .filter(pattern -> planned.plan().inputs().getRowCount(pattern.getValue()) >= minRowCount)
        .limit(MAX_VARIABLE_COUNT)
        .gather(
            Gatherers.mapConcurrent(
                MAX_VARIABLE_COUNT,
                pattern -> {
                  ScanKeys keys =
                      ScanSlicer.getSortedKeys(
                          planned.bindings(), quads.get(pattern.getValue()), position);
                  List<Long> values =
                      samples.getValues(planned.bindings().source(), holders, keys, position);
                  return Map.entry(pattern.getKey(), measure.applyAsDouble(values));
                }))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /**
   * Returns indexes of patterns with a constant predicate, by their variable at {@code position}.
   */
  private Map<Integer, Integer> findSmallestPatterns(int position) {
    Map<Integer, Integer> indexesBySlot = new HashMap<>();
    Comparator<Integer> byRowCount = Comparator.comparingLong(planned.plan().inputs()::getRowCount);
    for (int index = 0; index < quads.size(); index++) {
      int[] operands = quads.get(index).operands();
      if (Operands.isVariable(operands[position])
          && Operands.isConstant(operands[Pattern.Quad.PREDICATE])) {
        indexesBySlot.merge(operands[position], index, BinaryOperator.minBy(byRowCount));
      }
    }
    return indexesBySlot;
  }

  private static double countValues(List<Long> values) {
    int maxCount =
        HashMultiset.create(values).entrySet().stream()
            .mapToInt(Multiset.Entry::getCount)
            .max()
            .orElse(0);
    return maxCount < MIN_FREQUENT_SAMPLE_COUNT
        ? Double.POSITIVE_INFINITY
        : (double) values.size() / maxCount;
  }

  /** Returns the number of equally loaded nodes that two subjects would share as often. */
  private static double countOwners(RangeMap rangeMap, List<Long> subjects) {
    Multiset<Long> nodeIds = HashMultiset.create();
    for (long subject : subjects) {
      int index = rangeMap.findIndex(Keyspace.SPO, new Key(subject, 0, 0, 0));
      nodeIds.addAll(rangeMap.getRanges().get(index).voters());
    }
    double squareSum =
        nodeIds.entrySet().stream().mapToDouble(node -> Math.pow(node.getCount(), 2)).sum();
    return Math.pow(nodeIds.size(), 2) / Math.max(1, squareSum);
  }
}
