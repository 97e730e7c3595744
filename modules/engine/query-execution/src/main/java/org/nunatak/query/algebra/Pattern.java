package org.nunatak.query.algebra;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Aggregate;
import org.nunatak.query.table.SlotSet;

/**
 * A node of the logical algebra, over {@link Operands}. {@link Patterns} creates the nodes. There
 * is no projection, because the private variables of a subquery have slots of their own.
 */
public sealed interface Pattern {
  Scope scope();

  /**
   * A triple pattern in a graph.
   *
   * @param operands the subject, predicate, object and graph
   * @param restrictions conditions that an enclosing filter also applies
   */
  record Quad(int[] operands, List<Restriction> restrictions, Scope scope) implements Pattern {
    public static final int SUBJECT = 0;
    public static final int PREDICATE = 1;
    public static final int OBJECT = 2;
    public static final int GRAPH = 3;
  }

  /** The join of any number of patterns, filtered. With no items it has one empty solution. */
  record Join(List<Pattern> items, List<Condition> conditions, Scope scope) implements Pattern {}

  /** OPTIONAL. */
  record LeftJoin(Pattern left, Pattern right, List<Condition> conditions, Scope scope)
      implements Pattern {}

  /** UNION. */
  record Union(List<Pattern> branches, Scope scope) implements Pattern {}

  /** BIND. */
  record Extend(Pattern input, int slot, Formula formula, Scope scope) implements Pattern {
    /** Returns the variable that this copies, if the input always binds it, and else NONE. */
    public int findRenamedSlot() {
      return formula.source().isVariable()
              && input.scope().certain().contains(formula.operands()[0])
          ? formula.operands()[0]
          : Operands.NONE;
    }
  }

  /** VALUES, with one operand per slot in each row. */
  record Values(int[] slots, List<int[]> rows, Scope scope) implements Pattern {
    /**
     * Returns the mean number of rows with one operand in the most selective of {@code keySlots}.
     */
    public double countRowsPerKey(SlotSet keySlots) {
      long keyCount =
          IntStream.range(0, slots.length)
              .filter(column ->
                  keySlots.contains(slots[column]) && scope.certain().contains(slots[column]))
              .mapToLong(column -> rows.stream().mapToInt(row -> row[column]).distinct().count())
              .reduce(1, Math::max);
      return (double) rows.size() / keyCount;
    }
  }

  /** Matches each named graph of the dataset. */
  record GraphName(int operand, Scope scope) implements Pattern {}

  /**
   * A property path under {@code *}, {@code +} or {@code ?}.
   *
   * @param edge one repetition, from {@code fromSlot} to {@code toSlot}
   * @param startNodes binds {@code start} to every node at which a path can begin; null unless both
   *     ends are variables
   * @param nodeTest matches if {@code start} is a node of the graph; null if a zero-length path
   *     matches any term
   * @param firstEdge the first repetition from a constant end, for estimates
   */
  record Closure(
      int start,
      int end,
      int graph,
      Pattern edge,
      int fromSlot,
      int toSlot,
      boolean allowsZeroLength,
      boolean allowsRepetition,
      @Nullable Pattern startNodes,
      @Nullable Pattern nodeTest,
      @Nullable Pattern firstEdge,
      Scope scope)
      implements Pattern {}

  /**
   * SERVICE, with the slot of each of its {@code variables}.
   *
   * @param graphSlots the graph variables for each of whose values the endpoint is called
   * @param inputSlots the variables that earlier patterns or VALUES bind, which restrict the calls
   *     of every plan
   * @param sensitiveVariables the variable of each sensitive slot of {@code scope}
   */
  record Service(
      OpService op,
      int endpoint,
      List<Var> variables,
      int[] slots,
      SlotSet graphSlots,
      SlotSet inputSlots,
      Map<Integer, Var> sensitiveVariables,
      Scope scope)
      implements Pattern {}

  /** Evaluates {@code input} once for each substitution of named graphs for {@code graphSlots}. */
  record PerGraph(Pattern input, SlotSet graphSlots, Scope scope) implements Pattern {}

  /**
   * The solutions of a spool, projected on the possible slots of {@code scope}.
   *
   * @param isDefinition true for the one scan that counts as the parent of the spool's pattern, so
   *     that a traversal visits it once
   */
  record SpoolScan(Spool spool, boolean isDefinition, Scope scope) implements Pattern {}

  /** An operator that needs all solutions of its input, and so ends a subquery. */
  sealed interface Modifier extends Pattern {
    Pattern input();
  }

  /** GROUP BY and aggregates. */
  record Group(Pattern input, int[] keySlots, List<AggregateCall> calls, Scope scope)
      implements Modifier {}

  /**
   * DISTINCT.
   *
   * @param entailedQuad the triple pattern that every solution matches with inference, if any
   */
  record Distinct(Pattern input, int[] slots, @Nullable Quad entailedQuad, Scope scope)
      implements Modifier {}

  /**
   * ORDER BY, OFFSET and LIMIT.
   *
   * @param keys empty if the order is unspecified
   * @param limit {@code Long.MAX_VALUE} if there is none
   */
  record Slice(Pattern input, List<SortKey> keys, long offset, long limit, Scope scope)
      implements Modifier {}

  /** One ORDER BY condition. */
  record SortKey(int slot, boolean isDescending) {}

  /**
   * One aggregate.
   *
   * @param function null for COUNT
   * @param argumentSlots one slot or, if {@code countsRows}, those that make a row distinct
   */
  record AggregateCall(
      int resultSlot,
      @Nullable Aggregate function,
      int[] argumentSlots,
      boolean isDistinct,
      boolean countsRows) {
    /** Returns whether the result is one of the arguments, as for MIN, MAX and SAMPLE. */
    public boolean selectsArgument() {
      return function != null
          && switch (function.kind()) {
            case MIN, MAX, SAMPLE -> true;
            case SUM, AVG, GROUP_CONCAT -> false;
          };
    }

    /** Returns whether one input row may stand for several equal solutions. */
    public boolean acceptsWeights() {
      return ignoresDuplicates() || function == null || sumsAllRows();
    }

    /** Returns whether this is a SUM or AVG without DISTINCT. */
    public boolean sumsAllRows() {
      return !isDistinct
          && function != null
          && (function.kind() == Aggregate.Kind.SUM || function.kind() == Aggregate.Kind.AVG);
    }

    boolean isConcatenation() {
      return function != null && function.kind() == Aggregate.Kind.GROUP_CONCAT;
    }

    /** Returns whether this is a SAMPLE or a GROUP_CONCAT. */
    boolean readsRowOrder() {
      return isConcatenation() || (function != null && function.kind() == Aggregate.Kind.SAMPLE);
    }

    /** Returns this call with a result that does not depend on the order of the rows. */
    AggregateCall ignoreRowOrder() {
      return function == null
          ? this
          : new AggregateCall(
              resultSlot, function.ignoreRowOrder(), argumentSlots, isDistinct, countsRows);
    }

    /** Returns whether the number of copies of a row has no effect on the result. */
    public boolean ignoresDuplicates() {
      return isDistinct || selectsArgument();
    }
  }
}
