package org.nunatak.query.algebra;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.jena.query.Query;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpReduced;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.aggregate.AggAvgDistinct;
import org.apache.jena.sparql.expr.aggregate.AggCount;
import org.apache.jena.sparql.expr.aggregate.AggCountDistinct;
import org.apache.jena.sparql.expr.aggregate.AggCountVar;
import org.apache.jena.sparql.expr.aggregate.AggCountVarDistinct;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcatDistinct;
import org.apache.jena.sparql.expr.aggregate.AggSumDistinct;
import org.apache.jena.sparql.expr.aggregate.Aggregator;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Aggregate;
import org.nunatak.query.algebra.Pattern.AggregateCall;
import org.nunatak.query.algebra.Pattern.SortKey;
import org.nunatak.query.table.SlotSet;

/** Translates the grouping and the solution modifiers of one query or subquery. */
final class ModifierTranslator {
  private Namespace names;
  private Pattern pattern = Patterns.UNIT;

  /** The variables that the enclosing query or the client reads; null for all. */
  private @Nullable List<Var> outputVariables;

  private boolean needsTotalOrder;

  ModifierTranslator(Namespace names) {
    this.names = names;
  }

  /** Translates a whole query that has a {@link Determinism} other than NONE. */
  Pattern translateResult(QueryAlgebra algebra) {
    outputVariables = algebra.resultVariables();
    needsTotalOrder = algebra.determinism() == Determinism.SEQUENCE;
    return translateSelect(algebra.op());
  }

  /** Translates a nest of slice, distinct, project and order operators, each of them optional. */
  Pattern translateSelect(Op select) {
    Op op = select;
    long offset = 0;
    long limit = Long.MAX_VALUE;
    if (op instanceof OpSlice slice) {
      offset = Math.max(0, slice.getStart());
      limit = slice.getLength() < 0 ? Long.MAX_VALUE : slice.getLength();
      op = slice.getSubOp();
    }
    boolean isDistinct = op instanceof OpDistinct;
    op = op instanceof OpDistinct distinct ? distinct.getSubOp() : op;
    op = op instanceof OpReduced reduced ? reduced.getSubOp() : op;
    SlotSet projectedSlots = null;
    if (op instanceof OpProject project) {
      projectedSlots = SlotSet.of(project.getVars().stream().mapToInt(names::getSlot).toArray());
      names = names.enterSubquery(project.getVars());
      outputVariables = project.getVars();
      op = project.getSubOp();
    }
    List<SortCondition> order = op instanceof OpOrder sort ? sort.getConditions() : List.of();
    boolean isSliced = offset > 0 || limit < Long.MAX_VALUE;
    boolean wasInPagedQuery = names.symbols().isInPagedQuery();
    names.symbols().setInPagedQuery(wasInPagedQuery || (isSliced && !order.isEmpty()));
    pattern =
        new PatternTranslator(names)
            .translateInGraph(op instanceof OpOrder sort ? sort.getSubOp() : op);
    names.symbols().setInPagedQuery(wasInPagedQuery);
    needsTotalOrder |= names.symbols().isDeterministic() && (isSliced || !order.isEmpty());
    if (isDistinct) {
      SlotSet slots = projectedSlots == null ? names.getVisibleSlots(pattern) : projectedSlots;
      Arrays.stream(slots.toArray()).forEach(names.symbols()::recordUse);
      if (!readsOnly(order, slots)) {
        addSlice(order, 0, Long.MAX_VALUE);
        order = List.of();
        needsTotalOrder = false;
      }
      SlotSet keySlots = slots.union(names.graphSlots());
      pattern =
          Patterns.createDistinct(DistinctPushdown.reducePattern(pattern, keySlots), keySlots);
    }
    if (isSliced || !order.isEmpty() || needsTotalOrder) {
      addSlice(order, offset, limit);
    }
    return isSliced ? repeatPerGraph(pattern) : pattern;
  }

