package org.nunatak.query.operator;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.algebra.Pattern.Quad;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;

/** Checks the parts of a triple pattern that an index prefix does not cover. */
final class StatementFilter {
  private static final int NO_COLUMN = -1;

  private final BoundQuad quad;
  private final AccessPath path;

  /** The key columns that must equal their constant. */
  private int constantColumns;

  /** The key columns that must equal the value of their variable in the input row. */
  private int inputColumns;

  /** The key columns that must equal an earlier one, which has the same variable. */
  private int repeatedColumns;

  /** The key column that must be in the graph set. */
  private int graphColumn = NO_COLUMN;

  /** The prefix index and the triple of the last row that matched, when graphs are merged. */
  private final long @Nullable [] previousRow;

  private int[] selectedRows = Buffers.NO_INTS;
  private long lastContainedGraph = -1;

  StatementFilter(BoundQuad quad, AccessPath path) {
    this.quad = quad;
    this.path = path;
    this.previousRow = quad.mergesGraphs() ? new long[IndexOrder.COLUMN_COUNT] : null;
    for (int column = path.prefixLength(); column < IndexOrder.COLUMN_COUNT; column++) {
      int position = path.order().getQuadColumn(column);
      if (quad.isConstant(position)) {
        constantColumns |= 1 << column;
      } else if (quad.isBoundVariable(position)) {
        inputColumns |= 1 << column;
      } else {
        graphColumn = position == Quad.GRAPH ? column : graphColumn;
        repeatedColumns |= findFirstOccurrence(column) != column ? 1 << column : 0;
      }
    }
  }

  /** Returns the bit set of the key columns that the checks read. */
  int getCheckedColumns() {
    if (previousRow != null || repeatedColumns != 0) {
      return -1 << path.prefixLength();
    }
    return constantColumns | inputColumns | (graphColumn == NO_COLUMN ? 0 : 1 << graphColumn);
  }

  /** Returns whether {@link #matchesInput} can be false. */
  boolean dependsOnInput() {
    return inputColumns != 0
        || (quad.isBoundVariable(Quad.GRAPH) && quad.graphs.graphIds() != null);
  }

  /** Returns whether only the last key column, the graph, decides that a statement matches. */
  boolean checksOnlyGraph() {
    return path.order().getQuadColumn(Quad.GRAPH) == Quad.GRAPH
        && (constantColumns & ~(1 << Quad.GRAPH)) == 0
        && repeatedColumns == 0
        && !dependsOnInput();
  }

  void startRead() {
    if (previousRow != null) {
      previousRow[IndexOrder.COLUMN_COUNT - 1] = -1;
    }
  }

