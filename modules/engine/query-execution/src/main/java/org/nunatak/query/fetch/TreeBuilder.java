package org.nunatak.query.fetch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.Star;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;
import org.nunatak.storage.key.IndexOrder;

/** Derives trees from a {@link PatternGraph}, breadth-first and whatever the join order is. */
public final class TreeBuilder {
  /** Bounds the size of a request. */
  private static final int MAX_VISIT_COUNT = 32;

  /** The arrival of a tree at a variable or a constant. */
  static final class Visit {
    private final int vertex;
    private final @Nullable Visit parent;
    private final Group group;

    /** The edges that may be read from the vertex. */
    private final Predicate<Edge> edgeFilter;

    private final List<Step> steps = new ArrayList<>();

    private Visit(int vertex, @Nullable Visit parent, Group group, Predicate<Edge> edgeFilter) {
      this.vertex = vertex;
      this.parent = parent;
      this.group = group;
      this.edgeFilter = edgeFilter;
    }

    /** Returns whether one solution can pass through both visits. */
    private boolean isCompatible(Visit other) {
      return isCompatible(other.group) && (other.parent == null || isCompatible(other.parent));
    }

    private boolean isCompatible(Group other) {
      return group.isCompatible(other) && (parent == null || parent.isCompatible(other));
    }
  }

  /** The reading of an edge, and the visit of its other end if that is new. */
  private record Step(Edge edge, boolean isForward, @Nullable Visit target) {}

  private final PatternGraph graph;
  private final SlotSet boundSlots;
  private final List<Visit> visits = new ArrayList<>();
  private int expandedCount;

  TreeBuilder(PatternGraph graph, SlotSet boundSlots) {
    this.graph = graph;
    this.boundSlots = boundSlots;
  }

  /**
   * Returns the trees of the nodes that a plan looks up for {@code quad}, without the edges that
   * lead back to {@code boundSlots} or to constants.
   */
  public static List<TreeTemplate> buildLookupTrees(
      PatternGraph graph, Pattern.Quad quad, boolean isForward, SlotSet boundSlots) {
    for (Edge start : graph.edges) {
      if (start.quad != null && Arrays.equals(start.quad.operands(), quad.operands())) {
        int vertex = isForward ? start.subject : start.object;
        TreeBuilder builder = new TreeBuilder(graph, boundSlots);
        // Another union may have bound the vertex, and a later one starts its own trees.
        Visit visit =
            builder.addRoot(
                vertex,
                start.group.getRoot(),
                edge ->
                    Operands.isConstant(vertex)
                        ? edge.equals(start)
                        : edge.group.sharesUnionsWith(start.group)
                            && (builder.isUnbound(edge.subject) || builder.isUnbound(edge.object)));
        builder.expandVisits();
        return builder.createTrees(visit);
      }
    }
    return List.of();
  }

  private boolean isUnbound(int operand) {
    return Operands.isVariable(operand) && !boundSlots.contains(operand);
  }

  Visit addRoot(int vertex, Group group, Predicate<Edge> edgeFilter) {
    visits.add(new Visit(vertex, null, group, edgeFilter));
    return visits.getLast();
  }

  /** Returns whether a tree may be the first to bind {@code vertex} for {@code group}. */
  boolean isNewVertex(int vertex, Group group, @Nullable Visit from) {
    if (!isUnbound(vertex) || visits.size() >= MAX_VISIT_COUNT) {
      return false;
    }
    for (Visit visit : visits) {
      if (visit.vertex == vertex
          && visit.group.getOptionalRoot().encloses(group)
          && visit.isCompatible(group)
          && (from == null || from.isCompatible(visit))) {
        return false;
      }
    }
    return true;
  }

  void expandVisits() {
    for (; expandedCount < visits.size(); expandedCount++) {
      Visit visit = visits.get(expandedCount);
      for (Edge edge : graph.edges) {
        if ((edge.subject == visit.vertex || edge.object == visit.vertex) && mayRead(visit, edge)) {
          addStep(visit, edge);
        }
      }
    }
  }

  /** The nodes that an optional group binds do not restrict the patterns around it. */
  private static boolean mayRead(Visit visit, Edge edge) {
    Group optionalRoot = edge.group.getOptionalRoot();
    Group visitRoot = visit.group.getOptionalRoot();
    return visit.edgeFilter.test(edge)
        && visit.isCompatible(edge.group)
        && (optionalRoot.equals(visitRoot) || !optionalRoot.encloses(visitRoot));
  }

