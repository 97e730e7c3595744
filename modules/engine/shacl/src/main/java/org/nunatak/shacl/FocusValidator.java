package org.nunatak.shacl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.shacl.ShapeEvaluator.Scope;
import org.nunatak.shacl.ShapeEvaluator.Verdict;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * Validates the focus nodes of one shapes graph that some statements affect. It walks backward from
 * the statements along the {@link Dependencies}. A focus node with many values waits for the end of
 * that walk, which has then passed through exactly the values that need a validation. Not
 * thread-safe.
 */
final class FocusValidator implements AutoCloseable {
  private static final int BATCH_VISIT_COUNT = 512;
  private static final int BYTES_PER_VISIT = 96;
  private static final int BYTES_PER_AFFECTED_QUAD = 256;

  /** Larger changes fill their rounds anyway, so predicting their reads would gain nothing. */
  private static final int PREDICTED_ADD_LIMIT = 256;

  /** With more retracted subclass links, each counts as a change of the hierarchy. */
  private static final int RETRACTED_LINK_LIMIT = 64;

  /** A focus node of a shape in one graph. */
  record Focus(Node shape, long nodeId, long graphId) {}

  /** Receives the results of the focus nodes that do not conform. */
  interface ResultSink {
    /** Returns whether the validation should continue. */
    boolean acceptResults(Focus focus, ShapeEvaluator.Results results);
  }

  /** Work that is repeated until it has no miss. */
  private sealed interface Task {}

  private record Visit(Dependencies.State state, long nodeId, long graphId) implements Task {}

  /** A changed rdfs:subClassOf statement, which may start the walk from its subject. */
  private record ClassLink(Dependencies.Transition transition, Key quad) implements Task {}

  private record LargeFocus(Shape shape, long nodeId, long graphId) implements Task {}

  private final ShapeModel model;
  private final Dependencies dependencies;
  private final @Nullable SampleSource samples;
  private final boolean hasAllChanges;
  private final Deadline deadline;
  private final MemoryAccount memory;
  private final Set<Visit> knownVisits = new HashSet<>();
  private final Deque<Task> pendingTasks = new ArrayDeque<>();

  /** The value is whether the changes may have put the node into the shape's target. */
  private final Map<LargeFocus, Boolean> largeFoci = new LinkedHashMap<>();

  private final SetMultimap<Key, Key> affectedQuadsByPattern = HashMultimap.create();
  private final Set<Long> detachedClassIds = new HashSet<>();
  private final Set<Focus> validatedFoci = new HashSet<>();
  private final ListMultimap<Key, Key> addsByPattern = ArrayListMultimap.create();
  private final Map<Long, ClassHierarchy> hierarchiesByGraph = new HashMap<>();
  private final Map<Long, Node> namesByReachedGraph = new HashMap<>();
  private int addCount;
  private boolean addsClassLinks;
  private boolean isWalkComplete;
  private boolean isStopped;

  /** {@code samples} is present if the changes are all those of one write to valid data. */
  FocusValidator(ShapeModel model, @Nullable SampleSource samples, Deadline deadline) {
    hasAllChanges = samples != null;
    // A sample, and the values that the walk has passed, would be those of one graph only.
    this.samples = model.references.isEmpty() ? samples : null;
    this.model = model;
    this.deadline = deadline;
    dependencies = model.dependencies;
    memory = deadline.getMemory().openChild("SHACL validation");
  }

  /**
   * Includes the focus nodes, of all data graphs, that a change of a reference graph can
   * invalidate.
   */
  void addReferenceChange(Key quad, boolean isRetraction) {
    addChange(ReferenceGraphs.replaceGraph(quad, ReferenceGraphs.ANY_GRAPH), isRetraction);
  }

  /** Returns the name of a data graph that the walk from a reference graph has reached, or null. */
  @Nullable Node findReachedGraph(long graphId) {
    return namesByReachedGraph.get(graphId);
  }