  /**
   * Removes the statements that match no input row from all arrays, and returns the number that
   * remain.
   */
  int removeMismatches(
      long[][] columns, int[] prefixIndexes, long @Nullable [] omittedCounts, int count) {
    if (repeatedColumns == 0
        && hasAllConstants(columns, count)
        && (graphColumn == NO_COLUMN || tryAcceptGraphs(columns, prefixIndexes, count))) {
      return count;
    }
    selectedRows = Buffers.ensureLength(selectedRows, count);
    int candidateCount = selectConstants(columns, count);
    boolean checksRows = graphColumn != NO_COLUMN || repeatedColumns != 0;
    int selectedCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      int row = selectedRows[index];
      if (!checksRows
          || (matchesPattern(columns, row) && !repeatsTriple(columns, prefixIndexes[row], row))) {
        prefixIndexes[selectedCount] = prefixIndexes[row];
        selectedRows[selectedCount++] = row;
      }
    }
    for (long[] column : columns) {
      if (column != null) {
        Buffers.gatherValues(column, selectedRows, selectedCount, column, 0);
      }
    }
    if (omittedCounts != null) {
      Buffers.gatherValues(omittedCounts, selectedRows, selectedCount, omittedCounts, 0);
    }
    return selectedCount;
  }

  boolean matchesInput(long[][] columns, int row, Batch input, int inputRow) {
    for (int bits = inputColumns; bits != 0; bits &= bits - 1) {
      int column = Integer.numberOfTrailingZeros(bits);
      if (columns[column][row] != input.getColumn(getOperand(column))[inputRow]) {
        return false;
      }
    }
    return !quad.isBoundVariable(Quad.GRAPH)
        || containsGraph(input.getColumn(quad.operands[Quad.GRAPH])[inputRow]);
  }

  /** Stores the rows that have all constants in {@link #selectedRows}, and returns their number. */
  private int selectConstants(long[][] columns, int count) {
    int[] rows = Batch.ALL_ROWS;
    int selectedCount = count;
    for (int bits = constantColumns; bits != 0; bits &= bits - 1) {
      int column = Integer.numberOfTrailingZeros(bits);
      long expected = quad.values[path.order().getQuadColumn(column)];
      long[] values = columns[column];
      int keptCount = 0;
      for (int i = 0; i < selectedCount; i++) {
        int row = rows[i];
        selectedRows[keptCount] = row;
        keptCount += (int) (((values[row] ^ expected) - 1) >>> 63);
      }
      rows = selectedRows;
      selectedCount = keptCount;
    }
    if (constantColumns == 0) {
      System.arraycopy(rows, 0, selectedRows, 0, count);
    }
    return selectedCount;
  }

  private boolean hasAllConstants(long[][] columns, int count) {
    long difference = 0;
    for (int bits = constantColumns; bits != 0; bits &= bits - 1) {
      int column = Integer.numberOfTrailingZeros(bits);
      long expected = quad.values[path.order().getQuadColumn(column)];
      long[] values = columns[column];
      for (int row = 0; row < count; row++) {
        difference |= values[row] ^ expected;
      }
    }
    return difference == 0;
  }

  private boolean matchesPattern(long[][] columns, int row) {
    for (int bits = repeatedColumns; bits != 0; bits &= bits - 1) {
      int column = Integer.numberOfTrailingZeros(bits);
      if (columns[column][row] != columns[findFirstOccurrence(column)][row]) {
        return false;
      }
    }
    return graphColumn == NO_COLUMN || containsGraph(columns[graphColumn][row]);
  }

  private boolean containsGraph(long graphId) {
    if (graphId != lastContainedGraph && !quad.graphs.containsGraph(graphId)) {
      return false;
    }
    lastContainedGraph = graphId;
    return true;
  }

  /** Returns true only if no row is excluded by its graph or repeats a triple. */
  private boolean tryAcceptGraphs(long[][] columns, int[] prefixIndexes, int count) {
    long[] graphIds = columns[graphColumn];
    if (previousRow != null && count > 0) {
      // Within one graph, only the first row can repeat a triple.
      if (!Arrays.equals(graphIds, 0, count - 1, graphIds, 1, count)
          || !containsGraph(graphIds[0])
          || equalsTriple(previousRow, columns, prefixIndexes[0], 0)) {
        return false;
      }
      copyTriple(previousRow, columns, prefixIndexes[count - 1], count - 1);
      return true;
    }
    for (int row = 0; row < count; row++) {
      if (!containsGraph(graphIds[row])) {
        return false;
      }
    }
    return true;
  }

  /** The graph is the last key column, so the copies of a triple are adjacent. */
  private boolean repeatsTriple(long[][] columns, int prefixIndex, int row) {
    long[] previous = previousRow;
    if (previous == null) {
      return false;
    }
    boolean isRepeated = equalsTriple(previous, columns, prefixIndex, row);
    copyTriple(previous, columns, prefixIndex, row);
    return isRepeated;
  }

  private boolean equalsTriple(long[] triple, long[][] columns, int prefixIndex, int row) {
    boolean isEqual = triple[Quad.GRAPH] == prefixIndex;
    for (int column = path.prefixLength(); column < Quad.GRAPH; column++) {
      isEqual &= triple[column] == columns[column][row];
    }
    return isEqual;
  }

  private void copyTriple(long[] triple, long[][] columns, int prefixIndex, int row) {
    triple[Quad.GRAPH] = prefixIndex;
    for (int column = path.prefixLength(); column < Quad.GRAPH; column++) {
      triple[column] = columns[column][row];
    }
  }

  private int findFirstOccurrence(int column) {
    int first = path.prefixLength();
    while (getOperand(first) != getOperand(column)) {
      first++;
    }
    return first;
  }

  private int getOperand(int column) {
    return quad.operands[path.order().getQuadColumn(column)];
  }
}
