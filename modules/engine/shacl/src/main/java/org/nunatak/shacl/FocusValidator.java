package org.nunatak.shacl;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.jena.graph.Node;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.Deadline;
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
    boolean acceptResults(Focus focus, ShapeEvaluator.Results results);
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
  private final Map<Long, ClassHierarchy> hierarchiesByGraph = new HashMap<>();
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
        ReadBatch batch =
            new ReadBatch(model, source, addsByPattern, readSet, batchMemory, deadline);
        knownTerms.forEach(batch::addTerm);
        runBatch(
            batch,
            new ShapeEvaluator(model, batch, this::getHierarchy, batchMemory, deadline),
            sink);
      }
    }
  }

  private ClassHierarchy getHierarchy(long graphId) {
    return hierarchiesByGraph.computeIfAbsent(graphId, id -> new ClassHierarchy(id, memory));
  }

  private void runBatch(ReadBatch batch, ShapeEvaluator evaluator, ResultSink sink) {
    List<Visit> incompleteVisits = new ArrayList<>();
    int startedCount = 0;
    while (true) {
      incompleteVisits.removeIf(visit -> tryVisit(visit, batch, evaluator, sink));
      for (; startedCount < BATCH_VISIT_COUNT && !pendingVisits.isEmpty(); startedCount++) {
        Visit visit = pendingVisits.remove();
        if (!tryVisit(visit, batch, evaluator, sink)) {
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
  private boolean tryVisit(
      Visit visit, ReadBatch batch, ShapeEvaluator evaluator, ResultSink sink) {
    deadline.checkActive();
    long missCount = batch.getMissCount();
    if (!visit.state.equals(dependencies.targetClassState)
        || dependencies.targetClasses.stream()
            .anyMatch(target -> evaluator.isSubclass(visit.nodeId, target, visit.graphId))) {
      for (Dependencies.Transition transition : visit.state.incomingTransitions) {
        batch
            .findQuads(visit.nodeId, transition.predicate(), !transition.isInverse(), visit.graphId)
            .forEach(quad -> addOrigin(transition, quad));
      }
    }
    visit.state.shapes.forEach(shape -> validateShape(shape, visit, batch, evaluator, sink));
    return batch.getMissCount() == missCount;
  }

  private void validateShape(
      Shape shape, Visit visit, ReadBatch batch, ShapeEvaluator evaluator, ResultSink sink) {
    Focus focus = new Focus(shape.node, visit.nodeId, visit.graphId);
    if (validatedFoci.contains(focus)) {
      return;
    }
    long missCount = batch.getMissCount();
    boolean isTarget =
        visit.state.impliesTarget
            || model.targetsByShape.getOrDefault(shape, List.of()).stream()
                .anyMatch(target -> isInTarget(visit, target, batch, evaluator));
    // A node with a property of the shape is probably a target, so its reads share the round of its
    // types.
    boolean isProbableTarget =
        batch.getMissCount() != missCount && !visit.state.equals(dependencies.instanceState);
    if (!isTarget && !isProbableTarget) {
      return;
    }
    ShapeEvaluator.Verdict verdict = evaluator.evaluateShape(shape, visit.nodeId, visit.graphId);
    if (batch.getMissCount() == missCount) {
      memory.reserveBytes(BYTES_PER_VISIT);
      validatedFoci.add(focus);
      if (verdict != ShapeEvaluator.Verdict.CONFORMING) {
        isStopped |=
            !sink.acceptResults(focus, evaluator.getResults(shape, visit.nodeId, visit.graphId));
      }
    }
  }

  private boolean isInTarget(
      Visit visit, ShapeGraph.Target target, ReadBatch batch, ShapeEvaluator evaluator) {
    if (target.parameter().equals(SHACL.targetNode)) {
      return visit.nodeId == model.getId(target.value());
    }
    if (target.parameter().equals(SHACL.targetClass)) {
      return evaluator.isInstance(visit.nodeId, target.value(), visit.graphId);
    }
    boolean isInverse = target.parameter().equals(SHACL.targetObjectsOf);
    return !batch.findQuads(visit.nodeId, target.value(), isInverse, visit.graphId).isEmpty();
  }

  @Override
  public void close() {
    memory.close();
  }
}