  /** Includes the focus nodes that a change of {@code quad} can invalidate. */
  void addChange(Key quad, boolean isRetraction) {
    if (!isRetraction
        && quad.fourth() != ReferenceGraphs.ANY_GRAPH
        && addCount++ < PREDICTED_ADD_LIMIT) {
      DataSource.listPatterns(quad).forEach(pattern -> addsByPattern.put(pattern, quad));
    }
    boolean isClassLink = quad.second() == model.getId(RDFS.Nodes.subClassOf);
    addsClassLinks |= isClassLink && !isRetraction;
    if (isClassLink && isRetraction && detachedClassIds.size() <= RETRACTED_LINK_LIMIT) {
      detachedClassIds.add(quad.first());
    }
    forEachTransition(
        quad,
        transition -> {
          if (!transition.trigger().matchesChange(isRetraction)
              || (quad.fourth() == ReferenceGraphs.ANY_GRAPH && selectsTarget(transition))) {
            return;
          }
          // A page of a load or of a difference lacks the other retracted links.
          if (hasAllChanges && !transition.origin().namedClasses.isEmpty()) {
            memory.reserveBytes(BYTES_PER_VISIT);
            pendingTasks.add(new ClassLink(transition, quad));
          } else if (isRetraction) {
            addOrigin(transition, quad);
          } else {
            followQuad(transition, quad);
          }
        });
  }

