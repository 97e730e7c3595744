package org.nunatak.query.fetch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.apache.jena.vocabulary.RDF;
import org.nunatak.query.access.FetchTree;
import org.nunatak.query.access.Star;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Symbols;
import org.nunatak.query.table.SlotSet;

/**
 * The trees that start from the constants of a query. Those are all constant subjects and VALUES
 * and, for each part of the query that they do not reach, the object that looks most selective.
 * Immutable.
 */
public final class QueryTrees {
  public static final long NO_NODE = -1;

  /** Trees that start from the constant {@code operands}. */
  private record Root(int[] operands, List<TreeTemplate> trees) {}

  /** The constants that are objects, from the most to the least selective kind. */
  private enum ObjectKind {
    RESOURCE,
    LITERAL,
    CLASS
  }

  private final List<Root> roots = new ArrayList<>();

  /** {@code isLiteral} tests the constant operands of any one execution. */
  public QueryTrees(LogicalQuery query, IntPredicate isLiteral) {
    PatternGraph graph = new PatternGraph(query);
    TreeBuilder builder = new TreeBuilder(graph, SlotSet.EMPTY);
    Map<TreeBuilder.Visit, int[]> operandsByVisit = new LinkedHashMap<>();
    for (Edge edge : graph.edges) {
      if (Operands.isConstant(edge.subject)) {
        operandsByVisit.put(
            builder.addRoot(edge.subject, edge.group, edge::equals), new int[] {edge.subject});
      }
    }
    for (PatternGraph.ValueList list : graph.valueLists) {
      // A list of values for a variable that is only an object usually filters it.
      if (graph.edges.stream().anyMatch(edge -> edge.subject == list.slot())) {
        operandsByVisit.put(builder.addRoot(list.slot(), list.group(), _ -> true), list.operands());
      }
    }
    builder.expandVisits();
    for (PatternGraph.ValueList list : graph.valueLists) {
      if (builder.isNewVertex(list.slot(), list.group(), null)) {
        operandsByVisit.put(builder.addRoot(list.slot(), list.group(), _ -> true), list.operands());
        builder.expandVisits();
      }
    }
    Function<Edge, ObjectKind> getKind = edge -> classifyObject(edge, graph.symbols, isLiteral);
    List<Edge> objectEdges =
        graph.edges.stream()
            .filter(edge -> Operands.isConstant(edge.object))
            // A plan starts from a class only if that is small, or is one of a union.
            .filter(edge -> getKind.apply(edge) != ObjectKind.CLASS || edge.group.isInUnion())
            .sorted(
                Comparator.comparing((Edge edge) -> edge.group.isOptional()).thenComparing(getKind))
            .toList();
    for (Edge edge : objectEdges) {
      if (builder.isNewVertex(edge.subject, edge.group, null)) {
        operandsByVisit.put(
            builder.addRoot(edge.object, edge.group, edge::equals), new int[] {edge.object});
        builder.expandVisits();
      }
    }
    operandsByVisit.forEach(
        (visit, operands) -> roots.add(new Root(operands, builder.createTrees(visit))));
  }

  private static ObjectKind classifyObject(Edge edge, Symbols symbols, IntPredicate isLiteral) {
    if (edge.predicates.length == 1
        && RDF.Nodes.type.equals(symbols.findFixedConstant((int) edge.predicates[0]))) {
      return ObjectKind.CLASS;
    }
    return isLiteral.test(edge.object) ? ObjectKind.LITERAL : ObjectKind.RESOURCE;
  }

  /**
   * Returns the first tasks of an execution, or none if its first lookup would do the same.
   *
   * @param constants the ID of each constant operand, or 0 if it is not known yet
   */
  public List<FetchTree.Task> createTasks(long[] constants) {
    List<FetchTree.Task> tasks =
        createTasks(
            constants,
            operand -> {
              long id = Operands.getValue(operand, constants);
              return TreeTemplate.isStored(id) ? id : NO_NODE;
            });
    return tasks.size() == 1 && !tasks.getFirst().tree().hasSuccessors() ? List.of() : tasks;
  }

  /** Returns tasks whose nodes are the results of {@code getNode} that are not {@link #NO_NODE}. */
  public List<FetchTree.Task> createTasks(long[] constants, IntToLongFunction getNode) {
    List<FetchTree.Task> tasks = new ArrayList<>();
    for (Root root : roots) {
      LongArrayList nodes = new LongArrayList(root.operands.length);
      for (int operand : root.operands) {
        long node = getNode.applyAsLong(operand);
        if (node != NO_NODE) {
          nodes.add(node);
        }
      }
      if (!nodes.isEmpty()) {
        long[] sortedNodes = Star.sortDistinct(nodes.toLongArray());
        TreeTemplate.resolveTrees(root.trees, constants)
            .forEach(tree -> addTask(tasks, tree, sortedNodes));
      }
    }
    return List.copyOf(tasks);
  }

  /** Each occurrence of a constant is an operand of its own, but one subject needs one star. */
  private static void addTask(List<FetchTree.Task> tasks, FetchTree tree, long[] nodes) {
    for (int index = 0; index < tasks.size() && tree.isPlainSubjectTree(); index++) {
      FetchTree.Task task = tasks.get(index);
      if (task.tree().isPlainSubjectTree() && Arrays.equals(task.nodes(), nodes)) {
        tasks.set(index, new FetchTree.Task(task.tree().mergeTree(tree), nodes));
        return;
      }
    }
    tasks.add(new FetchTree.Task(tree, nodes));
  }
}
