package org.nunatak.query.fetch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nunatak.query.algebra.Condition;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.PatternTest;
import org.nunatak.query.algebra.Symbols;
import org.nunatak.query.table.SlotSet;

/** The triple patterns of a query, as edges between its variables and constants. Immutable. */
public final class PatternGraph {
  /** Later patterns are left out, because deriving trees takes quadratic time. */
  private static final int MAX_EDGE_COUNT = 128;

  private static final int MAX_DEPTH = 32;
  private static final int MAX_VALUE_COUNT = 256;

  /** Most levels have fewer nodes than this, so such a LIMIT seldom spares a lookup. */
  private static final int MIN_IGNORED_LIMIT = 20;

  /** A variable that VALUES binds to the constant {@code operands}. */
  record ValueList(int slot, int[] operands, Group group) {}

  final List<Edge> edges = new ArrayList<>();
  final List<ValueList> valueLists = new ArrayList<>();
  final SlotSet resultSlots;
  final Symbols symbols;

  public PatternGraph(LogicalQuery query) {
    resultSlots = SlotSet.of(query.resultSlots());
    symbols = query.symbols();
    addPattern(query.pattern(), Group.createRoot(), 0);
  }

  private void addPattern(Pattern pattern, Group group, int outerDepth) {
    int depth = outerDepth + 1;
    if (edges.size() >= MAX_EDGE_COUNT || depth > MAX_DEPTH) {
      return;
    }
    switch (pattern) {
      case Pattern.Quad quad -> edges.add(new Edge(quad, group));
      case Pattern.Join join -> {
        join.items().forEach(item -> addPattern(item, group, depth));
        addConditions(join.conditions(), group, depth);
      }
      case Pattern.LeftJoin join -> {
        addPattern(join.left(), group, depth);
        Group optional = group.createOptional();
        addPattern(join.right(), optional, depth);
        addConditions(join.conditions(), optional, depth);
      }
      case Pattern.Union union -> {
        List<Group> branches =
            group.createBranches(Math.min(union.branches().size(), MAX_EDGE_COUNT));
        for (int index = 0; index < branches.size(); index++) {
          addPattern(union.branches().get(index), branches.get(index), depth);
        }
      }
      case Pattern.Extend extend -> {
        addPattern(extend.input(), group, depth);
        addTests(extend.formula().tests(), group, depth);
      }
      case Pattern.Values values -> addValues(values, group);
      case Pattern.Closure closure -> addPath(closure, group);
      case Pattern.Slice slice ->
          addPattern(
              slice.input(),
              slice.limit() >= MIN_IGNORED_LIMIT ? group : Group.createRoot(),
              depth);
      case Pattern.Modifier modifier -> addPattern(modifier.input(), group, depth);
      case Pattern.PerGraph perGraph -> addPattern(perGraph.input(), group, depth);
      case Pattern.SpoolScan scan when scan.isDefinition() ->
          addPattern(scan.spool().getPattern(), Group.createRoot(), depth);
      case Pattern.GraphName _, Pattern.Service _, Pattern.SpoolScan _ -> {}
    }
  }

  private void addConditions(List<Condition> conditions, Group group, int depth) {
    for (Condition condition : conditions) {
      addTests(
          switch (condition) {
            case Condition.Computed computed -> computed.formula().tests();
            case Condition.Existence existence -> List.of(existence.test());
          },
          group,
          depth);
    }
  }

  private void addTests(List<PatternTest> tests, Group group, int depth) {
    tests.forEach(test -> addPattern(test.pattern(), group.createOptional(), depth));
  }

  private void addValues(Pattern.Values values, Group group) {
    for (int column = 0;
        column < values.slots().length && values.rows().size() <= MAX_VALUE_COUNT;
        column++) {
      int index = column;
      int[] operands = values.rows().stream().mapToInt(row -> row[index]).toArray();
      if (Arrays.stream(operands).allMatch(Operands::isConstant)) {
        valueLists.add(new ValueList(values.slots()[column], operands, group));
      }
    }
  }

  /** Adds a path whose repetition is one triple pattern, or a union of those in one direction. */
  private void addPath(Pattern.Closure closure, Group group) {
    List<Pattern> steps =
        closure.edge() instanceof Pattern.Union union ? union.branches() : List.of(closure.edge());
    LongArrayList forward = new LongArrayList();
    LongArrayList backward = new LongArrayList();
    for (Pattern step : steps) {
      if (step instanceof Pattern.Quad quad
          && Operands.isConstant(quad.operands()[Pattern.Quad.PREDICATE])) {
        boolean isForward = quad.operands()[Pattern.Quad.SUBJECT] == closure.fromSlot();
        (isForward ? forward : backward).add(quad.operands()[Pattern.Quad.PREDICATE]);
      }
    }
    boolean isZeroLength = closure.allowsZeroLength();
    if (closure.allowsRepetition() && forward.size() == steps.size()) {
      edges.add(
          new Edge(closure.start(), forward.toLongArray(), closure.end(), isZeroLength, group));
    } else if (closure.allowsRepetition() && backward.size() == steps.size()) {
      edges.add(
          new Edge(closure.end(), backward.toLongArray(), closure.start(), isZeroLength, group));
    }
  }
}
