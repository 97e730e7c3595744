package org.nunatak.query.algebra;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern.AggregateCall;
import org.nunatak.query.algebra.Pattern.Distinct;
import org.nunatak.query.algebra.Pattern.Extend;
import org.nunatak.query.algebra.Pattern.GraphName;
import org.nunatak.query.algebra.Pattern.Group;
import org.nunatak.query.algebra.Pattern.Join;
import org.nunatak.query.algebra.Pattern.LeftJoin;
import org.nunatak.query.algebra.Pattern.Quad;
import org.nunatak.query.algebra.Pattern.Slice;
import org.nunatak.query.algebra.Pattern.SortKey;
import org.nunatak.query.algebra.Pattern.Union;
import org.nunatak.query.algebra.Pattern.Values;
import org.nunatak.query.table.SlotSet;

/** Creates patterns with their scopes, without rewriting them. */
public final class Patterns {
  /** The pattern with one solution that binds nothing. */
  static final Pattern UNIT = new Join(List.of(), List.of(), Scope.EMPTY);

  private Patterns() {}

  static Quad createQuad(int subject, int predicate, int object, int graph) {
    SlotSet slots = SlotSet.of(subject, predicate, object, graph);
    return new Quad(
        new int[] {subject, predicate, object, graph}, List.of(), Scope.ofLeaf(slots, slots));
  }

  static Quad replaceSlot(Quad quad, int slot, int replacement) {
    int[] operands = Arrays.stream(quad.operands()).map(o -> o == slot ? replacement : o).toArray();
    return createQuad(operands[0], operands[1], operands[2], operands[3]);
  }

  public static Pattern createJoin(List<Pattern> items, List<Condition> conditions) {
    if (items.size() == 1 && conditions.isEmpty()) {
      return items.getFirst();
    }
    Scope scope = Scope.EMPTY;
    for (Pattern item : items) {
      scope = scope.joinScope(item.scope());
    }
    return new Join(
        List.copyOf(items),
        List.copyOf(conditions),
        addMinusOperands(scope.readSlots(getSlots(conditions)), conditions));
  }

  static LeftJoin createLeftJoin(Pattern left, Pattern right, List<Condition> conditions) {
    Scope scope =
        left.scope()
            .combineScope(right.scope(), left.scope().certain())
            .readSlots(right.scope().possible().union(getSlots(conditions)));
    return new LeftJoin(left, right, List.copyOf(conditions), addMinusOperands(scope, conditions));
  }

  /** An enclosing EXISTS also substitutes the variables that only the right of a MINUS has. */
  private static Scope addMinusOperands(Scope scope, List<Condition> conditions) {
    Scope result = scope;
    for (Condition condition : conditions) {
      if (condition instanceof Condition.Existence(PatternTest test, _)
          && test.overlapSlots() != null) {
        SlotSet slots = test.findSensitiveSlots();
        result = result.addSensitiveSlots(slots).mentionSlots(slots);
      }
    }
    return result;
  }

  static Union createUnion(List<Pattern> alternatives) {
    List<Pattern> branches = new ArrayList<>();
    Scope scope = alternatives.getFirst().scope();
    for (Pattern alternative : alternatives) {
      branches.addAll(alternative instanceof Union union ? union.branches() : List.of(alternative));
      Scope other = alternative.scope();
      scope = scope.combineScope(other, scope.certain().intersect(other.certain()));
    }
    return new Union(List.copyOf(branches), scope);
  }

  static Extend createExtend(Pattern input, int slot, Formula formula) {
    SlotSet target = SlotSet.of(slot);
    boolean isAlwaysBound =
        formula.source().isConstant()
            || (formula.source().isVariable()
                && input.scope().certain().containsAll(formula.slots()));
    Scope scope = input.scope().joinScope(Scope.ofLeaf(SlotSet.EMPTY, target));
    scope = scope.readSlots(formula.slots());
    if (isAlwaysBound) {
      scope =
          new Scope(
              scope.certain().union(target),
              scope.possible(),
              scope.unboundEndpoints(),
              scope.mentioned(),
              scope.hidden(),
              scope.sensitive());
    }
    return new Extend(input, slot, formula, scope);
  }

  static Values createValues(int[] slots, List<int[]> rows) {
    int[] certainSlots =
        IntStream.range(0, slots.length)
            .filter(column -> rows.stream().allMatch(row -> row[column] != Operands.NONE))
            .map(column -> slots[column])
            .toArray();
    return new Values(slots, rows, Scope.ofLeaf(SlotSet.of(certainSlots), SlotSet.of(slots)));
  }

  public static GraphName createGraphName(int operand) {
    return new GraphName(operand, Scope.ofLeaf(SlotSet.of(operand), SlotSet.of(operand)));
  }

  static Group createGroup(Pattern input, int[] keySlots, List<AggregateCall> calls) {
    SlotSet keys = SlotSet.of(keySlots);
    SlotSet output =
        keys.intersect(input.scope().possible())
            .add(calls.stream().mapToInt(AggregateCall::resultSlot).toArray());
    SlotSet arguments = SlotSet.EMPTY;
    for (AggregateCall call : calls) {
      arguments = arguments.add(call.argumentSlots());
    }
    Scope scope = input.scope().readSlots(arguments.union(keys)).projectSlots(output, keys);
    return new Group(input, keys.toArray(), List.copyOf(calls), scope);
  }

