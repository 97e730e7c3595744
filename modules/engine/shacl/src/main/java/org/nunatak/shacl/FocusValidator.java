package org.nunatak.shacl;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.shacl.engine.Target;
import org.apache.jena.shacl.engine.ValidationContext;
import org.apache.jena.shacl.parser.Shape;
import org.apache.jena.shacl.validation.ReportEntry;
import org.apache.jena.shacl.validation.VLib;
import org.apache.jena.system.G;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

/** Validates the focus nodes of one shapes graph that some statements affect. Not thread-safe. */
final class FocusValidator implements AutoCloseable {
  private static final int BATCH_VISIT_COUNT = 512;
  private static final int BYTES_PER_VISIT = 96;

  /** Larger changes fill their rounds anyway, so predicting their reads would gain nothing. */
  private static final int PREDICTED_ADD_LIMIT = 256;

  /** A focus node of a shape in one graph. */
  record Focus(Node shape, long nodeId, long graphId) {}

  /** Receives the results of the focus nodes that do not conform. */
  interface ResultSink {
    /** Returns whether the validation should continue. */
    boolean acceptResults(Focus focus, Collection<ReportEntry> results);
  }

  private record Visit(Dependencies.State state, long nodeId, long graphId) {}

  private final ShapeModel model;
  private final Dependencies dependencies;
  private final Deadline deadline;
  private final MemoryAccount memory;
  private final Set<Visit> knownVisits = new HashSet<>();
  private final Deque<Visit> pendingVisits = new ArrayDeque<>();
  private final Set<Focus> validatedFoci = new HashSet<>();
  private final ListMultimap<Key, Key> addsByPattern = ArrayListMultimap.create();
  private int addCount;
  private boolean isStopped;

  FocusValidator(ShapeModel model, Deadline deadline) {
    this.model = model;
    this.deadline = deadline;
    dependencies = model.dependencies;
    memory = deadline.getMemory().openChild("SHACL validation");
  }

  /** Includes the focus nodes that a change of {@code quad} can invalidate. */
  void addChange(Key quad, boolean isRetraction) {
    if (!isRetraction && addCount++ < PREDICTED_ADD_LIMIT) {
      DataSource.listPatterns(quad).forEach(pattern -> addsByPattern.put(pattern, quad));
    }
    addOrigins(quad, transition -> transition.trigger().matchesChange(isRetraction));
  }

  /** Includes the node that the present {@code quad} may put in a target. */
  void addTarget(Key quad) {
    addOrigins(quad, FocusValidator::selectsTarget);
  }

  static boolean selectsTarget(Dependencies.Transition transition) {
    return transition.trigger() == Dependencies.Trigger.ADDITION
        && !transition.origin().shapes.isEmpty();
  }

  /** Includes the values of sh:targetNode. */
  void addTargetNodes(long graphId) {
    dependencies.statesByTargetNode.forEach(
        (node, state) -> addVisit(state, model.getId(node), graphId));
  }

  private void addOrigins(Key quad, Predicate<Dependencies.Transition> filter) {
    Node constant = model.findConstant(quad.second());
    for (Node predicate : constant == null ? List.of(Node.ANY) : List.of(Node.ANY, constant)) {
      for (Dependencies.Transition transition :
          dependencies.transitionsByPredicate.get(predicate)) {
        if (filter.test(transition)) {
          addOrigin(transition, quad);
        }
      }
    }
  }

  private void addOrigin(Dependencies.Transition transition, Key quad) {
    addVisit(
        transition.origin(), transition.isInverse() ? quad.third() : quad.first(), quad.fourth());
  }

  private void addVisit(Dependencies.State state, long nodeId, long graphId) {
    Visit visit = new Visit(state, nodeId, graphId);
    if (knownVisits.add(visit)) {
      memory.reserveBytes(BYTES_PER_VISIT);
      pendingVisits.add(visit);
      state.includedStates.forEach(included -> addVisit(included, nodeId, graphId));
    }
  }

