package org.nunatak.query.algebra;

import static org.nunatak.query.algebra.SlotFormulas.createVariable;

import java.util.ArrayList;
import java.util.List;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_Coalesce;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.NodeValue;
import org.nunatak.expression.Aggregate;
import org.nunatak.query.algebra.Pattern.AggregateCall;
import org.nunatak.query.algebra.Pattern.SortKey;
import org.nunatak.query.algebra.SubqueryOrder.OrderedPattern;
import org.nunatak.query.table.SlotSet;

/**
 * Rewrites a DISTINCT of sorted rows so that it outputs their sort keys, by which a later operator
 * can sort again. Each distinct row has the keys of its first occurrence.
 *
 * <pre>
 * Distinct(Sort(A, ?k), ?v)  =>  Sort(Group(Sort(A, ?k), ?v, ?first = SAMPLE(?k)), ?first)
 * </pre>
 */
final class SortedDistinct {
  private SortedDistinct() {}

  /** Returns {@code distinct}, whose input counts as sorted by {@code inputKeys}, with its keys. */
  static OrderedPattern exposeSortKeys(
      Symbols symbols, Pattern.Distinct distinct, List<SortKey> inputKeys) {
    if (distinct.slots().length == 0) {
      return new OrderedPattern(distinct, List.of());
    }
    if (inputKeys.stream().map(SortKey::slot).allMatch(SlotSet.of(distinct.slots())::contains)) {
      return new OrderedPattern(distinct, inputKeys);
    }
    Pattern input = distinct.input();
    if (input instanceof Pattern.Slice slice
        && !slice.keys().isEmpty()
        && slice.offset() == 0
        && slice.limit() == Long.MAX_VALUE) {
      input = slice.input();
    }

    List<AggregateCall> calls = new ArrayList<>();
    List<SortKey> outputKeys = new ArrayList<>();
    for (SortKey key : inputKeys) {
      if (SlotSet.of(distinct.slots()).contains(key.slot())) {
        outputKeys.add(key);
        continue;
      }
      for (Expr expression : createBoundKeys(key, input)) {
        int argumentSlot = symbols.createHiddenSlot();
        int resultSlot = symbols.createHiddenSlot();
        input =
            Patterns.createExtend(
                input, argumentSlot, SlotFormulas.createFormula(symbols, expression));
        calls.add(
            new AggregateCall(
                resultSlot, Aggregate.SAMPLE, new int[] {argumentSlot}, false, false));
        outputKeys.add(new SortKey(resultSlot, key.isDescending()));
      }
    }
    Pattern sortedInput = Patterns.createSlice(input, inputKeys, 0, Long.MAX_VALUE);
    Pattern group = Patterns.createGroup(sortedInput, distinct.slots(), calls);
    // No join or filter moves below a slice, where it could reorder the input.
    Pattern rows = Patterns.createSlice(group, List.of(), 0, Long.MAX_VALUE);
    return new OrderedPattern(
        Patterns.createSlice(rows, outputKeys, 0, Long.MAX_VALUE), outputKeys);
  }

  /** Returns expressions that sort like {@code key} but are never unbound, which SAMPLE skips. */
  private static List<Expr> createBoundKeys(SortKey key, Pattern input) {
    Expr variable = createVariable(key.slot());
    return input.scope().certain().contains(key.slot())
        ? List.of(variable)
        : List.of(
            new E_Bound(variable),
            new E_Coalesce(new ExprList(List.of(variable, NodeValue.nvZERO))));
  }
}
