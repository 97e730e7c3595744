package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.SlotSet;

/**
 * Turns an equality of expressions on unconnected patterns, which would filter a cross product,
 * into a join on a key that equal values share. The filter stays, since different values can share
 * a key.
 *
 * <pre>
 * Filter(Join(A, B), f(a) = g(b))  =>
 *     Filter(Join(Extend(A, k, key(f(a))), Extend(B, k, key(g(b)))), f(a) = g(b))
 * </pre>
 *
 * @param slot receives the key
 * @param hasKey tests that {@code slot} is bound
 * @param comparesVariables whether both sides are variables, which the planner may join otherwise
 */
public record EqualityJoin(
    int slot, Formula firstKey, Formula secondKey, Condition hasKey, boolean comparesVariables) {
  /** Returns the filtered join of {@code items} with its two sides connected, or null. */
  public @Nullable Pattern connectItems(List<Pattern> items, List<Condition> conditions) {
    List<Pattern> otherItems = new ArrayList<>(items);
    List<Condition> otherConditions = new ArrayList<>(conditions);
    Pattern first = extractSide(firstKey, otherItems, otherConditions);
    Pattern second = extractSide(secondKey, otherItems, otherConditions);
    if (first == null || second == null) {
      return null;
    }
    otherItems.addAll(List.of(addKey(first, firstKey), addKey(second, secondKey)));
    return Patterns.createJoin(otherItems, otherConditions);
  }

  /**
   * Returns {@code join} with one side connected to the other, which reads only the {@code
   * outerSlots} of the rows that are passed in, or null.
   */
  public @Nullable Pattern connectOuterRows(Pattern.Join join, SlotSet outerSlots) {
    boolean isFirstOuter = outerSlots.containsAll(firstKey.slots());
    Formula outerKey = isFirstOuter ? firstKey : secondKey;
    Formula innerKey = isFirstOuter ? secondKey : firstKey;
    List<Pattern> items = new ArrayList<>(join.items());
    List<Condition> conditions = new ArrayList<>(join.conditions());
    Pattern inner = extractSide(innerKey, items, conditions);
    if (inner == null || !outerSlots.containsAll(outerKey.slots())) {
      return null;
    }
    items.addAll(List.of(addKey(Patterns.UNIT, outerKey), addKey(inner, innerKey)));
    return Patterns.createJoin(items, conditions);
  }

  /** Returns the OPTIONAL with its two sides connected, or null. */
  public @Nullable Pattern connectOptional(
      Pattern left, Pattern right, List<Condition> conditions) {
    boolean isFirstLeft = left.scope().certain().containsAll(firstKey.slots());
    Formula leftKey = isFirstLeft ? firstKey : secondKey;
    Formula rightKey = isFirstLeft ? secondKey : firstKey;
    if (left.scope().possible().intersects(right.scope().possible())
        || !left.scope().certain().containsAll(leftKey.slots())
        || !right.scope().certain().containsAll(rightKey.slots())) {
      return null;
    }
    return Patterns.createLeftJoin(
        Patterns.createExtend(left, slot, leftKey), addKey(right, rightKey), conditions);
  }

  /** The filter also hides the key from outer rows, so the side is evaluated alone and hashed. */
  private Pattern addKey(Pattern side, Formula key) {
    return Patterns.createJoin(List.of(Patterns.createExtend(side, slot, key)), List.of(hasKey));
  }

  /** Removes the items connected to the operands of {@code key}, and their own conditions. */
  private static @Nullable Pattern extractSide(
      Formula key, List<Pattern> items, List<Condition> conditions) {
    List<Pattern> sideItems = new ArrayList<>();
    SlotSet slots = key.slots();
    for (int index = 0; index < items.size(); index++) {
      if (items.get(index).scope().possible().intersects(slots)) {
        sideItems.add(items.remove(index));
        slots = slots.union(sideItems.getLast().scope().possible());
        index = -1;
      }
    }
    SlotSet certain = Patterns.createJoin(sideItems, List.of()).scope().certain();
    Predicate<Condition> isOwn =
        condition -> condition.isDeterministic() && certain.containsAll(condition.getSlots());
    List<Condition> sideConditions = conditions.stream().filter(isOwn).toList();
    conditions.removeIf(isOwn);
    return certain.containsAll(key.slots()) ? Patterns.createJoin(sideItems, sideConditions) : null;
  }
}