  private void addStep(Visit visit, Edge edge) {
    boolean isForward = edge.subject == visit.vertex;
    int other = isForward ? edge.object : edge.subject;
    // The POS order keeps the subjects of different predicates apart.
    if (!isForward && edge.predicates.length > 1) {
      return;
    }
    Visit target = null;
    if (isNewVertex(other, edge.group, visit)) {
      target = new Visit(other, visit, edge.group, next -> !next.equals(edge));
      visits.add(target);
    }
    // An edge between two known nodes is tested in the star of its subject.
    if (target != null || isForward) {
      visit.steps.add(new Step(edge, isForward, target));
    }
  }

  /** Returns the trees that start from the nodes of an expanded {@code visit}. */
  List<TreeTemplate> createTrees(Visit visit) {
    List<TreeTemplate> trees = new ArrayList<>();
    List<Step> outgoing = listOutgoingSteps(visit);
    if (!outgoing.isEmpty()) {
      trees.add(createSubjectTree(visit.vertex, outgoing, Buffers.NO_LONGS, List.of()));
    }
    trees.addAll(createOtherTrees(visit));
    return trees;
  }

  private static List<Step> listOutgoingSteps(Visit visit) {
    return visit.steps.stream().filter(step -> step.isForward && !step.edge.isPath()).toList();
  }

  /** Returns the trees of the incoming edges and the paths of {@code visit}. */
  private List<TreeTemplate> createOtherTrees(Visit visit) {
    List<TreeTemplate> trees = new ArrayList<>();
    for (Step step : visit.steps) {
      Edge edge = step.edge;
      if (step.isForward && !edge.isPath()) {
        continue;
      }
      // A forward path reads the star of each node that it reaches together with its next edges.
      List<TreeTemplate> targetTrees =
          step.target == null
              ? List.of()
              : step.isForward ? createOtherTrees(step.target) : createTrees(step.target);
      List<TreeTemplate.Branch> branches = createBranches(edge, targetTrees);
      if (step.isForward) {
        List<Step> targetSteps = step.target == null ? List.of() : listOutgoingSteps(step.target);
        trees.add(createSubjectTree(edge.object, targetSteps, edge.predicates, branches));
      } else {
        Star star =
            new Star(edge.predicates, edge.isPath() ? edge.predicates : Buffers.NO_LONGS, false);
        trees.add(
            new TreeTemplate(
                edge.hasVariablePredicate() ? IndexOrder.OSP : IndexOrder.POS,
                star,
                List.of(),
                branches));
      }
      if (edge.allowsZeroLength) {
        trees.addAll(targetTrees);
      }
    }
    return trees;
  }

  private static List<TreeTemplate.Branch> createBranches(Edge edge, List<TreeTemplate> trees) {
    List<TreeTemplate.Branch> branches = new ArrayList<>();
    for (TreeTemplate tree : trees) {
      for (long predicate :
          edge.hasVariablePredicate() ? new long[] {Operands.NONE} : edge.predicates) {
        branches.add(new TreeTemplate.Branch((int) predicate, tree));
      }
    }
    return branches;
  }

  private TreeTemplate createSubjectTree(
      int vertex, List<Step> steps, long[] pathPredicates, List<TreeTemplate.Branch> pathBranches) {
    LongArrayList predicates = new LongArrayList(pathPredicates);

    List<TreeTemplate.Branch> branches = new ArrayList<>(pathBranches);
    List<Edge> followedEdges = new ArrayList<>();
    for (Step step : steps) {
      predicates.addElements(predicates.size(), step.edge.predicates);
      List<TreeTemplate> trees = step.target == null ? List.of() : createTrees(step.target);
      branches.addAll(createBranches(step.edge, trees));
      if (!trees.isEmpty()) {
        followedEdges.add(step.edge);
      }
    }
    boolean hasAllPredicates = steps.stream().anyMatch(step -> step.edge.hasVariablePredicate());
    return new TreeTemplate(
        IndexOrder.SPO,
        new Star(
            hasAllPredicates ? Buffers.NO_LONGS : predicates.toLongArray(),
            pathPredicates,
            graph.resultSlots.contains(vertex)),
        pathBranches.isEmpty() ? listRequiredEdges(steps, followedEdges) : List.of(),
        branches);
  }

  private static List<Pattern.Quad> listRequiredEdges(List<Step> steps, List<Edge> followedEdges) {
    List<Pattern.Quad> quads = new ArrayList<>();
    for (Step step : followedEdges.isEmpty() ? List.<Step>of() : steps) {
      Edge edge = step.edge;
      if (!edge.hasVariablePredicate()
          && !followedEdges.equals(List.of(edge))
          && followedEdges.stream().allMatch(followed -> edge.group.encloses(followed.group))) {
        quads.add(requireNonNull(edge.quad));
      }
    }
    return quads;
  }
}
