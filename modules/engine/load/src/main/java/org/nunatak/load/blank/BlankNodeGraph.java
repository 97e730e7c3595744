package org.nunatak.load.blank;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/**
 * The blank nodes of some distinct quads, numbered in the order of their first occurrence. A cell
 * is an index into the quads. A component consists of the nodes that quads connect.
 */
final class BlankNodeGraph {
  static final int NO_NODE = -1;

  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  @FunctionalInterface
  interface EdgeVisitor {
    /** {@code label} is a hash of the quad's other terms and of both nodes' columns. */
    void visitEdge(int neighbor, long label);
  }

  private final long[] quads;
  private final int[] nodesByCell;

  /** With {@link #firstCells}, a linked list of each node's occurrences. */
  private final int[] nextCells;

  private final int[] firstCells;

  /** A disjoint-set forest of the components. */
  private final int[] parents;

  private final int[] quadCountsByComponent;

  BlankNodeGraph(long[] quads) {
    this.quads = quads;
    Long2IntOpenHashMap nodesById = new Long2IntOpenHashMap();
    nodesByCell = new int[quads.length];
    Arrays.setAll(
        nodesByCell,
        cell ->
            TermIds.isBlank(quads[cell])
                ? nodesById.computeIfAbsent(quads[cell], _ -> nodesById.size())
                : NO_NODE);
    nextCells = new int[quads.length];
    firstCells = new int[nodesById.size()];
    Arrays.fill(firstCells, -1);
    parents = new int[nodesById.size()];
    Arrays.setAll(parents, node -> node);
    for (int cell = 0; cell < quads.length; cell++) {
      int node = nodesByCell[cell];
      if (node != NO_NODE) {
        nextCells[cell] = firstCells[node];
        firstCells[node] = cell;
        int component = findQuadComponent(cell / WIDTH);
        parents[findComponent(node)] = component;
      }
    }
    quadCountsByComponent = new int[nodesById.size()];
    for (int quad = 0; quad < quads.length / WIDTH; quad++) {
      quadCountsByComponent[findQuadComponent(quad)]++;
    }
  }

  int getNodeCount() {
    return firstCells.length;
  }

  /** Returns {@link #NO_NODE} if the term in {@code cell} is not blank. */
  int getNode(int cell) {
    return nodesByCell[cell];
  }

  /** Returns the last cell that holds {@code node}. */
  int getCell(int node) {
    return firstCells[node];
  }

  /**
   * Returns the node that represents the component of {@code quad}, which must have a blank node.
   */
  int findQuadComponent(int quad) {
    int cell = quad * WIDTH;
    while (nodesByCell[cell] == NO_NODE) {
      cell++;
    }
    return findComponent(nodesByCell[cell]);
  }

  int getComponentQuadCount(int node) {
    return quadCountsByComponent[findComponent(node)];
  }

  /** Returns a hash that is equal for two nodes if an isomorphism maps one to the other. */
  long computeSignature(int node) {
    long signature = getComponentQuadCount(node);
    for (int cell = firstCells[node]; cell >= 0; cell = nextCells[cell]) {
      signature += hashOccurrence(cell);
    }
    return signature;
  }

  void visitEdges(int node, EdgeVisitor visitor) {
    for (int cell = firstCells[node]; cell >= 0; cell = nextCells[cell]) {
      for (int column = 0; column < WIDTH; column++) {
        int otherCell = cell - cell % WIDTH + column;
        if (otherCell != cell && nodesByCell[otherCell] != NO_NODE) {
          visitor.visitEdge(
              nodesByCell[otherCell], HashCommon.murmurHash3(hashOccurrence(cell) + column));
        }
      }
    }
  }

  private long hashOccurrence(int cell) {
    long hash = 1;
    for (int column = 0; column < WIDTH; column++) {
      int otherCell = cell - cell % WIDTH + column;
      int node = nodesByCell[otherCell];
      long value = node == NO_NODE ? quads[otherCell] : node == nodesByCell[cell] ? -2 : -3;
      hash = HashCommon.murmurHash3(hash + value);
    }
    return hash;
  }

  private int findComponent(int node) {
    int root = node;
    while (parents[root] != root) {
      parents[root] = parents[parents[root]];
      root = parents[root];
    }
    return root;
  }
}