  /**
   * Validates the included focus nodes in {@code source}, and adds all reads to {@code readSet}.
   *
   * @param knownTerms terms that need no read, by their IDs
   */
  void validateNodes(
      DataSource source, Map<Long, Node> knownTerms, PatternSet readSet, ResultSink sink) {
    while (!pendingVisits.isEmpty() && !isStopped) {
      try (MemoryAccount batchMemory = memory.openChild("SHACL validation")) {
        ReadBatch batch = new ReadBatch(model, source, addsByPattern, readSet, batchMemory);
        knownTerms.forEach(batch::addTerm);
        runBatch(batch, sink);
      }
    }
  }

  private void runBatch(ReadBatch batch, ResultSink sink) {
    List<Visit> incompleteVisits = new ArrayList<>();
    int startedCount = 0;
    while (true) {
      incompleteVisits.removeIf(visit -> tryVisit(visit, batch, sink));
      for (; startedCount < BATCH_VISIT_COUNT && !pendingVisits.isEmpty(); startedCount++) {
        Visit visit = pendingVisits.remove();
        if (!tryVisit(visit, batch, sink)) {
          incompleteVisits.add(visit);
        }
      }
      if (incompleteVisits.isEmpty() || isStopped) {
        return;
      }
      batch.fetchMisses();
    }
  }

  /** Returns false if {@code visit} must be repeated after the next fetch. */
  private boolean tryVisit(Visit visit, ReadBatch batch, ResultSink sink) {
    deadline.checkActive();
    long missCount = batch.getMissCount();
    if (!visit.state.equals(dependencies.targetClassState) || hasTargetSuperclass(visit, batch)) {
      for (Dependencies.Transition transition : visit.state.incomingTransitions) {
        long predicateId = model.getId(transition.predicate());
        Key pattern =
            transition.isInverse()
                ? new Key(visit.nodeId, predicateId, PatternSet.WILDCARD, visit.graphId)
                : new Key(PatternSet.WILDCARD, predicateId, visit.nodeId, visit.graphId);
        batch.findQuads(pattern).forEach(quad -> addOrigin(transition, quad));
      }
    }
    visit.state.shapes.forEach(shape -> validateShape(shape, visit, batch, sink));
    return batch.getMissCount() == missCount;
  }

  private boolean hasTargetSuperclass(Visit visit, ReadBatch batch) {
    Node node = batch.findNode(visit.nodeId);
    return node != null
        && !Collections.disjoint(
            dependencies.targetClasses, G.listSuperClasses(batch.createGraph(visit.graphId), node));
  }

  private void validateShape(Shape shape, Visit visit, ReadBatch batch, ResultSink sink) {
    Focus focus = new Focus(shape.getShapeNode(), visit.nodeId, visit.graphId);
    Node node = validatedFoci.contains(focus) ? null : batch.findNode(visit.nodeId);
    if (node == null) {
      return;
    }
    long missCount = batch.getMissCount();
    Graph graph = batch.createGraph(visit.graphId);
    boolean isTarget =
        visit.state.impliesTarget
            || shape.getTargets().stream().anyMatch(target -> isInTarget(node, target, graph));
    // A node with a property of the shape is probably a target, so its reads share the round of its
    // types.
    boolean isProbableTarget =
        batch.getMissCount() != missCount && !visit.state.equals(dependencies.instanceState);
    if (!isTarget && !isProbableTarget) {
      return;
    }
    ValidationContext context = ValidationContext.create(model.shapes, graph);
    try {
      ScopedValue.where(XPathPatternConstraint.DEADLINE, deadline)
          .run(() -> VLib.validateShape(context, graph, shape, node));
    } catch (StackOverflowError _) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED, "a path of a shape exceeded the stack size");
    }
    if (batch.getMissCount() == missCount) {
      memory.reserveBytes(BYTES_PER_VISIT);
      validatedFoci.add(focus);
      if (context.hasViolation()) {
        isStopped |= !sink.acceptResults(focus, context.generateReport().getEntries());
      }
    }
  }

  /** Jena's own test would read all subclasses of a target class. */
  private static boolean isInTarget(Node node, Target target, Graph graph) {
    return switch (target.getTargetType()) {
      case targetClass, implicitClass ->
          G.allTypesOfNodeRDFS(graph, node).contains(target.getObject());
      default -> VLib.isFocusNode(target, node, graph);
    };
  }

  @Override
  public void close() {
    memory.close();
  }
}
