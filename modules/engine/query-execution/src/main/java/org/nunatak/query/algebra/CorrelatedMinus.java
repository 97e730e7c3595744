package org.nunatak.query.algebra;

import static com.google.common.base.Preconditions.checkState;
import static org.nunatak.query.algebra.SlotFormulas.createFormula;
import static org.nunatak.query.algebra.SlotFormulas.createVariable;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_OneOf;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;
import org.nunatak.query.table.SlotSet;

/**
 * Translates a MINUS inside EXISTS whose operands have no variable in all their solutions. The
 * substitution binds an outer variable in every row, and the right operand must receive that row.
 * Each operand therefore records in a copy of a shared variable whether it has bound that itself.
 *
 * <pre>
 * Minus(Union(A, B), C)  =>  Minus(Union(Extend(A, copy, v), B), C) where BOUND(copy)
 * </pre>
 */
final class CorrelatedMinus {
  private final Symbols symbols;

  CorrelatedMinus(Symbols symbols) {
    this.symbols = symbols;
  }

  /** Returns the MINUS in which both solutions must bind one of {@code overlapSlots}. */
  Pattern createMinus(Pattern left, Pattern right, SlotSet overlapSlots) {
    Pattern[] operands = {left, right};
    ExprList overlapTests = new ExprList();
    for (int slot : overlapSlots.toArray()) {
      Expr isShared = NodeValue.TRUE;
      for (int index = 0; index < operands.length; index++) {
        if (!operands[index].scope().certain().contains(slot)) {
          int copySlot = symbols.recordUse(symbols.createHiddenSlot());
          operands[index] = addCopy(operands[index], slot, copySlot);
          isShared = new E_LogicalAnd(isShared, new E_Bound(createVariable(copySlot)));
        }
      }
      overlapTests.add(isShared);
    }
    Formula overlap = createFormula(symbols, new E_OneOf(NodeValue.TRUE, overlapTests));
    SlotSet correlatedSlots =
        operands[0].scope().possible().intersect(right.scope().possible().union(overlap.slots()));
    PatternTest test =
        new PatternTest(
            operands[1],
            correlatedSlots,
            overlapSlots,
            new Condition.Computed(overlap, null),
            Operands.NONE,
            true);
    return FilterPushdown.filterPattern(operands[0], List.of(new Condition.Existence(test, true)));
  }

  /** Makes each solution of {@code pattern} that binds {@code slot} bind {@code copySlot} too. */
  private Pattern addCopy(Pattern pattern, int slot, int copySlot) {
    if (!pattern.scope().possible().contains(slot)) {
      return pattern;
    }
    symbols.recordUse(copySlot);
    UnaryOperator<Pattern> rewrite = inner -> addCopy(inner, slot, copySlot);
    return switch (pattern) {
      case Pattern _ when pattern.scope().certain().contains(slot) ->
          copyValue(pattern, slot, copySlot);
      case Pattern.Join join ->
          Patterns.createJoin(join.items().stream().map(rewrite).toList(), join.conditions());
      case Pattern.LeftJoin join ->
          Patterns.createLeftJoin(
              rewrite.apply(join.left()), rewrite.apply(join.right()), join.conditions());
      case Pattern.Union union ->
          Patterns.createUnion(union.branches().stream().map(rewrite).toList());
      case Pattern.Slice slice ->
          Patterns.createSlice(
              rewrite.apply(slice.input()), slice.keys(), slice.offset(), slice.limit());
      case Pattern.PerGraph perGraph ->
          Patterns.createPerGraph(rewrite.apply(perGraph.input()), perGraph.graphSlots());
      case Pattern.Extend extend when extend.slot() != slot ->
          Patterns.createExtend(rewrite.apply(extend.input()), extend.slot(), extend.formula());
      case Pattern.Extend extend ->
          copyValue(
              Patterns.createExtend(rewrite.apply(extend.input()), copySlot, extend.formula()),
              copySlot,
              slot);
      case Pattern.Values values ->
          copyValue(
              Patterns.createValues(replaceSlot(values.slots(), slot, copySlot), values.rows()),
              copySlot,
              slot);
      case Pattern.Service service ->
          copyValue(replaceOutput(service, slot, copySlot), copySlot, slot);
      case Pattern.SpoolScan scan -> {
        // A reference is always below a DISTINCT.
        checkState(scan.isDefinition());
        scan.spool().setPattern(rewrite.apply(scan.spool().getPattern()));
        yield Patterns.createSpoolDefinition(scan.spool());
      }
      // As a further key, the copy would divide a group of the substituted value.
      case Pattern.Group _,
          Pattern.Distinct _,
          Pattern.Quad _,
          Pattern.GraphName _,
          Pattern.Closure _ ->
          copyValue(pattern, slot, copySlot);
    };
  }

  private Pattern copyValue(Pattern input, int sourceSlot, int targetSlot) {
    return Patterns.createExtend(
        input, targetSlot, createFormula(symbols, createVariable(sourceSlot)));
  }

  private static Pattern replaceOutput(Pattern.Service service, int slot, int newSlot) {
    Scope scope = service.scope();
    int[] slots = replaceSlot(service.slots(), slot, newSlot);
    // An outer value is no longer an input, so only its substitution can restrict the call.
    Map<Integer, Var> sensitiveVariables = new LinkedHashMap<>(service.sensitiveVariables());
    int index = Ints.indexOf(service.slots(), slot);
    if (index >= 0) {
      sensitiveVariables.put(slot, service.variables().get(index));
    }
    return new Pattern.Service(
        service.op(),
        service.endpoint(),
        service.variables(),
        slots,
        service.graphSlots(),
        service.inputSlots().subtract(SlotSet.of(slot)),
        sensitiveVariables,
        Scope.ofLeaf(scope.certain(), service.graphSlots().add(slots))
            .addEndpoint(service.endpoint())
            .mentionSlots(scope.mentioned().add(newSlot))
            .addSensitiveSlots(SlotSet.of(Ints.toArray(sensitiveVariables.keySet()))));
  }

  private static int[] replaceSlot(int[] slots, int oldSlot, int newSlot) {
    return Arrays.stream(slots).map(slot -> slot == oldSlot ? newSlot : slot).toArray();
  }
}