  Pattern translateGroup(OpGroup group) {
    PatternTranslator translator = new PatternTranslator(names);
    pattern = translator.translateInGraph(group.getSubOp());
    SlotSet visibleSlots = names.getVisibleSlots(pattern);
    IntArrayList keySlots = new IntArrayList();
    for (Var variable : group.getGroupVars().getVars()) {
      keySlots.add(names.getOperand(variable));
      Expr expression = group.getGroupVars().getExpr(variable);
      if (expression != null) {
        pattern = translator.extendPattern(pattern, names.getSlot(variable), expression);
      }
    }
    List<AggregateCall> calls = new ArrayList<>();
    for (ExprAggregator aggregator : group.getAggregators()) {
      calls.add(translateAggregate(aggregator, visibleSlots, SlotSet.of(keySlots.toIntArray())));
    }
    if (!keySlots.isEmpty()) {
      Arrays.stream(names.graphSlots().toArray()).forEach(keySlots::add);
    }
    Pattern output = createDeterministicGroup(keySlots.toIntArray(), calls);
    return keySlots.isEmpty() ? repeatPerGraph(output) : output;
  }

  /**
   * Groups the pattern. SAMPLE and GROUP_CONCAT are independent of the plan for a restricted user
   * and for the pages of a sorted result, which can take a sort of the input.
   */
  private Pattern createDeterministicGroup(int[] keySlots, List<AggregateCall> calls) {
    boolean isRestricted = names.symbols().isDeterministic();
    if (!isRestricted && !names.symbols().isInPagedQuery()) {
      return EagerAggregation.reserveSlots(
          names.symbols(), Patterns.createGroup(pattern, keySlots, calls));
    }
    Predicate<AggregateCall> followsSort =
        isRestricted ? AggregateCall::isConcatenation : AggregateCall::readsRowOrder;
    List<AggregateCall> sortedCalls = calls.stream().filter(followsSort).toList();
    if (!sortedCalls.isEmpty()) {
      pattern = SortedDistinct.exposeSortKeys(names.symbols(), pattern);
    }
    List<SortKey> keys = TotalOrder.findInheritedKeys(pattern);
    // Queries rely on the order of a sorted subquery, and on several calls seeing one order.
    boolean needsSort =
        keys.isEmpty()
            ? !isRestricted && needsCommonOrder(sortedCalls, SlotSet.of(keySlots))
            : !sortedCalls.isEmpty();
    calls.replaceAll(call -> needsSort && followsSort.test(call) ? call : call.ignoreRowOrder());
    if (!needsSort) {
      return EagerAggregation.reserveSlots(
          names.symbols(), Patterns.createGroup(pattern, keySlots, calls));
    }
    int[] argumentSlots = sortedCalls.stream().mapToInt(call -> call.argumentSlots()[0]).toArray();
    UnaryOperator<Pattern> sortRows =
        input ->
            Patterns.createSlice(
                input,
                TotalOrder.appendKeys(keys, Arrays.stream(argumentSlots), input),
                0,
                Long.MAX_VALUE);
    Pattern result =
        keys.isEmpty() && sortedCalls.stream().allMatch(AggregateCall::ignoresDuplicates)
            ? EagerAggregation.groupBeforeSort(
                names.symbols(), Patterns.createGroup(pattern, keySlots, calls), sortRows)
            : Patterns.createGroup(sortRows.apply(pattern), keySlots, calls);
    // No join or filter moves below a slice, where it could reorder the input.
    return Patterns.createSlice(result, List.of(), 0, Long.MAX_VALUE);
  }

  /**
   * Returns whether {@code calls} must read the rows in one order. SAMPLEs of uncorrelated slots
   * need not, because some row of the group has the least values of all of them.
   */
  private boolean needsCommonOrder(List<AggregateCall> calls, SlotSet keySlots) {
    List<AggregateCall> alignedCalls = calls.stream().filter(call -> !call.isDistinct()).toList();
    SlotSet argumentSlots =
        SlotSet.of(alignedCalls.stream().mapToInt(call -> call.argumentSlots()[0]).toArray());
    return alignedCalls.size() > 1
        && (alignedCalls.stream().anyMatch(AggregateCall::isConcatenation)
            || new SlotCorrelation(pattern, keySlots).hasCorrelatedSlots(argumentSlots));
  }

