package org.nunatak.query.algebra;

import static java.util.Objects.requireNonNull;
import static org.nunatak.query.algebra.SlotFormulas.createVariable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_Divide;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_If;
import org.apache.jena.sparql.expr.E_UnaryPlus;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Aggregate;
import org.nunatak.expression.Expression;
import org.nunatak.query.algebra.Pattern.AggregateCall;
import org.nunatak.query.table.SlotSet;

/**
 * Aggregates a part of a join before it is joined with the rest, so that the rest multiplies one
 * row per key and not all of them. The planner decides whether that pays.
 *
 * <pre>
 * Group(Join(A, B), keys, AVG(b))  =>
 *     Group(Join(A, Group(B, shared, s = SUM(b), n = COUNT(*))), keys, SUM(s) / SUM(n))
 * </pre>
 */
public final class EagerAggregation {
  /** The most slots that one rewrite takes for each aggregate. */
  static final int SLOTS_PER_CALL = 3;

  private final Symbols symbols;
  private final Pattern.Group group;
  private final IntSupplier newSlots;

  /** The BINDs above the join that are not moved into the part, innermost first. */
  private final List<Pattern.Extend> outerBinds = new ArrayList<>();

  private final List<AggregateCall> partialCalls = new ArrayList<>();
  private final List<AggregateCall> finalCalls = new ArrayList<>();
  private final List<UnaryOperator<Pattern>> argumentBinds = new ArrayList<>();
  private final List<UnaryOperator<Pattern>> resultBinds = new ArrayList<>();
  private int countSlot = Operands.NONE;

  private EagerAggregation(Symbols symbols, Pattern.Group group, IntSupplier newSlots) {
    this.symbols = symbols;
    this.group = group;
    this.newSlots = newSlots;
  }

  /** Returns the most slots that {@link #rewriteGroup} takes for {@code group}. */
  public static int countNewSlots(Pattern.Group group) {
    return 1 + SLOTS_PER_CALL * group.calls().size();
  }

  /**
   * Returns the parts that can be aggregated first, as sets of indexes of the join's items. A part
   * is connected to the other items through one variable, and has variables of its own. Those that
   * divide the join most evenly come first, because the planner may have time for only a few.
   */
  public static List<SlotSet> findParts(Pattern.Group group) {
    Pattern.Join join = findJoin(group);
    if (join == null) {
      return List.of();
    }
    List<Pattern> items = join.items();
    Set<SlotSet> parts = new LinkedHashSet<>();
    for (int slot : join.scope().certain().toArray()) {
      for (int first = 0; first < items.size(); first++) {
        if (items.get(first).scope().certain().contains(slot)) {
          SlotSet part = findComponent(items, first, SlotSet.of(slot));
          List<Pattern> others = selectItems(items, part, false);
          List<Pattern> own = selectItems(items, part, true);
          SlotSet otherSlots = getPossibleSlots(others);
          if (otherSlots.contains(slot)
              && !otherSlots.add(group.keySlots()).containsAll(getPossibleSlots(own))
              && !(own.size() == 1 && own.getFirst() instanceof Pattern.Group)) {
            parts.add(part);
          }
        }
      }
    }
    return parts.stream()
        .sorted(Comparator.comparingInt(part -> Math.abs(2 * part.toArray().length - items.size())))
        .toList();
  }

  /** Returns a pattern that equals {@code group} and aggregates {@code part} first. */
  public static Pattern rewriteGroup(
      Symbols symbols, Pattern.Group group, SlotSet part, IntSupplier newSlots) {
    return new EagerAggregation(symbols, group, newSlots).createPattern(part);
  }

  /**
   * Returns {@code group} over an input that {@code sortRows} sorts by the arguments of its
   * SAMPLEs. The rows with equal arguments are aggregated first, so that the sort holds only one of
   * them. Each GROUP_CONCAT of {@code group} must have DISTINCT.
   */
  static Pattern groupBeforeSort(
      Symbols symbols, Pattern.Group group, UnaryOperator<Pattern> sortRows) {
    return new EagerAggregation(symbols, group, symbols::createHiddenSlot)
        .createSortedPattern(sortRows);
  }

  /** Reserves the slots for the planner's rewrites of {@code group}, and returns it. */
  static Pattern.Group reserveSlots(Symbols symbols, Pattern.Group group) {
    if (findJoin(group) != null) {
      symbols.addSpareSlots(2 * countNewSlots(group));
    }
    return group;
  }

