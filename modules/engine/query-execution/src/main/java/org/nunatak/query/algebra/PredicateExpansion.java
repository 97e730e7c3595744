package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern.Quad;
import org.nunatak.query.algebra.Pattern.Values;

/**
 * Gives a triple pattern each of a few listed predicates as a constant, because a restriction of
 * its object can limit the keys only after a constant predicate.
 *
 * <pre>
 * Join(VALUES ?p { :a :b }, ?s ?p ?o)
 *     =>  Union(Join(VALUES ?p { :a }, ?s :a ?o), Join(VALUES ?p { :b }, ?s :b ?o))
 * </pre>
 */
final class PredicateExpansion {
  private static final int MAX_PREDICATE_COUNT = 16;

  private PredicateExpansion() {}

  /**
   * Returns the {@code items} of a join with one pattern expanded whose object is {@code
   * objectSlot}, or null if there is none to expand.
   */
  static @Nullable List<Pattern> expandItems(List<Pattern> items, int objectSlot) {
    for (int quadIndex = 0; quadIndex < items.size(); quadIndex++) {
      if (!(items.get(quadIndex) instanceof Quad quad)
          || quad.operands()[Quad.OBJECT] != objectSlot
          || !Operands.isVariable(quad.operands()[Quad.SUBJECT])) {
        continue;
      }
      for (int valuesIndex = 0; valuesIndex < items.size(); valuesIndex++) {
        if (items.get(valuesIndex) instanceof Values values && listsPredicates(values, quad)) {
          List<Pattern> newItems = new ArrayList<>(items);
          newItems.set(
              quadIndex,
              Patterns.createUnion(
                  values.rows().stream().map(row -> createBranch(quad, values, row)).toList()));
          newItems.remove(valuesIndex);
          return newItems;
        }
      }
    }
    return null;
  }

  private static boolean listsPredicates(Values values, Quad quad) {
    return values.slots().length == 1
        && values.slots()[0] == quad.operands()[Quad.PREDICATE]
        && !values.rows().isEmpty()
        && values.rows().size() <= MAX_PREDICATE_COUNT
        && values.rows().stream().allMatch(row -> Operands.isConstant(row[0]));
  }

  private static Pattern createBranch(Quad quad, Values values, int[] row) {
    int[] operands = quad.operands();
    Quad branch =
        Patterns.createQuad(
            operands[Quad.SUBJECT], row[0], operands[Quad.OBJECT], operands[Quad.GRAPH]);
    List<Restriction> restrictions =
        quad.restrictions().stream()
            .filter(restriction -> branch.scope().certain().contains(restriction.slot()))
            .toList();
    return JoinFlattening.joinItems(
        Patterns.createValues(values.slots(), List.of(row)),
        new Quad(branch.operands(), restrictions, branch.scope()));
  }
}
