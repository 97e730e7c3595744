package org.nunatak.query.algebra;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.jena.query.Query;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.Op1;
import org.apache.jena.sparql.algebra.op.Op2;
import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpReduced;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.aggregate.AggAvgDistinct;
import org.apache.jena.sparql.expr.aggregate.AggCount;
import org.apache.jena.sparql.expr.aggregate.AggCountDistinct;
import org.apache.jena.sparql.expr.aggregate.AggCountVar;
import org.apache.jena.sparql.expr.aggregate.AggCountVarDistinct;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcat;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcatDistinct;
import org.apache.jena.sparql.expr.aggregate.AggSample;
import org.apache.jena.sparql.expr.aggregate.AggSampleDistinct;
import org.apache.jena.sparql.expr.aggregate.AggSumDistinct;
import org.apache.jena.sparql.expr.aggregate.Aggregator;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Aggregate;
import org.nunatak.query.algebra.Pattern.AggregateCall;
import org.nunatak.query.algebra.Pattern.SortKey;
import org.nunatak.query.algebra.SubqueryOrder.OrderedPattern;
import org.nunatak.query.table.SlotSet;

/** Translates the grouping and the solution modifiers of one query or subquery. */
final class ModifierTranslator {
  private Namespace names;
  private Pattern pattern = Patterns.UNIT;

  /** The variables that the enclosing query or the client reads; null for all. */
  private @Nullable List<Var> outputVariables;

  private boolean needsTotalOrder;

  /** The keys that this subquery reports to the {@link SubqueryOrder}. */
  private List<SortKey> outputKeys = List.of();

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
    names.symbols().setInPagedQuery(wasInPagedQuery || (isSliced && hasSortedRows(op)));
    SubqueryOrder subqueryOrder = names.symbols().getSubqueryOrder();
    Op inputOp = op instanceof OpOrder sort ? sort.getSubOp() : op;
    OrderedPattern input =
        subqueryOrder.collectKeys(
            subqueryOrder.isRequired() && order.isEmpty(),
            () -> new PatternTranslator(names).translateInGraph(inputOp));
    pattern = input.pattern();
    outputKeys = input.keys();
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
      addDistinct(keySlots, subqueryOrder.isRequired());
    }
    if (isSliced || !order.isEmpty() || needsTotalOrder) {
      addSlice(order, offset, limit);
    }
    subqueryOrder.addKeys(outputKeys);
    return isSliced ? repeatPerGraph(pattern) : pattern;
  }

  /** Returns whether an ORDER BY, also one of a subquery, sorts rows that {@code op} passes on. */
  private static boolean hasSortedRows(Op op) {
    return switch (op) {
      case OpOrder _ -> true;
      case OpGroup _, OpService _ -> false;
      case OpMinus minus -> hasSortedRows(minus.getLeft());
      case Op1 unary -> hasSortedRows(unary.getSubOp());
      case Op2 binary -> hasSortedRows(binary.getLeft()) || hasSortedRows(binary.getRight());
      default -> false;
    };
  }

  private void addDistinct(SlotSet slots, boolean keepsKeys) {
    Pattern.Distinct distinct =
        Patterns.createDistinct(DistinctPushdown.reducePattern(pattern, slots), slots);
    OrderedPattern result =
        SortedDistinct.exposeSortKeys(
            names.symbols(), distinct, keepsKeys ? outputKeys : List.of());
    pattern = result.pattern();
    outputKeys = result.keys();
  }

  Pattern translateGroup(OpGroup group) {
    PatternTranslator translator = new PatternTranslator(names);
    OrderedPattern input =
        names
            .symbols()
            .getSubqueryOrder()
            .collectKeys(
                group.getAggregators().stream().anyMatch(this::followsSort),
                () -> translator.translateInGraph(group.getSubOp()));
    pattern = input.pattern();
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
    List<AggregateCall> sortedCalls = new ArrayList<>();
    for (ExprAggregator aggregator : group.getAggregators()) {
      calls.add(translateAggregate(aggregator, visibleSlots, SlotSet.of(keySlots.toIntArray())));
      if (followsSort(aggregator)) {
        sortedCalls.add(calls.getLast());
      }
    }
    if (!keySlots.isEmpty()) {
      Arrays.stream(names.graphSlots().toArray()).forEach(keySlots::add);
    }
    Pattern output =
        createDeterministicGroup(keySlots.toIntArray(), calls, sortedCalls, input.keys());
    return keySlots.isEmpty() ? repeatPerGraph(output) : output;
  }

  /** Returns whether {@code call} must have the same result in every plan, and may read a sort. */
  private boolean followsSort(ExprAggregator call) {
    boolean isRestricted = names.symbols().isDeterministic();
    return switch (call.getAggregator()) {
      case AggGroupConcat _, AggGroupConcatDistinct _ ->
          isRestricted || names.symbols().isInPagedQuery();
      case AggSample _, AggSampleDistinct _ -> !isRestricted && names.symbols().isInPagedQuery();
      default -> false;
    };
  }

  /**
   * Groups the pattern. SAMPLE and GROUP_CONCAT are independent of the plan for a restricted user
   * and for the pages of a sorted result, which can take a sort of the input.
   *
   * @param sortedCalls those of {@code calls} for which {@link #followsSort} holds
   * @param keys the keys of the sorted subqueries in the pattern
   */
  private Pattern createDeterministicGroup(
      int[] keySlots,
      List<AggregateCall> calls,
      List<AggregateCall> sortedCalls,
      List<SortKey> keys) {
    boolean isRestricted = names.symbols().isDeterministic();
    if (!isRestricted && !names.symbols().isInPagedQuery()) {
      return EagerAggregation.reserveSlots(
          names.symbols(), Patterns.createGroup(pattern, keySlots, calls));
    }
    // Queries rely on the order of a sorted subquery, and on several calls seeing one order.
    boolean needsSort =
        !keys.isEmpty() || (!isRestricted && needsCommonOrder(sortedCalls, SlotSet.of(keySlots)));
    calls.replaceAll(
        call -> needsSort && sortedCalls.contains(call) ? call : call.ignoreRowOrder());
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
    if (!order.isEmpty()) {
      outputKeys = allKeys;
    }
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
