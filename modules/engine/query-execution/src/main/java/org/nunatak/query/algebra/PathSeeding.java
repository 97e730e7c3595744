package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern.Closure;
import org.nunatak.query.table.SlotSet;

/**
 * Lets the search of a path start at the nodes that pass a filter, which an index can find.
 *
 * <pre>
 * Filter(?s :p+ ?o, c(?o))  =>  Filter(Join(Distinct(Filter(?x :p ?o, c), ?o), ?s :p+ ?o), c)
 * </pre>
 */
final class PathSeeding {
  private PathSeeding() {}

  static @Nullable Pattern rewriteJoin(Pattern.Join join, Symbols symbols) {
    List<Pattern> seeds = new ArrayList<>();
    for (Pattern item : join.items()) {
      // With inference, a path of length zero can match a term that is no start node.
      if (item instanceof Closure closure
          && closure.startNodes() instanceof Pattern.Distinct startNodes
          && (!closure.allowsZeroLength() || symbols.getSchema() == null)) {
        for (int slot : SlotSet.of(closure.start(), closure.end()).toArray()) {
          List<Condition> conditions =
              join.conditions().stream().filter(c -> restrictsSlot(c, slot)).toList();
          Pattern nodes = conditions.isEmpty() ? null : matchNodes(closure, startNodes, slot);
          if (nodes != null) {
            seeds.add(
                Patterns.createDistinct(
                    FilterPushdown.filterPattern(nodes, conditions),
                    SlotSet.of(slot, closure.graph())));
          }
        }
      }
    }
    if (seeds.isEmpty()) {
      return null;
    }
    seeds.addAll(join.items());
    return Patterns.createJoin(seeds, join.conditions());
  }

  private static boolean restrictsSlot(Condition condition, int slot) {
    Restriction restriction = condition.restriction();
    return restriction != null && restriction.slot() == slot && restriction.kinds().isEmpty();
  }

  /**
   * Returns a pattern that binds the end {@code slot} to every value that it can have, or null if
   * another step of the path has a constant end.
   */
  private static @Nullable Pattern matchNodes(
      Closure closure, Pattern.Distinct startNodes, int slot) {
    if (!closure.allowsZeroLength()) {
      int edgeSlot = slot == closure.start() ? closure.fromSlot() : closure.toSlot();
      return Patterns.createExtend(closure.edge(), slot, SlotFormulas.createCopy(edgeSlot));
    }
    return startNodes.input() instanceof Pattern.Union union
            && union.branches().stream().allMatch(Pattern.Quad.class::isInstance)
        ? Patterns.createUnion(
            union.branches().stream()
                .<Pattern>map(
                    quad -> Patterns.replaceSlot((Pattern.Quad) quad, closure.start(), slot))
                .toList())
        : null;
  }
}