  /** Includes the node that the present {@code quad} may put in a target. */
  void addTarget(Key quad) {
    forEachTransition(
        quad,
        transition -> {
          if (selectsTarget(transition)) {
            addOrigin(transition, quad);
          }
        });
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

  private void forEachTransition(Key quad, Consumer<Dependencies.Transition> action) {
    Node constant = model.findConstant(quad.second());
    for (Node predicate : constant == null ? List.of(Node.ANY) : List.of(Node.ANY, constant)) {
      dependencies.transitionsByPredicate.get(predicate).forEach(action);
    }
  }

  /** Walks backward through the present {@code quad}, whose value is thus affected. */
  private void followQuad(Dependencies.Transition transition, Key quad) {
    boolean isInverse = transition.isInverse();
    long nodeId = isInverse ? quad.third() : quad.first();
    if (samples != null
        && affectedQuadsByPattern.put(
            ReadBatch.createPattern(
                model, nodeId, transition.predicate(), isInverse, quad.fourth()),
            quad)) {
      memory.reserveBytes(BYTES_PER_AFFECTED_QUAD);
    }
    addOrigin(transition, quad);
  }

  private void addOrigin(Dependencies.Transition transition, Key quad) {
    addVisit(
        transition.origin(), transition.isInverse() ? quad.third() : quad.first(), quad.fourth());
  }

  private void addVisit(Dependencies.State state, long nodeId, long graphId) {
    Visit visit = new Visit(state, nodeId, graphId);
    if (knownVisits.add(visit)) {
      memory.reserveBytes(BYTES_PER_VISIT);
      pendingTasks.add(visit);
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
    while (!pendingTasks.isEmpty() && !isStopped) {
      try (MemoryAccount batchMemory = memory.openChild("SHACL validation")) {
        ReadBatch batch =
            new ReadBatch(model, source, samples, addsByPattern, readSet, batchMemory, deadline);
        knownTerms.forEach(batch::addTerm);
        runBatch(
            batch,
            new ShapeEvaluator(
                model, batch, this::getHierarchy, affectedQuadsByPattern, batchMemory, deadline),
            sink);
      }
    }
  }

  private ClassHierarchy getHierarchy(long graphId) {
    return hierarchiesByGraph.computeIfAbsent(graphId, id -> new ClassHierarchy(id, memory));
  }

  private void runBatch(ReadBatch batch, ShapeEvaluator evaluator, ResultSink sink) {
    List<Task> incompleteTasks = new ArrayList<>();
    int startedCount = 0;
    while (true) {
      incompleteTasks.removeIf(task -> tryTask(task, batch, evaluator, sink));
      for (; startedCount < BATCH_VISIT_COUNT && !pendingTasks.isEmpty(); startedCount++) {
        Task task = pendingTasks.remove();
        if (!tryTask(task, batch, evaluator, sink)) {
          incompleteTasks.add(task);
        }
      }
      if (incompleteTasks.isEmpty() && pendingTasks.isEmpty() && !isWalkComplete) {
        isWalkComplete = true;
        pendingTasks.addAll(largeFoci.keySet());
      } else if (incompleteTasks.isEmpty() || isStopped) {
        return;
      } else {
        batch.fetchMisses();
      }
    }
  }

  /** Returns false if {@code task} must be repeated after the next fetch. */
  private boolean tryTask(Task task, ReadBatch batch, ShapeEvaluator evaluator, ResultSink sink) {
    deadline.checkActive();
    long missCount = batch.getMissCount();
    switch (task) {
      case Visit visit -> visitNode(visit, batch, evaluator, sink);
      case ClassLink link -> {
        if (mayAlterSubclasses(link, evaluator) && batch.getMissCount() == missCount) {
          addOrigin(link.transition, link.quad);
        }
      }
      case LargeFocus large -> validateLargeFocus(large, batch, evaluator, sink);
    }
    return batch.getMissCount() == missCount;
  }

  /** Returns whether the link may move its subject into or out of a class that a shape names. */
  private boolean mayAlterSubclasses(ClassLink link, ShapeEvaluator evaluator) {
    Key quad = link.quad;
    Set<Node> namedClasses = link.transition.origin().namedClasses;
    // Every data graph sees the links of the reference graphs, and at most those of all graphs.
    long provingGraphId =
        quad.fourth() == ReferenceGraphs.ANY_GRAPH
            ? model.references.graphIds().getLong(0)
            : quad.fourth();
    if (link.transition.trigger() == Dependencies.Trigger.RETRACTION
        && namedClasses.stream()
            .allMatch(named -> evaluator.isSubclass(quad.first(), named, provingGraphId))) {
      return false;
    }
    // Before the changes, a path to a named class may have gone on through a retracted link.
    return detachedClassIds.size() > RETRACTED_LINK_LIMIT
        || Stream.concat(namedClasses.stream().map(model::getId), detachedClassIds.stream())
            .anyMatch(classId -> evaluator.isSubclass(quad.third(), classId, quad.fourth()));
  }

  private void visitNode(Visit visit, ReadBatch batch, ShapeEvaluator evaluator, ResultSink sink) {
    if (!visit.state.equals(dependencies.targetClassState)
        || dependencies.targetClasses.stream()
            .anyMatch(target -> evaluator.isSubclass(visit.nodeId, target, visit.graphId))) {
      for (Dependencies.Transition transition : visit.state.incomingTransitions) {
        batch
            .findQuads(visit.nodeId, transition.predicate(), !transition.isInverse(), visit.graphId)
            .forEach(quad -> {
              if (visit.graphId == ReferenceGraphs.ANY_GRAPH
                  && model.references.includesGraph(quad.fourth())) {
                followQuad(
                    transition, ReferenceGraphs.replaceGraph(quad, ReferenceGraphs.ANY_GRAPH));
              } else if (visit.graphId != ReferenceGraphs.ANY_GRAPH
                  || isDataGraph(quad.fourth(), batch)) {
                followQuad(transition, quad);
              }
            });
      }
    }
    for (Shape shape : visit.state.shapes) {
      if (visit.graphId == ReferenceGraphs.ANY_GRAPH) {
        listTargets(shape).forEach(target -> visitTargetGraphs(visit, target, batch));
      } else {
        validateShape(shape, visit, batch, evaluator, sink);
      }
    }
  }

  /** Repeats {@code visit} in each data graph that may put its node into {@code target}. */
  private void visitTargetGraphs(Visit visit, ShapeGraph.Target target, ReadBatch batch) {
    LongStream graphIds =
        !target.parameter().equals(SHACL.targetNode)
            ? batch
                .findOwnQuads(createTargetPattern(visit.nodeId, target, ReferenceGraphs.ANY_GRAPH))
                .stream()
                .mapToLong(Key::fourth)
            : model
                .references
                .listedDataGraphIds()
                .longStream()
                .filter(_ -> visit.nodeId == model.getId(target.value()));
    graphIds
        .filter(graphId -> isDataGraph(graphId, batch))
        .forEach(graphId -> addVisit(visit.state, visit.nodeId, graphId));
  }

  /** Returns false after a miss. */
  private boolean isDataGraph(long graphId, ReadBatch batch) {
    GraphScope dataGraphs = model.references.dataGraphs();
    if (graphId == IndexOrder.DEFAULT_GRAPH) {
      return dataGraphs.includesDefaultGraph();
    }
    Node name =
        dataGraphs.hasOnlyListedGraphs() ? model.findConstant(graphId) : batch.findNode(graphId);
    if (name == null || !ShapeContext.includesGraph(dataGraphs, name)) {
      return false;
    }
    namesByReachedGraph.put(graphId, name);
    return true;
  }

  /** Returns the statements that can put a node into {@code target}, which is no sh:targetNode. */
  private Key createTargetPattern(long nodeId, ShapeGraph.Target target, long graphId) {
    return ReadBatch.createPattern(
        model,
        nodeId,
        target.parameter().equals(SHACL.targetClass) ? RDF.Nodes.type : target.value(),
        target.parameter().equals(SHACL.targetObjectsOf),
        graphId);
  }

  private void validateShape(
      Shape shape, Visit visit, ReadBatch batch, ShapeEvaluator evaluator, ResultSink sink) {
    Focus focus = new Focus(shape.node, visit.nodeId, visit.graphId);
    if (validatedFoci.contains(focus)) {
      return;
    }
    long missCount = batch.getMissCount();
    boolean isInstanceVisit = visit.state.equals(dependencies.instanceState);
    boolean isTarget =
        visit.state.impliesTarget
            || listTargets(shape).stream()
                .anyMatch(target -> isInTarget(visit, target, batch, evaluator));
    // A node with a property of the shape is probably a target, so its reads share the round of its
    // types.
    boolean isProbableTarget = batch.getMissCount() != missCount && !isInstanceVisit;
    if (!isTarget && !isProbableTarget) {
      return;
    }
    Scope scope = samples == null ? Scope.ALL_VALUES : Scope.FEW_VALUES;
    Verdict verdict = evaluator.evaluateShape(shape, visit.nodeId, visit.graphId, scope);
    if (batch.getMissCount() != missCount) {
      return;
    }
    memory.reserveBytes(BYTES_PER_VISIT);
    if (verdict == Verdict.UNDECIDED) {
      largeFoci.merge(
          new LargeFocus(shape, visit.nodeId, visit.graphId),
          visit.state.impliesTarget || isInstanceVisit,
          Boolean::logicalOr);
    } else {
      validatedFoci.add(focus);
      reportVerdict(
          focus, verdict, evaluator.getResults(shape, visit.nodeId, visit.graphId, scope), sink);
    }
  }

  private void validateLargeFocus(
      LargeFocus large, ReadBatch batch, ShapeEvaluator evaluator, ResultSink sink) {
    Focus focus = new Focus(large.shape.node, large.nodeId, large.graphId);
    if (validatedFoci.contains(focus)) {
      return;
    }
    long missCount = batch.getMissCount();
    boolean wasTarget =
        !requireNonNull(largeFoci.get(large))
            || listTargets(large.shape).stream()
                .anyMatch(target -> wasInTarget(large, target, batch, evaluator));
    Scope scope =
        wasTarget || batch.getMissCount() != missCount ? Scope.AFFECTED_VALUES : Scope.ALL_VALUES;
    Verdict verdict = evaluator.evaluateShape(large.shape, large.nodeId, large.graphId, scope);
    if (batch.getMissCount() == missCount) {
      reportVerdict(
          focus,
          verdict,
          evaluator.getResults(large.shape, large.nodeId, large.graphId, scope),
          sink);
    }
  }

  private void reportVerdict(
      Focus focus, Verdict verdict, ShapeEvaluator.Results results, ResultSink sink) {
    if (verdict != Verdict.CONFORMING) {
      isStopped |= !sink.acceptResults(focus, results);
    }
  }

  private List<ShapeGraph.Target> listTargets(Shape shape) {
    return model.targetsByShape.getOrDefault(shape, List.of());
  }

  /** Returns whether a statement that the changes keep proves that the node was in the target. */
  private boolean wasInTarget(
      LargeFocus large, ShapeGraph.Target target, ReadBatch batch, ShapeEvaluator evaluator) {
    if (target.parameter().equals(SHACL.targetNode)) {
      return large.nodeId == model.getId(target.value());
    }
    boolean isClass = target.parameter().equals(SHACL.targetClass);
    SampleSource.Sample sample =
        batch.findSample(createTargetPattern(large.nodeId, target, large.graphId));
    for (Key quad : sample == null ? Set.<Key>of() : sample.keptQuads()) {
      if (!isClass
          || quad.third() == model.getId(target.value())
          || (!addsClassLinks
              && evaluator.isSubclass(quad.third(), target.value(), large.graphId))) {
        batch.recordWitness(quad);
        return true;
      }
    }
    return false;
  }

  private boolean isInTarget(
      Visit visit, ShapeGraph.Target target, ReadBatch batch, ShapeEvaluator evaluator) {
    if (target.parameter().equals(SHACL.targetNode)) {
      return visit.nodeId == model.getId(target.value());
    }
    if (target.parameter().equals(SHACL.targetClass)) {
      return evaluator.isTargetInstance(visit.nodeId, target.value(), visit.graphId);
    }
    return batch.hasQuads(createTargetPattern(visit.nodeId, target, visit.graphId));
  }

  @Override
  public void close() {
    memory.close();
  }
}
