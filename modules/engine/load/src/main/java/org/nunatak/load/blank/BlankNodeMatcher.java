package org.nunatak.load.blank;

import static org.nunatak.load.blank.BlankNodeGraph.NO_NODE;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.nunatak.storage.key.IndexOrder;

/**
 * Gives each component of new blank nodes the IDs of an isomorphic stored component, if it finds
 * one. Hashes only propose a pairing; each is verified quad by quad. See journal/replacement.md.
 */
final class BlankNodeMatcher {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  private BlankNodeMatcher() {}

  /**
   * Returns the distinct {@code newQuads}, with distinct IDs for distinct blank nodes. Every quad
   * must have a blank node, and the two arguments must share none.
   */
  static long[] renameNodes(LongArrayList storedQuads, LongArrayList newQuads) {
    long[] sortedStoredQuads = sortDistinctQuads(storedQuads);
    int storedLength = sortedStoredQuads.length;
    long[] quads = Longs.concat(sortedStoredQuads, sortDistinctQuads(newQuads));
    long[] result = Arrays.copyOfRange(quads, storedLength, quads.length);
    BlankNodeGraph graph = new BlankNodeGraph(quads);
    int[] partners = pairNodes(graph, node -> graph.getCell(node) < storedLength);
    for (int cell = storedLength; cell < quads.length; cell++) {
      int node = graph.getNode(cell);
      if (node != NO_NODE && partners[node] != NO_NODE) {
        quads[cell] = quads[graph.getCell(partners[node])];
      }
    }

    int[] storedIndexes = IntStream.range(0, storedLength / WIDTH).toArray();
    IntComparator comparator = createComparator(quads);
    BitSet changedComponents = new BitSet();
    for (int quad = storedIndexes.length; quad < quads.length / WIDTH; quad++) {
      if (IntArrays.binarySearch(storedIndexes, quad, comparator) < 0) {
        changedComponents.set(graph.findQuadComponent(quad));
      }
    }
    for (int quad = storedIndexes.length; quad < quads.length / WIDTH; quad++) {
      if (!changedComponents.get(graph.findQuadComponent(quad))) {
        System.arraycopy(quads, quad * WIDTH, result, quad * WIDTH - storedLength, WIDTH);
      }
    }
    return result;
  }

  /** Returns, for each new node, a stored one whose component has as many quads, if any. */
  private static int[] pairNodes(BlankNodeGraph graph, IntPredicate isStored) {
    NodePartition partition = new NodePartition(graph, isStored);
    int[] partners = new int[graph.getNodeCount()];
    for (int node = 0; node < partners.length; node++) {
      int partner = isStored.test(node) ? NO_NODE : partition.pairNode(node);
      partners[node] =
          partner != NO_NODE
                  && graph.getComponentQuadCount(partner) == graph.getComponentQuadCount(node)
              ? partner
              : NO_NODE;
    }
    return partners;
  }

  private static long[] sortDistinctQuads(LongArrayList quads) {
    int[] order = IntStream.range(0, quads.size() / WIDTH).toArray();
    IntComparator comparator = createComparator(quads.elements());
    IntArrays.mergeSort(order, comparator);
    LongArrayList sortedQuads = new LongArrayList(quads.size());
    for (int index = 0; index < order.length; index++) {
      if (index == 0 || comparator.compare(order[index - 1], order[index]) != 0) {
        sortedQuads.addElements(sortedQuads.size(), quads.elements(), order[index] * WIDTH, WIDTH);
      }
    }
    sortedQuads.trim();
    return sortedQuads.elements();
  }

  /** Returns a comparator of quad indexes. */
  private static IntComparator createComparator(long[] quads) {
    return (first, second) ->
        Arrays.compare(
            quads, first * WIDTH, (first + 1) * WIDTH, quads, second * WIDTH, (second + 1) * WIDTH);
  }
}
