package org.nunatak.query.algebra;

import static org.nunatak.query.algebra.SlotFormulas.createFormula;
import static org.nunatak.query.algebra.SlotFormulas.createVariable;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern.SortKey;
import org.nunatak.query.table.SlotSet;

/**
 * Collects the keys of the sorted subqueries that supply the rows of a grouping, in the order of
 * the text. A subquery reports its keys during its translation, and the algebra has no projection,
 * so they reach the grouping through any operator and rewrite. Only a pattern that supplies no
 * rows, a grouping, a DISTINCT and another ORDER BY end that.
 */
final class SubqueryOrder {
  /** A pattern whose rows count as sorted by {@code keys}, in whichever order a plan has them. */
  record OrderedPattern(Pattern pattern, List<SortKey> keys) {}

  private final Symbols symbols;

  /** Null unless an aggregate reads the order of the pattern that is being translated. */
  private @Nullable List<SortKey> keys;

  SubqueryOrder(Symbols symbols) {
    this.symbols = symbols;
  }

  boolean isRequired() {
    return keys != null;
  }

  void addKeys(List<SortKey> newKeys) {
    if (keys != null) {
      keys.addAll(newKeys);
    }
  }

  /**
   * Runs {@code translation}, whose keys the enclosing pattern does not receive. The result has
   * none unless {@code isRequired}.
   */
  OrderedPattern collectKeys(boolean isRequired, Supplier<Pattern> translation) {
    List<SortKey> outerKeys = keys;
    List<SortKey> innerKeys = new ArrayList<>();
    keys = isRequired ? innerKeys : null;
    Pattern pattern = translation.get();
    keys = outerKeys;
    SlotSet slots = pattern.scope().getBindableSlots();
    return new OrderedPattern(
        pattern, innerKeys.stream().filter(key -> slots.contains(key.slot())).toList());
  }

  /** Runs the translation of a pattern that only tests rows, as in EXISTS and MINUS. */
  Pattern ignoreKeys(Supplier<Pattern> translation) {
    return collectKeys(false, translation).pattern();
  }

  /**
   * Returns the UNION of the results of {@code translations}. If a branch has keys, the rows sort
   * by their branch, and then by its keys.
   */
  Pattern translateUnion(List<Supplier<Pattern>> translations) {
    List<OrderedPattern> branches = new ArrayList<>();
    for (Supplier<Pattern> translation : translations) {
      branches.add(collectKeys(true, translation));
    }
    if (branches.stream().allMatch(branch -> branch.keys().isEmpty())) {
      return Patterns.createUnion(branches.stream().map(OrderedPattern::pattern).toList());
    }
    int indexSlot = createKeySlot(false);
    List<Pattern> patterns = new ArrayList<>();
    for (OrderedPattern branch : branches) {
      Formula index = createFormula(symbols, NodeValue.makeInteger(patterns.size()));
      Pattern pattern = Patterns.createExtend(branch.pattern(), indexSlot, index);
      // Another branch may bind the slot of a key too, but not its copy.
      for (SortKey key : branch.keys()) {
        Formula value = createFormula(symbols, createVariable(key.slot()));
        pattern = Patterns.createExtend(pattern, createKeySlot(key.isDescending()), value);
      }
      patterns.add(pattern);
    }
    return Patterns.createUnion(patterns);
  }

  private int createKeySlot(boolean isDescending) {
    int slot = symbols.createHiddenSlot();
    addKeys(List.of(new SortKey(slot, isDescending)));
    return slot;
  }
}