  /** Returns the join below the BINDs below {@code group}, or null if the rewrite is not valid. */
  public static Pattern.@Nullable Join findJoin(Pattern.Group group) {
    Pattern input = group.input();
    while (input instanceof Pattern.Extend(Pattern inner, int slot, Formula formula, _)
        && formula.expression().isDeterministic()
        && formula.tests().isEmpty()
        && !inner.scope().mentioned().contains(slot)) {
      input = inner;
    }
    if (!(input instanceof Pattern.Join join)
        || join.items().size() < 2
        || !join.conditions().stream().allMatch(Condition::isDeterministic)
        || group.calls().stream().allMatch(AggregateCall::isDistinct)
        || group.calls().stream().anyMatch(AggregateCall::isConcatenation)) {
      return null;
    }
    boolean[] hasService = {false};
    Patterns.visitPatterns(join, pattern -> hasService[0] |= pattern instanceof Pattern.Service);
    return hasService[0] ? null : join;
  }

  private Pattern createPattern(SlotSet part) {
    Pattern.Join join = requireNonNull(findJoin(group));
    List<Pattern> outerItems = new ArrayList<>(selectItems(join.items(), part, false));
    List<Pattern> innerItems = selectItems(join.items(), part, true);
    SlotSet outerSlots = getPossibleSlots(outerItems);
    // The slots whose values can change after the part has been evaluated.
    SlotSet openSlots =
        outerSlots.subtract(Patterns.createJoin(innerItems, List.of()).scope().certain());
    List<Condition> innerConditions = new ArrayList<>();
    List<Condition> outerConditions = new ArrayList<>();
    for (Condition condition : join.conditions()) {
      (condition.getSlots().intersects(openSlots) ? outerConditions : innerConditions)
          .add(condition);
    }
    Pattern inner = Patterns.createJoin(innerItems, innerConditions);
    SlotSet readSlots = outerSlots.union(Patterns.getSlots(outerConditions)).add(group.keySlots());
    for (Pattern.Extend bind : getBinds(group.input())) {
      if (bind.formula().slots().intersects(openSlots)) {
        outerBinds.add(bind);
        openSlots = openSlots.add(bind.slot());
        readSlots = readSlots.union(bind.formula().slots());
      } else {
        inner = Patterns.createExtend(inner, bind.slot(), bind.formula());
      }
    }
    for (AggregateCall call : group.calls()) {
      if (call.isDistinct() || openSlots.intersects(SlotSet.of(call.argumentSlots()))) {
        readSlots = readSlots.add(call.argumentSlots());
        addWeightedCall(call);
      } else {
        addCombinedCall(call);
      }
    }
    int[] innerKeys = readSlots.intersect(inner.scope().possible()).toArray();
    outerItems.add(Patterns.createGroup(inner, innerKeys, partialCalls));
    Pattern result = Patterns.createJoin(outerItems, outerConditions);
    for (Pattern.Extend bind : outerBinds) {
      result = Patterns.createExtend(result, bind.slot(), bind.formula());
    }
    return createFinalGroup(result);
  }

  private Pattern createSortedPattern(UnaryOperator<Pattern> sortRows) {
    SlotSet keySlots = SlotSet.of(group.keySlots());
    SlotSet sampledSlots =
        SlotSet.of(
            group.calls().stream()
                .filter(call -> call.readsRowOrder() && !call.isDistinct())
                .mapToInt(call -> call.argumentSlots()[0])
                .toArray());
    SlotCorrelation correlation = new SlotCorrelation(group.input(), keySlots);
    // COUNT(DISTINCT *) makes every variable an inner key.
    boolean hasDistinctRowCount =
        group.calls().stream().anyMatch(call -> call.isDistinct() && call.countsRows());
    SlotSet readSlots = keySlots;
    for (AggregateCall call : group.calls()) {
      if (!call.isDistinct() && !call.readsRowOrder()) {
        addCombinedCall(call);
      } else if (call.isDistinct()
          && !keySlots.isEmpty()
          && !hasDistinctRowCount
          && !correlation.areCorrelated(SlotSet.of(call.argumentSlots()), sampledSlots)) {
        // Without a correlation to the inner keys, all partial groups of a group have one result.
        int partialSlot = newSlots.getAsInt();
        partialCalls.add(
            new AggregateCall(
                    partialSlot, call.function(), call.argumentSlots(), true, call.countsRows())
                .ignoreRowOrder());
        finalCalls.add(createCall(call.resultSlot(), Aggregate.SAMPLE, partialSlot));
      } else {
        readSlots = readSlots.add(call.argumentSlots());
        finalCalls.add(call);
      }
    }
    int[] innerKeys = readSlots.toArray();
    Arrays.stream(innerKeys).forEach(symbols::recordUse);
    Pattern.Group partialGroup = Patterns.createGroup(group.input(), innerKeys, partialCalls);
    return createFinalGroup(sortRows.apply(reserveSlots(symbols, partialGroup)));
  }

  private Pattern createFinalGroup(Pattern input) {
    Pattern result = input;
    for (UnaryOperator<Pattern> bind : argumentBinds) {
      result = bind.apply(result);
    }
    result = Patterns.createGroup(result, group.keySlots(), finalCalls);
    for (UnaryOperator<Pattern> bind : resultBinds) {
      result = bind.apply(result);
    }
    return result;
  }

