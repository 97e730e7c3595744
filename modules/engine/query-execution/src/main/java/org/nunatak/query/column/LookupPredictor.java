package org.nunatak.query.column;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.nunatak.gateway.context.Column;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Patterns;

/** Predicts the columns of statements that a query looks up, without statistics or a plan. */
final class LookupPredictor {
  /** A column in terms of operands. */
  record Lookup(int predicate, Column.Kind kind, int object) {
    Column resolveColumn(long[] constants) {
      return new Column(
          Operands.getValue(predicate, constants),
          kind,
          kind == Column.Kind.ONE_OBJECT ? Operands.getValue(object, constants) : 0);
    }
  }

  private final Set<Integer> boundSlots = new HashSet<>();
  private final List<Pattern.Closure> closures = new ArrayList<>();
  private final List<int[]> remainingQuads = new ArrayList<>();

  private LookupPredictor() {}

  /** Follows the patterns from the query's constants. Returns nothing if one would need a scan. */
  static List<Lookup> predictLookups(LogicalQuery query) {
    LookupPredictor predictor = new LookupPredictor();
    Patterns.visitPatterns(query.pattern(), predictor::addPattern);
    List<Lookup> lookups = new ArrayList<>();
    while (!predictor.remainingQuads.isEmpty()) {
      for (Pattern.Closure closure : predictor.closures) {
        predictor.bindTogether(closure.start(), closure.fromSlot());
        predictor.bindTogether(closure.end(), closure.toSlot());
      }
      Optional<int[]> bySubject = predictor.findQuad(Pattern.Quad.SUBJECT, predictor::isBound);
      int[] quad =
          bySubject
              .or(() -> predictor.findQuad(Pattern.Quad.OBJECT, query.symbols()::isParameter))
              .or(() -> predictor.findQuad(Pattern.Quad.OBJECT, predictor.boundSlots::contains))
              .orElse(null);
      if (quad == null) {
        return List.of();
      }
      predictor.remainingQuads.remove(quad);
      Arrays.stream(quad).filter(Operands::isVariable).forEach(predictor.boundSlots::add);
      if (Operands.isConstant(quad[Pattern.Quad.PREDICATE])) {
        int object = quad[Pattern.Quad.OBJECT];
        Column.Kind subjectKind =
            Operands.isConstant(object) && !query.symbols().isParameter(object)
                ? Column.Kind.ONE_OBJECT
                : Column.Kind.BY_SUBJECT;
        lookups.add(
            new Lookup(
                quad[Pattern.Quad.PREDICATE],
                bySubject.isPresent() ? subjectKind : Column.Kind.BY_OBJECT,
                object));
      }
    }
    return List.copyOf(lookups);
  }

  private void addPattern(Pattern pattern) {
    switch (pattern) {
      case Pattern.Quad quad -> remainingQuads.add(quad.operands());
      case Pattern.Closure closure -> closures.add(closure);
      case Pattern.Values values -> boundSlots.addAll(Ints.asList(values.slots()));
      default -> {}
    }
  }

  private void bindTogether(int operand, int slot) {
    if (isBound(operand) || isBound(slot)) {
      IntStream.of(operand, slot).filter(Operands::isVariable).forEach(boundSlots::add);
    }
  }

  private boolean isBound(int operand) {
    return Operands.isConstant(operand) || boundSlots.contains(operand);
  }

  private Optional<int[]> findQuad(int position, IntPredicate filter) {
    return remainingQuads.stream().filter(quad -> filter.test(quad[position])).findFirst();
  }
}
