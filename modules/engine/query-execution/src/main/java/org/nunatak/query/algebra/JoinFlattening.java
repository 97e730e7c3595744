package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern.Extend;
import org.nunatak.query.algebra.Pattern.Join;
import org.nunatak.query.algebra.Pattern.LeftJoin;
import org.nunatak.query.table.SlotSet;

/**
 * Joins two patterns so that as many items as possible are in one join, where the planner is free
 * to order them. OPTIONAL, BIND and FILTER move above the join unless the other side binds a
 * variable that they must not see.
 *
 * <pre>
 * Join(LeftJoin(A, B), C)  =>  LeftJoin(Join(A, C), B)
 * </pre>
 */
final class JoinFlattening {
  private JoinFlattening() {}

  static Pattern joinPatterns(Pattern left, Pattern right) {
    CompilationDeadline.countStep();
    Pattern result = hoistOperator(left, right);
    if (result == null) {
      result = hoistOperator(right, left);
    }
    return result != null ? result : joinItems(left, right);
  }

  /** Returns the join of the items of both patterns, in their order, and moves no operator. */
  static Pattern joinItems(Pattern left, Pattern right) {
    List<Pattern> items = new ArrayList<>();
    for (Pattern side : List.of(left, right)) {
      boolean isPlainJoin = side instanceof Join join && join.conditions().isEmpty();
      items.addAll(isPlainJoin ? ((Join) side).items() : List.of(side));
    }
    // A join does not keep the order of a subquery. A slice without keys protects an inner sort.
    items.replaceAll(item ->
        items.size() > 1
                && item instanceof Pattern.Slice slice
                && !slice.keys().isEmpty()
                && slice.offset() == 0
                && slice.limit() == Long.MAX_VALUE
            ? slice.input()
            : item);
    items.replaceAll(item -> item instanceof Pattern.Closure c ? removeNodeTest(c, items) : item);
    return Patterns.createJoin(
        items.stream()
            .filter(item ->
                !(item instanceof Pattern.GraphName name && readsGraph(items, name.operand())))
            .toList(),
        List.of());
  }

  /** A graph in which a triple pattern matches exists in any case. */
  private static boolean readsGraph(List<Pattern> items, int graph) {
    return items.stream()
        .anyMatch(item ->
            item instanceof Pattern.Quad quad && quad.operands()[Pattern.Quad.GRAPH] == graph);
  }

  /**
   * Returns the OPTIONAL pattern {@code right} without the node tests that {@code left} decides.
   */
  static Pattern removeNodeTests(Pattern right, Pattern left) {
    if (left instanceof LeftJoin join) {
      return removeNodeTests(right, join.left());
    }
    return switch (right) {
      case Pattern.Closure closure ->
          removeNodeTest(closure, left instanceof Join join ? join.items() : List.of(left));
      case Join join when join.items().stream().anyMatch(Pattern.Closure.class::isInstance) ->
          Patterns.createJoin(
              join.items().stream().map(item -> removeNodeTests(item, left)).toList(),
              join.conditions());
      default -> right;
    };
  }

  /** An end that a triple pattern of the same join matches is a node of the graph in any case. */
  private static Pattern removeNodeTest(Pattern.Closure closure, List<Pattern> items) {
    SlotSet ends = SlotSet.of(closure.start(), closure.end());
    for (Pattern item : items) {
      Pattern triple = item instanceof Pattern.Distinct distinct ? distinct.entailedQuad() : item;
      if (closure.nodeTest() != null
          && triple instanceof Pattern.Quad(int[] operands, _, _)
          && operands[Pattern.Quad.GRAPH] == closure.graph()
          && (ends.contains(operands[Pattern.Quad.SUBJECT])
              || ends.contains(operands[Pattern.Quad.OBJECT]))) {
        return new Pattern.Closure(
            closure.start(),
            closure.end(),
            closure.graph(),
            closure.edge(),
            closure.fromSlot(),
            closure.toSlot(),
            closure.allowsZeroLength(),
            closure.allowsRepetition(),
            closure.startNodes(),
            null,
            closure.firstEdge(),
            Scope.ofLeaf(closure.scope().certain(), closure.scope().possible()));
      }
    }
    return closure;
  }

  /** Returns the join with the root of {@code pattern} on top, or null if that would differ. */
  private static @Nullable Pattern hoistOperator(Pattern pattern, Pattern other) {
    SlotSet otherSlots = other.scope().possible();
    if (pattern.scope().hidden().intersects(otherSlots)) {
      return null;
    }
    return switch (pattern) {
      case Join join when !join.conditions().isEmpty() && isDeterministic(join.conditions()) ->
          FilterPushdown.filterPattern(
              joinPatterns(Patterns.createJoin(join.items(), List.of()), other), join.conditions());
      case LeftJoin join when isDeterministic(join.conditions()) ->
          Patterns.createLeftJoin(
              joinPatterns(join.left(), other), join.right(), join.conditions());
      case Extend extend
          when !otherSlots.contains(extend.slot()) && extend.formula().isDeterministic() ->
          Patterns.createExtend(
              joinPatterns(extend.input(), other), extend.slot(), extend.formula());
      default -> null;
    };
  }

  private static boolean isDeterministic(List<Condition> conditions) {
    return conditions.stream().allMatch(Condition::isDeterministic);
  }
}
