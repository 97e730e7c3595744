package org.nunatak.query.column;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.gateway.context.Column;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;
import org.nunatak.query.algebra.Symbols;

/** Finds triple patterns whose predicates have the terms that a query decodes or looks up. */
final class TermColumnFinder {
  /**
   * The subjects or objects of the constant {@code predicateOperand}. A lower rank has fewer terms,
   * as far as the query shows.
   */
  record TermColumn(int predicateOperand, Column.Kind kind, int rank) {}

  private static final int OBJECT_RANK = 0;
  private static final int SUBJECT_RANK = 1;

  /**
   * A predicate with a fixed object, such as a class, is often one that nearly all subjects have.
   */
  private static final int CLASSIFIED_SUBJECT_RANK = 4;

  private final Symbols symbols;

  private TermColumnFinder(Symbols symbols) {
    this.symbols = symbols;
  }

  static List<TermColumn> findColumns(LogicalQuery query) {
    Set<Integer> slots = new TreeSet<>(Ints.asList(query.resultSlots()));
    Set<Integer> parameters = new TreeSet<>();
    Patterns.visitPatterns(
        query.pattern(), pattern -> listDecodedSlots(pattern).forEach(slots::add));
    Patterns.visitQuads(
        query.pattern(),
        quad ->
            Arrays.stream(quad.operands())
                .filter(query.symbols()::isParameter)
                .forEach(parameters::add));
    TermColumnFinder finder = new TermColumnFinder(query.symbols());
    // Each occurrence of a constant is a parameter of its own, and most queries have one constant.
    List<TermColumn> columns =
        new ArrayList<>(
            chooseSmallest(
                parameters.stream().map(operand -> finder.findSources(query.pattern(), operand))));
    slots.forEach(slot -> columns.addAll(finder.findSources(query.pattern(), slot)));
    return columns;
  }

  private static IntStream listDecodedSlots(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Join join -> listComputedSlots(join.conditions());
      case Pattern.LeftJoin join -> listComputedSlots(join.conditions());
      case Pattern.Extend extend -> Arrays.stream(extend.formula().slots().toArray());
      case Pattern.Slice slice -> slice.keys().stream().mapToInt(Pattern.SortKey::slot);
      case Pattern.Group group ->
          group.calls().stream()
              .filter(call -> call.function() != null)
              .flatMapToInt(call -> Arrays.stream(call.argumentSlots()));
      default -> IntStream.empty();
    };
  }

  private static IntStream listComputedSlots(List<Condition> conditions) {
    return conditions.stream()
        .filter(Condition.Computed.class::isInstance)
        .flatMapToInt(condition -> Arrays.stream(condition.getSlots().toArray()));
  }

  /** Returns columns that together have the values of {@code operand} in {@code pattern}. */
  private List<TermColumn> findSources(Pattern pattern, int operand) {
    return switch (pattern) {
      case Pattern.Quad quad -> findInQuad(quad.operands(), operand);
      case Pattern.Join join ->
          chooseSmallest(join.items().stream().map(item -> findSources(item, operand)));
      case Pattern.LeftJoin join -> {
        List<TermColumn> left = findSources(join.left(), operand);
        yield left.isEmpty() ? findSources(join.right(), operand) : left;
      }
      case Pattern.Union union ->
          union.branches().stream()
              .flatMap(branch -> findSources(branch, operand).stream())
              .toList();
      case Pattern.Closure closure when operand == closure.start() ->
          findSources(closure.edge(), closure.fromSlot());
      case Pattern.Closure closure when operand == closure.end() ->
          findSources(closure.edge(), closure.toSlot());
      case Pattern.Extend extend -> findSources(extend.input(), operand);
      case Pattern.PerGraph perGraph -> findSources(perGraph.input(), operand);
      case Pattern.SpoolScan scan when scan.isDefinition() ->
          findSources(scan.spool().getPattern(), operand);
      case Pattern.Modifier modifier -> findSources(modifier.input(), operand);
      default -> List.of();
    };
  }

  private List<TermColumn> findInQuad(int[] operands, int operand) {
    int predicate = operands[Pattern.Quad.PREDICATE];
    int object = operands[Pattern.Quad.OBJECT];
    if (!Operands.isConstant(predicate)
        || (operand != object && operand != operands[Pattern.Quad.SUBJECT])) {
      return List.of();
    }
    boolean isClassified = Operands.isConstant(object) && !symbols.isParameter(object);
    return List.of(
        operand == object
            ? new TermColumn(predicate, Column.Kind.OBJECT_TERMS, OBJECT_RANK)
            : new TermColumn(
                predicate,
                Column.Kind.SUBJECT_TERMS,
                isClassified ? CLASSIFIED_SUBJECT_RANK : SUBJECT_RANK));
  }

  private static List<TermColumn> chooseSmallest(Stream<List<TermColumn>> alternatives) {
    return alternatives
        .filter(columns -> !columns.isEmpty())
        .min(Comparator.comparingInt(columns -> columns.stream().mapToInt(TermColumn::rank).sum()))
        .orElse(List.of());
  }
}
