package org.nunatak.query.distributed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.storage.key.Key;

/**
 * Measures how many nodes store the subjects of a query's patterns. Row counts do not tell, because
 * kinds of subjects differ widely in their statements per subject.
 */
final class SubjectOwners {
  /** Each variable may take a round trip for its samples. */
  private static final int MAX_VARIABLE_COUNT = 8;

  /** A pattern with a smaller part of a node's statements is assumed to be on one replica group. */
  private static final double MIN_SAMPLED_NODE_SHARE = 0.01;

  private SubjectOwners() {}

  /** Returns for variables the nodes that store the subjects of their smallest pattern. */
  static Map<Integer, Double> countOwnersBySlot(
      PlannedQuery planned, ClusterShape shape, RangeMap rangeMap, ScanSamples samples) {
    if (shape.isFullyReplicated() || shape.isForced()) {
      return Map.of();
    }
    List<Pattern.Quad> quads = new ArrayList<>();
    Patterns.visitQuads(planned.query().pattern(), quads::add);
    double minRowCount = MIN_SAMPLED_NODE_SHARE * shape.statementCount() / shape.nodeCount();
    KeyHolders holders = new KeyHolders(rangeMap, Map.of(), null);
    Map<Integer, Double> ownerCountsBySlot = new HashMap<>();
    findSmallestPatterns(planned, quads)
        .forEach((slot, index) -> {
          if (planned.plan().inputs().getRowCount(index) >= minRowCount
              && ownerCountsBySlot.size() < MAX_VARIABLE_COUNT) {
            List<Long> subjects =
                samples.getValues(
                    planned.bindings().source(),
                    holders,
                    ScanSlicer.getSortedKeys(
                        planned.bindings(), quads.get(index), Pattern.Quad.SUBJECT),
                    Pattern.Quad.SUBJECT);
            ownerCountsBySlot.put(slot, countOwners(rangeMap, subjects));
          }
        });
    return Map.copyOf(ownerCountsBySlot);
  }

  /** Returns indexes of patterns with a constant predicate, by their variable subject. */
  private static Map<Integer, Integer> findSmallestPatterns(
      PlannedQuery planned, List<Pattern.Quad> quads) {
    Map<Integer, Integer> indexesBySlot = new HashMap<>();
    Comparator<Integer> byRowCount = Comparator.comparingLong(planned.plan().inputs()::getRowCount);
    for (int index = 0; index < quads.size(); index++) {
      int[] operands = quads.get(index).operands();
      if (Operands.isVariable(operands[Pattern.Quad.SUBJECT])
          && Operands.isConstant(operands[Pattern.Quad.PREDICATE])) {
        indexesBySlot.merge(
            operands[Pattern.Quad.SUBJECT], index, BinaryOperator.minBy(byRowCount));
      }
    }
    return indexesBySlot;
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
