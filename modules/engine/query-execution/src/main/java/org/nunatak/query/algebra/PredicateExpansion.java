package org.nunatak.query.algebra;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Comparison;
import org.nunatak.expression.Expression;
import org.nunatak.query.algebra.Pattern.Quad;
import org.nunatak.query.algebra.Pattern.Values;
import org.nunatak.query.table.SlotSet;

/**
 * Gives a triple pattern each of a few listed predicates as a constant, because a restriction of
 * its object can limit the keys only after a constant predicate.
 *
 * <pre>
 * Join(VALUES ?p { :a :b }, ?s ?p ?o)
 *     =>  Union(Join(VALUES ?p { :a }, ?s :a ?o), Join(VALUES ?p { :b }, ?s :b ?o))
 * </pre>
 *
 * <p>A filter {@code ?p IN (:a, :b)} lists predicates too.
 */
final class PredicateExpansion {
  private static final int MAX_PREDICATE_COUNT = 16;

  private PredicateExpansion() {}

  /**
   * Returns the {@code items} of a join with one pattern expanded, or null if there is none to
   * expand.
   */
  static @Nullable List<Pattern> expandItems(List<Pattern> items, List<Condition> conditions) {
    for (int quadIndex = 0; quadIndex < items.size(); quadIndex++) {
      if (!(items.get(quadIndex) instanceof Quad quad)
          || !Operands.isVariable(quad.operands()[Quad.SUBJECT])
          || !Operands.isVariable(quad.operands()[Quad.PREDICATE])
          || streamRestrictions(conditions, quad.operands()[Quad.OBJECT]).findAny().isEmpty()) {
        continue;
      }
      List<Pattern> newItems = new ArrayList<>(items);
      for (int valuesIndex = 0; valuesIndex < items.size(); valuesIndex++) {
        if (items.get(valuesIndex) instanceof Values values && listsPredicates(values, quad)) {
          newItems.set(
              quadIndex,
              Patterns.createUnion(
                  values.rows().stream()
                      .map(row -> createBranch(quad, row[0], List.of()))
                      .toList()));
          newItems.remove(valuesIndex);
          return newItems;
        }
      }
      Restriction list =
          streamRestrictions(conditions, quad.operands()[Quad.PREDICATE])
              .filter(PredicateExpansion::listsConstants)
              .findFirst()
              .orElse(null);
      if (list != null
          && streamRestrictions(conditions, quad.operands()[Quad.SUBJECT])
              .allMatch(subject -> subject.alternatives().isEmpty())) {
        newItems.set(quadIndex, expandList(quad, list));
        return newItems;
      }
    }
    return null;
  }

  private static Stream<Restriction> streamRestrictions(List<Condition> conditions, int slot) {
    CompilationDeadline.countStep();
    return conditions.stream()
        .flatMap(condition ->
            Stream.ofNullable(
                condition instanceof Condition.Computed computed ? computed.restriction() : null))
        .filter(restriction -> restriction.slot() == slot && restriction.kinds().isEmpty());
  }

  private static boolean listsPredicates(Values values, Quad quad) {
    return values.slots().length == 1
        && values.slots()[0] == quad.operands()[Quad.PREDICATE]
        && !values.rows().isEmpty()
        && values.rows().size() <= MAX_PREDICATE_COUNT
        && values.rows().stream().allMatch(row -> Operands.isConstant(row[0]));
  }

  private static boolean listsConstants(Restriction restriction) {
    List<Restriction.Bound> bounds = restriction.alternatives();
    return !bounds.isEmpty()
        && bounds.size() <= MAX_PREDICATE_COUNT
        && bounds.stream()
            .allMatch(bound ->
                bound.comparison() == Comparison.EQUAL
                    && bound.formula() == null
                    && !bound.isOnText());
  }

  /** Two parameters can have the same value, so each branch excludes the predicates before it. */
  private static Pattern expandList(Quad quad, Restriction list) {
    int[] predicates = list.alternatives().stream().mapToInt(Restriction.Bound::operand).toArray();
    List<Pattern> branches = new ArrayList<>();
    for (int index = 0; index < predicates.length; index++) {
      List<Condition> guards =
          index == 0
              ? List.of()
              : List.of(excludeConstants(list.slot(), Arrays.copyOf(predicates, index)));
      branches.add(createBranch(quad, predicates[index], guards));
    }
    return branches.size() == 1 ? branches.getFirst() : Patterns.createUnion(branches);
  }

  private static Condition excludeConstants(int slot, int[] constants) {
    int[] operands = Ints.concat(new int[] {slot}, constants);
    List<Var> variables =
        IntStream.range(0, operands.length)
            .mapToObj(index -> Var.alloc("predicate" + index))
            .toList();
    ExprList members = new ExprList(variables.stream().skip(1).<Expr>map(ExprVar::new).toList());
    Expr source = new E_NotOneOf(new ExprVar(variables.getFirst()), members);
    return new Condition.Computed(
        new Formula(
            source,
            Expression.compile(source, variables::indexOf),
            operands,
            List.of(),
            SlotSet.of(slot),
            Costs.ID_FORMULA),
        null);
  }

  private static Pattern createBranch(Quad quad, int predicate, List<Condition> guards) {
    int[] operands = quad.operands();
    Quad branch =
        Patterns.createQuad(
            operands[Quad.SUBJECT], predicate, operands[Quad.OBJECT], operands[Quad.GRAPH]);
    List<Restriction> restrictions =
        quad.restrictions().stream()
            .filter(restriction -> branch.scope().certain().contains(restriction.slot()))
            .toList();
    Pattern values =
        Patterns.createValues(new int[] {operands[Quad.PREDICATE]}, List.of(new int[] {predicate}));
    return Patterns.createJoin(
        List.of(values, new Quad(branch.operands(), restrictions, branch.scope())), guards);
  }
}
