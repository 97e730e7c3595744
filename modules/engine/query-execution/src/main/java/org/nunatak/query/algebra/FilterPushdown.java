package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern.Extend;
import org.nunatak.query.algebra.Pattern.Join;
import org.nunatak.query.algebra.Pattern.LeftJoin;
import org.nunatak.query.algebra.Pattern.Quad;
import org.nunatak.query.algebra.Pattern.Union;
import org.nunatak.query.table.SlotSet;

/**
 * Moves each condition to the deepest pattern at which its variables have their final values, and
 * gives its restriction to the triple patterns there.
 *
 * <pre>
 * Filter(LeftJoin(A, B), c)  =>  LeftJoin(Filter(A, c), B)
 * </pre>
 */
final class FilterPushdown {
  private FilterPushdown() {}

  static Pattern filterPattern(Pattern pattern, List<Condition> conditions) {
    Pattern result = pattern;
    // An equality join takes the conditions on its sides with it, so those come first.
    for (Condition condition :
        conditions.stream().sorted(Comparator.comparing(c -> findJoin(c) != null)).toList()) {
      result = pushCondition(result, condition);
    }
    return result;
  }

  /** Creates an OPTIONAL, and moves the conditions that read only its right side into that. */
  static Pattern createLeftJoin(Pattern left, Pattern right, List<Condition> conditions) {
    Pattern filteredRight = right;
    List<Condition> remaining = new ArrayList<>();
    for (Condition condition : conditions) {
      if (condition.isDeterministic()
          && right.scope().certain().containsAll(condition.getSlots())) {
        filteredRight = pushCondition(filteredRight, condition);
      } else {
        remaining.add(condition);
      }
    }
    for (Condition condition : remaining) {
      EqualityJoin join = findJoin(condition);
      Pattern connected =
          join == null || join.comparesVariables()
              ? null
              : join.connectOptional(left, filteredRight, remaining);
      if (connected != null) {
        return connected;
      }
    }
    return Patterns.createLeftJoin(left, filteredRight, remaining);
  }

  private static @Nullable EqualityJoin findJoin(Condition condition) {
    return condition instanceof Condition.Computed computed ? computed.join() : null;
  }

  private static Pattern pushCondition(Pattern pattern, Condition condition) {
    CompilationDeadline.countStep();
    SlotSet slots = condition.getSlots();
    return switch (pattern) {
      case Pattern _ when !condition.isDeterministic() ->
          Patterns.createJoin(List.of(pattern), List.of(condition));
      case LeftJoin join when isFinal(slots, join.left(), join.right().scope().possible()) ->
          Patterns.createLeftJoin(
              pushCondition(join.left(), condition), join.right(), join.conditions());
      case Extend extend when !slots.contains(extend.slot()) ->
          Patterns.createExtend(
              pushCondition(extend.input(), condition), extend.slot(), extend.formula());
      case Union union when !hasTests(condition) ->
          Patterns.createUnion(
              union.branches().stream().map(branch -> pushCondition(branch, condition)).toList());
      case Pattern.Group group when readsOnlyKeys(condition, group) ->
          Patterns.createGroup(
              pushCondition(group.input(), condition), group.keySlots(), group.calls());
      case Pattern.Distinct distinct when readsOnlyKeys(condition, distinct) ->
          Patterns.createDistinct(
              pushCondition(distinct.input(), condition),
              SlotSet.of(distinct.slots()),
              distinct.entailedQuad());
      case Join join -> addCondition(join.items(), join.conditions(), condition);
      default -> applyRules(pattern, condition);
    };
  }

  private static Pattern applyRules(Pattern pattern, Condition condition) {
    if (condition instanceof Condition.Computed computed) {
      for (FilterRule rule : FilterRule.RULES) {
        Pattern rewritten = rule.rewriteFilter(pattern, computed);
        if (rewritten != null) {
          return rewritten;
        }
      }
    }
    return addCondition(List.of(pattern), List.of(), condition);
  }