  /** Adds an aggregate of the part's own values, which combines partial results. */
  private void addCombinedCall(AggregateCall call) {
    Aggregate function = call.function();
    if (call.countsRows()) {
      finalCalls.add(createCall(call.resultSlot(), Aggregate.SUM, getCountSlot()));
      return;
    }
    int partialSlot = newSlots.getAsInt();
    if (function != null && call.sumsAllRows()) {
      partialCalls.add(
          createCall(
              partialSlot,
              Aggregate.createSum(function.addsPartialSums(), true),
              call.argumentSlots()[0]));
      addFinalSum(call.resultSlot(), function, partialSlot);
    } else {
      partialCalls.add(createCall(partialSlot, function, call.argumentSlots()[0]));
      finalCalls.add(
          createCall(call.resultSlot(), function == null ? Aggregate.SUM : function, partialSlot));
    }
  }

  /** Adds an aggregate of other values, each of which stands for as many rows as the part had. */
  private void addWeightedCall(AggregateCall call) {
    Aggregate function = call.function();
    if (call.ignoresDuplicates()) {
      finalCalls.add(call);
      return;
    }
    Expr argument = createVariable(call.argumentSlots()[0]);
    Expr count = createVariable(getCountSlot());
    int weightedSlot = newSlots.getAsInt();
    if (function == null) {
      argumentBinds.add(
          createBind(weightedSlot, new E_If(new E_Bound(argument), count, NodeValue.nvZERO)));
      finalCalls.add(createCall(call.resultSlot(), Aggregate.SUM, weightedSlot));
      return;
    }
    // The unary plus makes every term of the data other than a number an error.
    Expr factor = function.addsPartialSums() ? argument : new E_UnaryPlus(argument);
    argumentBinds.add(
        createBind(
            weightedSlot,
            new E_Function(Expression.PARTIAL_PRODUCT_IRI, new ExprList(List.of(factor, count)))));
    addFinalSum(call.resultSlot(), function, weightedSlot);
  }

  /** Adds the SUM or AVG {@code function} of unrounded partial sums. */
  private void addFinalSum(int resultSlot, Aggregate function, int partialSumSlot) {
    if (function.kind() == Aggregate.Kind.SUM) {
      finalCalls.add(
          createCall(
              resultSlot,
              Aggregate.createSum(true, function.returnsPartialSums()),
              partialSumSlot));
      return;
    }
    int sumSlot = newSlots.getAsInt();
    int totalSlot = newSlots.getAsInt();
    finalCalls.add(createCall(sumSlot, Aggregate.createSum(true, false), partialSumSlot));
    finalCalls.add(createCall(totalSlot, Aggregate.SUM, getCountSlot()));
    Expr total = createVariable(totalSlot);
    resultBinds.add(
        createBind(
            resultSlot,
            new E_If(
                new E_Equals(total, NodeValue.nvZERO),
                NodeValue.nvZERO,
                new E_Divide(createVariable(sumSlot), total))));
  }

  private int getCountSlot() {
    if (countSlot == Operands.NONE) {
      countSlot = newSlots.getAsInt();
      partialCalls.add(new AggregateCall(countSlot, null, new int[0], false, true));
    }
    return countSlot;
  }

  private UnaryOperator<Pattern> createBind(int slot, Expr expression) {
    Formula formula = SlotFormulas.createFormula(symbols, expression);
    return input -> Patterns.createExtend(input, slot, formula);
  }

  private static AggregateCall createCall(
      int resultSlot, @Nullable Aggregate function, int argumentSlot) {
    return new AggregateCall(resultSlot, function, new int[] {argumentSlot}, false, false);
  }

  private static List<Pattern.Extend> getBinds(Pattern input) {
    List<Pattern.Extend> binds = new ArrayList<>();
    for (Pattern next = input; next instanceof Pattern.Extend bind; next = bind.input()) {
      binds.addFirst(bind);
    }
    return binds;
  }

  /** Returns the items that variables other than {@code cut} connect to the item {@code first}. */
  private static SlotSet findComponent(List<Pattern> items, int first, SlotSet cut) {
    SlotSet component = SlotSet.of(first);
    SlotSet slots = items.get(first).scope().possible().subtract(cut);
    for (int index = 0; index < items.size(); index++) {
      SlotSet itemSlots = items.get(index).scope().possible().subtract(cut);
      if (!component.contains(index) && itemSlots.intersects(slots)) {
        component = component.add(index);
        slots = slots.union(itemSlots);
        index = -1;
      }
    }
    return component;
  }

  private static List<Pattern> selectItems(List<Pattern> items, SlotSet part, boolean isInPart) {
    return IntStream.range(0, items.size())
        .filter(index -> part.contains(index) == isInPart)
        .mapToObj(items::get)
        .toList();
  }

  private static SlotSet getPossibleSlots(List<Pattern> items) {
    return Patterns.createJoin(items, List.of()).scope().possible();
  }
}
