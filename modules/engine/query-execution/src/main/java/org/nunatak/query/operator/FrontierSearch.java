package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchSlicer;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.KeyGroups;
import org.nunatak.query.table.RowTable;

/**
 * A breadth-first search from many sources at once, along the edges that a pipeline returns. The
 * table of visited (source, node) pairs is also the queue, since it keeps insertion order.
 */
final class FrontierSearch {
  private final PipelineDriver driver;
  private final Pattern.Closure closure;
  private final int fromSlot;
  private final int toSlot;
  private final Operator edges;
  private final KeyGroups sources = new KeyGroups();
  private final Batch frontier;
  private final long[][] visitedColumns = new long[2][];
  private final long[][] pairColumns = new long[2][];
  private RowTable visited;
  private long[] sourceGraphs = Buffers.NO_LONGS;
  private long[] hashes = Buffers.NO_LONGS;
  private int[] pairIndexes = Buffers.NO_INTS;

  /** The source nodes, until their edges have been followed. */
  private long @Nullable [] pendingSources;

  /** The sources, by group, whose nodes need not be expanded any more. */
  private final BitSet retiredSources = new BitSet();

  private int expandedCount;
  private long work;

  FrontierSearch(
      PipelineDriver driver, Pattern.Closure closure, Pipeline edgePipeline, boolean isForward) {
    this.driver = driver;
    this.closure = closure;
    this.fromSlot = isForward ? closure.fromSlot() : closure.toSlot();
    this.toSlot = isForward ? closure.toSlot() : closure.fromSlot();
    this.frontier = driver.getExecution().createBatch();
    this.visited = new RowTable(driver.getExecution().getMemory(), 2);
    this.edges =
        new BatchSlicer(driver, 1, driver.createNestedChain(edgePipeline, this::visitTargets));
  }

  /** Returns the input rows, with one group per source. */
  KeyGroups getSources() {
    return sources;
  }

  /** Returns the pairs of a source number, from 1, and a node that it reaches. */
  RowTable getVisited() {
    return visited;
  }

  long getWork() {
    return work;
  }

  /** Starts from {@code nodes}, which has one element per row of {@code input}. */
  void startSearch(Batch input, long[] nodes) {
    boolean hasGraphVariable = Operands.isVariable(closure.graph());
    sources.groupRows(
        hasGraphVariable
            ? new long[][] {nodes, input.getColumn(closure.graph())}
            : new long[][] {nodes},
        input.getRowCount());
    int count = sources.getGroupCount();
    if (visited.getRowCount() > 0) {
      visited.close();
      visited = new RowTable(driver.getExecution().getMemory(), 2);
    }
    expandedCount = 0;
    retiredSources.clear();
    work = count;
    if (hasGraphVariable) {
      sourceGraphs = Buffers.ensureLength(sourceGraphs, count);
      Buffers.gatherValues(
          input.getColumn(closure.graph()), sources.getFirstRows(), count, sourceGraphs, 0);
    }
    long[] sourceNodes = new long[count];
    Buffers.gatherValues(nodes, sources.getFirstRows(), count, sourceNodes, 0);
    if (closure.allowsZeroLength()) {
      addPairs(Batch.ROW_NUMBERS, sourceNodes, count);
      expandedCount = count;
    }
    pendingSources = sourceNodes;
  }

  boolean isExhausted() {
    return pendingSources == null
        && (!closure.allowsRepetition() || expandedCount == visited.getRowCount());
  }

  /** Follows the edges of one batch of nodes. The search must not be exhausted. */
  void expandFrontier() {
    long[] sourceNodes = pendingSources;
    if (sourceNodes != null) {
      pendingSources = null;
      followEdges(Batch.ROW_NUMBERS, sourceNodes, sourceNodes.length);
      return;
    }
    int count = Math.min(Batch.MAX_ROW_COUNT, visited.getRowCount() - expandedCount);
    visited.getRows().readRows(expandedCount, count, visitedColumns);
    expandedCount += count;
    int activeCount = retiredSources.isEmpty() ? count : removeRetiredPairs(count);
    if (activeCount > 0) {
      followEdges(visitedColumns[0], visitedColumns[1], activeCount);
    }
  }

  private int removeRetiredPairs(int count) {
    int activeCount = 0;
    for (int row = 0; row < count; row++) {
      visitedColumns[0][activeCount] = visitedColumns[0][row];
      visitedColumns[1][activeCount] = visitedColumns[1][row];
      activeCount += retiredSources.get((int) visitedColumns[0][row] - 1) ? 0 : 1;
    }
    return activeCount;
  }

  /** Stops the search from each source that has none of {@code openRows}. */
  void retireSources(BitSet openRows) {
    int[] groupsByRow = getGroupsByRow();
    retiredSources.set(0, sources.getGroupCount());
    openRows.stream().forEach(row -> retiredSources.clear(groupsByRow[row]));
  }

  /** Returns the group of the source of each input row. */
  int[] getGroupsByRow() {
    int[] groupsByRow = new int[sources.getGroupEnd(sources.getGroupCount() - 1)];
    for (int group = 0; group < sources.getGroupCount(); group++) {
      for (int i = sources.getGroupStart(group); i < sources.getGroupEnd(group); i++) {
        groupsByRow[sources.getSortedRows()[i]] = group;
      }
    }
    return groupsByRow;
  }

  /** Returns the groups of the sources that have a node left to expand. */
  BitSet findUnfinishedSources() {
    BitSet groups = new BitSet();
    if (pendingSources != null) {
      groups.set(0, sources.getGroupCount());
    } else if (closure.allowsRepetition()) {
      for (int row = expandedCount; row < visited.getRowCount(); row++) {
        groups.set((int) visited.getRows().getValue(row, 0) - 1);
      }
    }
    return groups;
  }

  private void followEdges(long[] sourceNumbers, long[] nodes, int count) {
    frontier.setColumn(Batch.ROW_NUMBER_SLOT, sourceNumbers);
    frontier.setColumn(fromSlot, nodes);
    if (Operands.isVariable(closure.graph())) {
      long[] graphs = new long[count];
      Arrays.setAll(graphs, row -> sourceGraphs[(int) sourceNumbers[row] - 1]);
      frontier.setColumn(closure.graph(), graphs);
    }
    frontier.setRowCount(count);
    edges.pushBatch(frontier);
  }

  private boolean visitTargets(Batch batch) {
    addPairs(batch.getColumn(Batch.ROW_NUMBER_SLOT), batch.getColumn(toSlot), batch.getRowCount());
    work += batch.getRowCount();
    return true;
  }

  private void addPairs(long[] sourceNumbers, long[] nodes, int count) {
    pairColumns[0] = sourceNumbers;
    pairColumns[1] = nodes;
    hashes = RowTable.hashRows(pairColumns, count, hashes);
    pairIndexes = Buffers.ensureLength(pairIndexes, count);
    visited.insertRows(pairColumns, hashes, Batch.ALL_ROWS, 0, count, pairIndexes);
  }
}