  private static Pattern addCondition(
      List<Pattern> items, List<Condition> conditions, Condition condition) {
    if (condition instanceof Condition.Computed(_, Restriction restriction, _, _, _)
        && restriction != null
        && restriction.kinds().isEmpty()) {
      List<Condition> allConditions = new ArrayList<>(conditions);
      allConditions.add(condition);
      List<Pattern> expandedItems = PredicateExpansion.expandItems(items, allConditions);
      if (expandedItems != null) {
        return filterPattern(
            pushCondition(Patterns.createJoin(expandedItems, List.of()), condition), conditions);
      }
    }
    List<Pattern> newItems = new ArrayList<>(items);
    int[] binders =
        IntStream.range(0, items.size())
            .filter(i -> items.get(i).scope().possible().intersects(condition.getSlots()))
            .toArray();
    if (items.size() > 1
        && binders.length == 1
        && (isComposite(items.get(binders[0]))
            || readsOnlyKeys(condition, items.get(binders[0])))) {
      newItems.set(binders[0], pushCondition(items.get(binders[0]), condition));
      return Patterns.createJoin(newItems, conditions);
    }
    if (condition instanceof Condition.Computed(_, Restriction restriction, _, _, _)
        && restriction != null) {
      newItems.replaceAll(
          item -> item instanceof Quad quad ? restrictQuad(quad, restriction) : item);
    }
    List<Condition> newConditions = new ArrayList<>(conditions);
    newConditions.add(condition);
    EqualityJoin join = findJoin(condition);
    Pattern connected =
        join == null || join.comparesVariables()
            ? null
            : join.connectItems(newItems, newConditions);
    return connected != null ? connected : Patterns.createJoin(newItems, newConditions);
  }

  private static Quad restrictQuad(Quad quad, Restriction restriction) {
    boolean limitsScan =
        restriction.kinds().isEmpty()
            ? !restriction.alternatives().isEmpty()
                || quad.operands()[Quad.OBJECT] == restriction.slot()
                || Arrays.stream(quad.operands(), 0, Quad.GRAPH).allMatch(Operands::isVariable)
            : KindTests.limitsScan(quad, restriction.slot());
    if (!quad.scope().certain().contains(restriction.slot())
        || !limitsScan
        || quad.restrictions().contains(restriction)) {
      return quad;
    }
    List<Restriction> restrictions = new ArrayList<>(quad.restrictions());
    restrictions.add(restriction);
    restrictions.sort(Comparator.comparingInt(element -> rankRestriction(quad, element)));
    return new Quad(quad.operands(), List.copyOf(restrictions), quad.scope());
  }

  /** The first restriction chooses the index, so a lower rank is for a more selective kind. */
  private static int rankRestriction(Quad quad, Restriction restriction) {
    if (!restriction.kinds().isEmpty()) {
      return 3;
    }
    if (restriction.slot() == quad.operands()[Quad.SUBJECT]) {
      return restriction.alternatives().isEmpty() ? 2 : 0;
    }
    return restriction.alternatives().isEmpty()
            && restriction.slot() != quad.operands()[Quad.OBJECT]
        ? 2
        : 1;
  }

  /** Returns whether a join of {@code input} with bindings of {@code otherSlots} keeps slots. */
  private static boolean isFinal(SlotSet slots, Pattern input, SlotSet otherSlots) {
    return input.scope().certain().containsAll(slots.intersect(otherSlots));
  }

  /** Returns whether {@code condition} keeps or drops whole groups of a grouping or a DISTINCT. */
  private static boolean readsOnlyKeys(Condition condition, Pattern pattern) {
    SlotSet keys =
        switch (pattern) {
          case Pattern.Group group -> SlotSet.of(group.keySlots());
          case Pattern.Distinct distinct -> SlotSet.of(distinct.slots());
          default -> SlotSet.EMPTY;
        };
    return !keys.isEmpty() && keys.containsAll(condition.getSlots());
  }

  private static boolean isComposite(Pattern pattern) {
    return pattern instanceof Union
        || pattern instanceof LeftJoin
        || pattern instanceof Extend
        || pattern instanceof Join;
  }

  /** A pattern test is not copied into branches, where each copy would build its own hash table. */
  private static boolean hasTests(Condition condition) {
    return !(condition instanceof Condition.Computed computed)
        || !computed.formula().tests().isEmpty();
  }
}