  private AggregateCall translateAggregate(
      ExprAggregator call, SlotSet visibleSlots, SlotSet keySlots) {
    Aggregator aggregator = call.getAggregator();
    int resultSlot = names.getOperand(call.getVar());
    if (aggregator instanceof AggCount) {
      return new AggregateCall(resultSlot, null, new int[0], false, true);
    }
    if (aggregator instanceof AggCountDistinct) {
      Arrays.stream(visibleSlots.toArray()).forEach(names.symbols()::recordUse);
      return new AggregateCall(resultSlot, null, visibleSlots.toArray(), true, true);
    }
    boolean isCount =
        aggregator instanceof AggCountVar || aggregator instanceof AggCountVarDistinct;
    boolean isDistinct =
        aggregator instanceof AggCountVarDistinct
            || aggregator instanceof AggSumDistinct
            || aggregator instanceof AggAvgDistinct
            || aggregator instanceof AggGroupConcatDistinct;
    Aggregate function = isCount ? null : Aggregate.compile(aggregator);
    int slot = evaluateInSlot(aggregator.getExprList().get(0));
    isDistinct &= !RedundantDistinct.isUniqueKey(keySlots.add(slot), pattern);
    if (isDistinct) {
      names.symbols().recordUse(slot);
    }
    if (isCount && !isDistinct && pattern.scope().certain().contains(slot)) {
      return new AggregateCall(resultSlot, null, new int[0], false, true);
    }
    return new AggregateCall(resultSlot, function, new int[] {slot}, isDistinct, false);
  }

  private void addSlice(List<SortCondition> order, long offset, long limit) {
    List<SortKey> keys = new ArrayList<>();
    for (SortCondition condition : order) {
      boolean isDescending = condition.getDirection() == Query.ORDER_DESCENDING;
      keys.add(new SortKey(evaluateInSlot(condition.getExpression()), isDescending));
    }
    if (needsTotalOrder && keys.isEmpty()) {
      keys.addAll(TotalOrder.findInheritedKeys(pattern));
    }
    List<SortKey> allKeys = needsTotalOrder ? breakTies(keys) : keys;
    Pattern input =
        allKeys.isEmpty() || limit == Long.MAX_VALUE || !names.graphSlots().isEmpty()
            ? pattern
            : LimitPushdown.limitPattern(pattern, allKeys, LongMath.saturatedAdd(offset, limit));
    pattern = Patterns.createSlice(input, allKeys, offset, limit);
  }

  /** Returns {@code keys}, followed by the {@link #outputVariables}. */
  private List<SortKey> breakTies(List<SortKey> keys) {
    List<Var> variables =
        outputVariables == null ? List.copyOf(names.slots().keySet()) : outputVariables;
    return TotalOrder.appendKeys(keys, variables.stream().mapToInt(names::getSlot), pattern);
  }

  /** Returns a slot that holds the value of {@code expression}, extending the pattern if needed. */
  private int evaluateInSlot(Expr expression) {
    if (expression.isVariable() && !names.symbols().isConstant(expression.asVar())) {
      return names.getSlot(expression.asVar());
    }
    int slot = names.symbols().createHiddenSlot();
    pattern = new PatternTranslator(names).extendPattern(pattern, slot, expression);
    return slot;
  }

  private boolean readsOnly(List<SortCondition> order, SlotSet slots) {
    Set<Var> variables = new HashSet<>();
    order.forEach(key -> MentionedVariables.collectVariables(key.getExpression(), variables));
    return variables.stream()
        .allMatch(v -> names.symbols().isConstant(v) || slots.contains(names.getSlot(v)));
  }

  private Pattern repeatPerGraph(Pattern input) {
    return names.graphSlots().isEmpty()
        ? input
        : Patterns.createPerGraph(input, names.graphSlots());
  }
}
