package org.nunatak.query.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.algebra.Scope;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.Deadline;

/**
 * The patterns of a join that must precede each one with a {@code SERVICE ?endpoint}. An earlier
 * call would get an unbound endpoint, or one that those patterns exclude.
 */
final class EndpointOrder {
  private EndpointOrder() {}

  /**
   * Maps the index of each item or condition with a variable endpoint to the indexes of its
   * predecessors. The indexes of {@code conditions} follow those of {@code items}. There is no
   * cycle, because a predecessor has a lower index or no variable endpoint.
   */
  static Map<Integer, SlotSet> findPredecessors(
      List<Pattern> items, List<Condition> conditions, SlotSet inputSlots, Deadline deadline) {
    List<Pattern> patterns = new ArrayList<>(items);
    conditions.forEach(
        condition -> patterns.add(Patterns.createJoin(List.of(), List.of(condition))));
    List<SlotSet> endpoints = patterns.stream().map(Patterns::findEndpointSlots).toList();
    List<Integer> independentIndexes =
        IntStream.range(0, patterns.size())
            .filter(i -> endpoints.get(i).isEmpty())
            .boxed()
            .toList();
    SlotSet availableSlots =
        independentIndexes.stream()
            .map(i -> patterns.get(i).scope().possible())
            .reduce(inputSlots, SlotSet::union);
    Map<Integer, SlotSet> predecessors = new HashMap<>();
    SlotSet earlierIndexes = SlotSet.EMPTY;
    SlotSet certainSlots = SlotSet.EMPTY;
    for (int index = 0; index < patterns.size(); index++) {
      SlotSet endpointSlots = endpoints.get(index);
      if (!endpointSlots.isEmpty()) {
        deadline.checkActive();
        SlotSet uncertainSlots = endpointSlots.subtract(certainSlots);
        int[] binderIndexes =
            independentIndexes.stream()
                .filter(i -> patterns.get(i).scope().possible().intersects(uncertainSlots))
                .mapToInt(Integer::intValue)
                .toArray();
        predecessors.put(
            index,
            findConnectedPatterns(patterns, earlierIndexes.add(binderIndexes), endpointSlots));
      }
      // A pattern whose endpoint only a later SERVICE binds cannot precede that one.
      if (!lacksEndpoint(patterns, index, endpointSlots.subtract(availableSlots))) {
        earlierIndexes = earlierIndexes.add(index);
        availableSlots = availableSlots.union(patterns.get(index).scope().possible());
        certainSlots = certainSlots.union(patterns.get(index).scope().certain());
      }
    }
    return predecessors;
  }

  /**
   * Returns whether pattern {@code index} only reads one of {@code unavailableSlots}, or may need
   * its value from another of {@code patterns}.
   */
  private static boolean lacksEndpoint(
      List<Pattern> patterns, int index, SlotSet unavailableSlots) {
    Scope scope = patterns.get(index).scope();
    SlotSet uncertainSlots = unavailableSlots.subtract(scope.certain());
    return !uncertainSlots.isEmpty()
        && (uncertainSlots.intersects(scope.unboundEndpoints())
            || IntStream.range(0, patterns.size())
                .anyMatch(i ->
                    i != index
                        && patterns.get(i).scope().getBindableSlots().intersects(uncertainSlots)));
  }

  /** Returns those of {@code indexes} that a chain of shared variables links to {@code slots}. */
  private static SlotSet findConnectedPatterns(
      List<Pattern> patterns, SlotSet indexes, SlotSet slots) {
    SlotSet connectedIndexes = SlotSet.EMPTY;
    SlotSet connectedSlots = slots;
    SlotSet previousSlots;
    do {
      previousSlots = connectedSlots;
      for (int index : indexes.subtract(connectedIndexes).toArray()) {
        SlotSet possibleSlots = patterns.get(index).scope().possible();
        if (possibleSlots.intersects(connectedSlots)) {
          connectedIndexes = connectedIndexes.add(index);
          connectedSlots = connectedSlots.union(possibleSlots);
        }
      }
    } while (!previousSlots.containsAll(connectedSlots));
    return connectedIndexes;
  }
}
