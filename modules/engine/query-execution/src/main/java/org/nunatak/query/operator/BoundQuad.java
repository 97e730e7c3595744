package org.nunatak.query.operator;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.access.ValueRanges;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern.Quad;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.table.Batch;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/** A triple pattern with the constants and dataset of one execution, and its bound variables. */
final class BoundQuad {
  private static final int MAX_SORTED_SCAN_FACTOR = 2;

  final int[] operands;

  /** The positions that hold a variable which the input binds. */
  final int variableMask;

  /** The positions whose value is in {@link #values}. */
  final int constantMask;

  final long[] values = new long[IndexOrder.COLUMN_COUNT];
  final GraphSet graphs;
  final @Nullable ValueRanges ranges;
  private final StatementSource source;

  /** Whether the pattern matches in the merge of {@link #graphs}, and not in each of them. */
  private final boolean isMerge;

  BoundQuad(Quad quad, int variableMask, Bindings bindings) {
    this.operands = quad.operands();
    this.variableMask = variableMask;
    this.source = bindings.source();
    int graph = operands[Quad.GRAPH];
    this.isMerge = graph == Operands.NONE || graph == Operands.ALL_GRAPHS;
    this.graphs = bindings.getGraphs(graph);
    int mask = 0;
    for (int position = 0; position < values.length; position++) {
      if (Operands.isConstant(operands[position])) {
        values[position] = bindings.getConstant(operands[position]);
        mask |= 1 << position;
      }
    }
    if (isMerge && graphs.getOnlyGraph() >= 0) {
      values[Quad.GRAPH] = graphs.getOnlyGraph();
      mask |= 1 << Quad.GRAPH;
    }
    this.constantMask = mask;
    this.ranges =
        variableMask != 0 || quad.restrictions().isEmpty() ? null : bindings.findRanges(quad);
  }

  boolean isConstant(int position) {
    return (constantMask >> position & 1) != 0;
  }

  boolean isBoundVariable(int position) {
    return (variableMask >> position & 1) != 0;
  }

  /** Returns the graphs in which the pattern can match. */
  GraphSet getMatchedGraphs() {
    return isConstant(Quad.GRAPH) ? GraphSet.of(new long[] {values[Quad.GRAPH]}, false) : graphs;
  }

  /** Returns whether the default graph is the merge of several, which may repeat a triple. */
  boolean mergesGraphs() {
    return isMerge && !isConstant(Quad.GRAPH);
  }

  /** Returns whether a constant is absent from the store, or a graph from the dataset. */
  boolean isUnsatisfiable() {
    for (long value : values) {
      if (TermIds.isLocal(value)) {
        return true;
      }
    }
    return graphs.isEmpty()
        || (isConstant(Quad.GRAPH) && !graphs.containsGraph(values[Quad.GRAPH]));
  }

  /** Chooses among the orders that hold all graphs. */
  AccessPath chooseTriplePath(boolean isDense, int sortSlot) {
    int boundMask = variableMask | constantMask;
    int nextPosition = ranges == null ? AccessPath.NO_POSITION : ranges.position();
    for (int position = 0; position < Quad.GRAPH && ranges == null; position++) {
      if (sortSlot != Demand.NO_SLOT && operands[position] == sortSlot) {
        nextPosition = position;
      }
    }
    return AccessPath.choosePath(boundMask, isDense ? constantMask : 0, nextPosition);
  }

  /**
   * Chooses the index. Between the graph-first order and another, the size of the first row's
   * lookup decides, because graphs range from a few statements to most of the store.
   */
  AccessPath choosePath(Batch batch, boolean isDense, int sortSlot) {
    int boundMask = variableMask | constantMask;
    AccessPath path = chooseTriplePath(isDense, sortSlot);
    boolean isInNamedGraphs = !isMerge || values[Quad.GRAPH] != 0;
    // On other nodes, each estimate takes a round, which a subject's statements never repay.
    boolean isRemoteSubject = (boundMask >> Quad.SUBJECT & 1) != 0 && !source.isLocal();
    if (!isInNamedGraphs || !path.competesWithGraphPath(boundMask) || isRemoteSubject) {
      return path;
    }
    AccessPath graphPath = AccessPath.getGraphPath(boundMask);
    if (ranges != null && path.getNextPosition() == ranges.position()) {
      long rowCount =
          source.estimateRowCount(
              path.order(), ValueRanges.getIntervals(ranges, path, path.createPrefix(values)));
      if (rowCount < estimateFirstRow(graphPath, batch)) {
        return path;
      }
    }
    // Runs of the requested order are collapsed or skipped, which repays the other graphs' rows.
    if (variableMask == 0
        && path.prefixLength() == 0
        && sortSlot != Demand.NO_SLOT
        && path.order() != IndexOrder.SPO
        && operands[path.getNextPosition()] == sortSlot
        && estimateFirstRow(path, batch)
            <= MAX_SORTED_SCAN_FACTOR * estimateFirstRow(graphPath, batch)) {
      return path;
    }
    return graphPath.prefixLength() > path.prefixLength()
            || estimateFirstRow(graphPath, batch) <= estimateFirstRow(path, batch)
        ? graphPath
        : path;
  }

  /**
   * Returns whether the constants of the triple precede its variables in the prefix of {@code
   * path}.
   */
  boolean isContiguous(AccessPath path) {
    boolean hasVariable = false;
    for (int column = 0; column < path.prefixLength(); column++) {
      int position = path.order().getQuadColumn(column);
      if (hasVariable && position != Quad.GRAPH && isConstant(position)) {
        return false;
      }
      hasVariable |= isBoundVariable(position);
    }
    return true;
  }

  /** Returns the slots of the variables in the prefix of {@code path}, in key order. */
  int[] getKeySlots(AccessPath path) {
    int[] slots = new int[path.prefixLength()];
    int count = 0;
    for (int column = 0; column < slots.length; column++) {
      int position = path.order().getQuadColumn(column);
      if (isBoundVariable(position)) {
        slots[count++] = operands[position];
      }
    }
    return Arrays.copyOf(slots, count);
  }

  private long estimateFirstRow(AccessPath path, Batch batch) {
    long[] rowValues = values.clone();
    for (int position = 0; position < rowValues.length; position++) {
      if (isBoundVariable(position)) {
        rowValues[position] = batch.getColumn(operands[position])[0];
      }
    }
    return source.estimateRowCounts(path.order(), path.createPrefix(rowValues))[0];
  }
}