  public static Distinct createDistinct(Pattern input, SlotSet slots) {
    return createDistinct(input, slots, null);
  }

  static Distinct createDistinct(Pattern input, SlotSet slots, @Nullable Quad entailedQuad) {
    SlotSet output = slots.intersect(input.scope().possible());
    return new Distinct(
        input, output.toArray(), entailedQuad, input.scope().projectSlots(output, output));
  }

  static Slice createSlice(Pattern input, List<SortKey> keys, long offset, long limit) {
    SlotSet keySlots = SlotSet.of(keys.stream().mapToInt(SortKey::slot).toArray());
    Scope scope =
        input.scope().readSlots(keySlots).projectSlots(input.scope().possible(), SlotSet.EMPTY);
    return new Slice(input, List.copyOf(keys), offset, limit, scope);
  }

  static Pattern createPerGraph(Pattern input, SlotSet graphSlots) {
    Scope scope = input.scope().joinScope(Scope.ofLeaf(graphSlots, graphSlots));
    return new Pattern.PerGraph(
        input, graphSlots, scope.projectSlots(scope.possible(), graphSlots));
  }

  static Pattern createSpoolDefinition(Spool spool) {
    Scope scope = spool.getPattern().scope();
    return new Pattern.SpoolScan(
        spool, true, createSpoolScope(spool, scope.possible()).mentionSlots(scope.mentioned()));
  }

  static Pattern createSpoolReference(Spool spool, SlotSet slots) {
    return new Pattern.SpoolScan(spool, false, createSpoolScope(spool, slots));
  }

  private static Scope createSpoolScope(Spool spool, SlotSet slots) {
    Scope scope = spool.getPattern().scope();
    return Scope.ofLeaf(scope.certain().intersect(slots), scope.getBindableSlots().intersect(slots))
        .mentionSlots(spool.getParameterSlots())
        .addSensitiveSlots(spool.getParameterSlots());
  }

  /** Returns the slots that {@code conditions} read. */
  public static SlotSet getSlots(List<Condition> conditions) {
    SlotSet slots = SlotSet.EMPTY;
    for (Condition condition : conditions) {
      slots = slots.union(condition.getSlots());
    }
    return slots;
  }

  /** Returns the variables that are the endpoint of a SERVICE in {@code pattern}. */
  public static SlotSet findEndpointSlots(Pattern pattern) {
    IntList endpoints = new IntArrayList();
    visitPatterns(
        pattern,
        inner -> {
          if (inner instanceof Pattern.Service service) {
            endpoints.add(service.endpoint());
          }
        });
    return SlotSet.of(endpoints.toIntArray());
  }

  /** Passes every triple pattern in {@code pattern} to {@code consumer}. */
  public static void visitQuads(Pattern pattern, Consumer<Quad> consumer) {
    visitPatterns(
        pattern,
        visited -> {
          if (visited instanceof Quad quad) {
            consumer.accept(quad);
          }
        });
  }

  /** Returns whether {@code pattern} or a pattern in it satisfies {@code predicate}. */
  public static boolean containsPattern(Pattern pattern, Predicate<Pattern> predicate) {
    boolean[] isFound = {false};
    visitPatterns(pattern, visited -> isFound[0] = isFound[0] || predicate.test(visited));
    return isFound[0];
  }

  /** Visits {@code pattern} and every pattern in it, including those of EXISTS expressions. */
  public static void visitPatterns(Pattern pattern, Consumer<Pattern> consumer) {
    consumer.accept(pattern);
    List<@Nullable Pattern> children = new ArrayList<>();
    List<Condition> conditions = List.of();
    switch (pattern) {
      case Join join -> {
        children.addAll(join.items());
        conditions = join.conditions();
      }
      case LeftJoin join -> {
        children.addAll(List.of(join.left(), join.right()));
        conditions = join.conditions();
      }
      case Union union -> children.addAll(union.branches());
      case Extend extend -> {
        children.add(extend.input());
        extend.formula().tests().forEach(test -> children.add(test.pattern()));
      }
      case Pattern.Closure closure ->
          Collections.addAll(
              children,
              closure.edge(),
              closure.startNodes(),
              closure.nodeTest(),
              closure.firstEdge());
      case Pattern.PerGraph perGraph -> children.add(perGraph.input());
      case Pattern.Modifier modifier -> children.add(modifier.input());
      case Pattern.SpoolScan scan ->
          children.add(scan.isDefinition() ? scan.spool().getPattern() : null);
      case Quad _, Values _, GraphName _, Pattern.Service _ -> {}
    }
    for (Condition condition : conditions) {
      switch (condition) {
        case Condition.Computed computed ->
            computed.formula().tests().forEach(test -> children.add(test.pattern()));
        case Condition.Existence existence -> children.add(existence.test().pattern());
      }
    }
    for (Pattern child : children) {
      if (child != null) {
        visitPatterns(child, consumer);
      }
    }
  }
}
