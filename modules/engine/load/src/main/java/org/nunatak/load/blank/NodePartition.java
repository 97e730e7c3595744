package org.nunatak.load.blank;

import static org.nunatak.load.blank.BlankNodeGraph.NO_NODE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Divides stored and new blank nodes into classes that their statements cannot distinguish. This is
 * Hopcroft's partition refinement, so all calls together visit each edge a logarithmic number of
 * times.
 */
final class NodePartition {
  private final BlankNodeGraph graph;
  private final IntPredicate isStored;
  private final int[] classesByNode;
  private final int[] classSizes;

  /** Each class has two doubly linked lists: of its stored nodes, and of its new ones. */
  private final int[] listHeads;

  private final int[] nextNodes;
  private final int[] previousNodes;
  private int classCount = 1;

  /** The classes whose neighbors must still be split by their edges to them. */
  private final IntArrayList pendingClasses = new IntArrayList();

  private final boolean[] isPending;
  private final IntArrayList markedNodes = new IntArrayList();
  private final boolean[] isMarked;
  private final long[] signatures;

  NodePartition(BlankNodeGraph graph, IntPredicate isStored) {
    this.graph = graph;
    this.isStored = isStored;
    int nodeCount = graph.getNodeCount();
    classesByNode = new int[nodeCount];
    classSizes = new int[nodeCount];
    listHeads = new int[2 * nodeCount];
    Arrays.fill(listHeads, NO_NODE);
    nextNodes = new int[nodeCount];
    previousNodes = new int[nodeCount];
    isPending = new boolean[nodeCount];
    isMarked = new boolean[nodeCount];
    signatures = new long[nodeCount];
    for (int node = 0; node < nodeCount; node++) {
      addNode(node, 0);
      markNode(node, graph.computeSignature(node));
    }
    addPendingClass(0);
    refineClasses();
  }

  /**
   * Returns a stored node of the class of {@code newNode}, or {@code NO_NODE}. The two then get a
   * class of their own, so no stored node is returned twice, and their neighbors are paired
   * accordingly.
   */
  int pairNode(int newNode) {
    int storedNode = listHeads[2 * classesByNode[newNode]];
    if (storedNode != NO_NODE) {
      markNode(storedNode, 0);
      markNode(newNode, 0);
      refineClasses();
    }
    return storedNode;
  }

  private void refineClasses() {
    splitMarkedNodes();
    while (!pendingClasses.isEmpty()) {
      int splitter = pendingClasses.popInt();
      isPending[splitter] = false;
      for (int list = 2 * splitter; list < 2 * splitter + 2; list++) {
        for (int node = listHeads[list]; node != NO_NODE; node = nextNodes[node]) {
          graph.visitEdges(node, this::markNode);
        }
      }
      splitMarkedNodes();
    }
  }

  private void markNode(int node, long label) {
    if (!isMarked[node]) {
      isMarked[node] = true;
      signatures[node] = 0;
      markedNodes.add(node);
    }
    signatures[node] += label;
  }

  /** Separates the marked nodes from the others of their classes, and by their signatures. */
  private void splitMarkedNodes() {
    markedNodes.unstableSort(this::compareNodes);
    for (int start = 0, end = 1; start < markedNodes.size(); start = end++) {
      while (end < markedNodes.size()
          && compareNodes(markedNodes.getInt(start), markedNodes.getInt(end)) == 0) {
        end++;
      }
      splitClass(markedNodes.subList(start, end));
    }
    markedNodes.forEach(node -> isMarked[node] = false);
    markedNodes.clear();
  }

  private int compareNodes(int first, int second) {
    int order = Integer.compare(classesByNode[first], classesByNode[second]);
    return order != 0 ? order : Long.compare(signatures[first], signatures[second]);
  }

  private void splitClass(IntList nodes) {
    int oldClass = classesByNode[nodes.getInt(0)];
    if (nodes.size() == classSizes[oldClass]) {
      return;
    }
    int newClass = classCount++;
    nodes.forEach(node -> {
      removeNode(node);
      addNode(node, newClass);
    });
    // The edges to one part of a processed class follow from those to the other.
    addPendingClass(
        isPending[oldClass] || classSizes[newClass] <= classSizes[oldClass] ? newClass : oldClass);
  }

  private void addPendingClass(int classIndex) {
    isPending[classIndex] = true;
    pendingClasses.push(classIndex);
  }

  private void addNode(int node, int classIndex) {
    classesByNode[node] = classIndex;
    classSizes[classIndex]++;
    int nextNode = listHeads[getList(node)];
    listHeads[getList(node)] = node;
    previousNodes[node] = NO_NODE;
    nextNodes[node] = nextNode;
    if (nextNode != NO_NODE) {
      previousNodes[nextNode] = node;
    }
  }

  private void removeNode(int node) {
    classSizes[classesByNode[node]]--;
    if (previousNodes[node] == NO_NODE) {
      listHeads[getList(node)] = nextNodes[node];
    } else {
      nextNodes[previousNodes[node]] = nextNodes[node];
    }
    if (nextNodes[node] != NO_NODE) {
      previousNodes[nextNodes[node]] = previousNodes[node];
    }
  }

  private int getList(int node) {
    return 2 * classesByNode[node] + (isStored.test(node) ? 0 : 1);
  }
}
