package org.nunatak.query.stage;

import static java.util.Objects.requireNonNull;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.algebra.Symbols;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.planner.PlanInputs;
import org.nunatak.query.table.SlotSet;

/** What the division into stages needs to know about the patterns of a query. */
final class QueryTraits {
  private final IdentityHashMap<Pattern.Quad, Long> rowCounts = new IdentityHashMap<>();
  private final Map<LookupStep, HashJoinStep> joinsByLookup = new ConcurrentHashMap<>();
  private SlotSet computedSlots = SlotSet.EMPTY;
  private SlotSet constantSlots = SlotSet.EMPTY;
  private final SlotSet comparedSlots;
  private boolean isPortable = true;

  QueryTraits(LogicalQuery query, PlanInputs inputs) {
    List<Pattern.Quad> quads = query.listQuads();
    for (int i = 0; i < quads.size(); i++) {
      rowCounts.put(quads.get(i), inputs.getRowCount(i));
    }
    Patterns.visitPatterns(query.pattern(), this::inspectPattern);
    Symbols symbols = query.symbols();
    addComputedSlots(symbols.getSpareSlots());
    comparedSlots =
        SlotSet.of(
            IntStream.range(0, symbols.getSlotCount()).filter(symbols::needsStoreIds).toArray());
  }

  /**
   * Returns whether every node gives each expression the same value, without a SERVICE or spool.
   */
  boolean isPortable() {
    return isPortable;
  }

  long getRowCount(Pattern.Quad quad) {
    return requireNonNull(rowCounts.get(quad));
  }

  /**
   * Returns the same join for each call with {@code lookup}, so that a {@link StageKey} can name
   * it.
   */
  HashJoinStep getHashJoin(LookupStep lookup) {
    return joinsByLookup.computeIfAbsent(
        lookup, _ -> lookup.createHashJoin(getRowCount(lookup.getQuad())));
  }

  /** Returns the slots that something other than a statement, a count or a constant may bind. */
  SlotSet getComputedSlots() {
    return computedSlots;
  }

  /** Returns the slots to which a path of length zero may bind a constant. */
  SlotSet getConstantSlots() {
    return constantSlots;
  }

  SlotSet getComparedSlots() {
    return comparedSlots;
  }

  private void inspectPattern(Pattern pattern) {
    switch (pattern) {
      case Pattern.Join join -> inspectConditions(join.conditions());
      case Pattern.LeftJoin join -> inspectConditions(join.conditions());
      case Pattern.Extend extend -> {
        isPortable &= extend.formula().expression().isPortable();
        addComputedSlots(extend.slot());
      }
      case Pattern.Values values -> addComputedSlots(values.slots());
      case Pattern.GraphName name -> addComputedSlots(name.operand());
      case Pattern.PerGraph perGraph -> addComputedSlots(perGraph.graphSlots().toArray());
      case Pattern.Closure closure -> {
        addComputedSlots(closure.graph());
        if (closure.allowsZeroLength()
            && (Operands.isConstant(closure.start()) || Operands.isConstant(closure.end()))) {
          constantSlots = constantSlots.add(closure.start(), closure.end());
        } else if (closure.allowsZeroLength()) {
          addComputedSlots(closure.start(), closure.end());
        }
      }
      case Pattern.Group group ->
          group.calls().stream()
              .filter(call -> call.function() != null)
              .forEach(call -> addComputedSlots(call.resultSlot()));
      case Pattern.Service _, Pattern.SpoolScan _ -> isPortable = false;
      case Pattern.Quad _, Pattern.Union _, Pattern.Distinct _, Pattern.Slice _ -> {}
    }
  }

  private void inspectConditions(List<Condition> conditions) {
    for (Condition condition : conditions) {
      isPortable &=
          !(condition instanceof Condition.Computed computed)
              || computed.formula().expression().isPortable();
    }
  }

  private void addComputedSlots(int... operands) {
    computedSlots = computedSlots.add(operands);
  }
}
