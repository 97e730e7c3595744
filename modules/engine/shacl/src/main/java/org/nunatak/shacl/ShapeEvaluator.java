package org.nunatak.shacl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.SetMultimap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

/**
 * Evaluates shapes on the term IDs of one {@link ReadBatch}. It evaluates each shape at each node
 * at most once per round, and keeps only the verdict; results are produced on demand. Not
 * thread-safe.
 */
final class ShapeEvaluator {
  private static final int BYTES_PER_VERDICT = 96;

  /** The most severe result of a shape at a node. */
  enum Verdict {
    CONFORMING,
    WARNING,
    VIOLATION,
    /** The node has too many values for {@link Scope#FEW_VALUES}. */
    UNDECIDED
  }

  /** Which values of a focus node's own properties an evaluation covers. */
  enum Scope {
    ALL_VALUES,
    /** All, unless a property with separable constraints has more than its sample. */
    FEW_VALUES,
    /** Of such a property, only the affected values. The node must have been a valid target. */
    AFFECTED_VALUES
  }

  /** A validation result. {@code message} applies unless the shape has its own. */
  record Result(
      Shape shape,
      Node focus,
      @Nullable Path path,
      @Nullable Node value,
      Node component,
      String message) {}

  /** The results of a focus node, which are valid until its batch ends. */
  interface Results {
    /** Passes results to {@code consumer} until that returns false. */
    void listResults(boolean includesWarnings, Predicate<Result> consumer);
  }

  private record Evaluation(Shape shape, long nodeId, long graphId, Scope scope) {}

  /** A verdict with a miss holds only in its round. */
  private record CachedVerdict(Verdict verdict, boolean hasMiss, int roundIndex) {}

  private record SearchKey(PathAutomaton path, long nodeId, long graphId) {}

  private final ShapeModel model;
  private final ReadBatch batch;
  private final LongFunction<ClassHierarchy> hierarchies;
  private final SetMultimap<Key, Key> affectedQuadsByPattern;
  private final MemoryAccount memory;
  private final Deadline deadline;
  private final Map<Evaluation, CachedVerdict> verdicts = new HashMap<>();
  private final Map<SearchKey, PathSearch> searches = new HashMap<>();

  /**
   * Creates an evaluator.
   *
   * @param hierarchies gives the hierarchy of a graph ID
   * @param affectedQuadsByPattern the present statements that are added, or whose values the
   *     changes can invalidate
   */
  ShapeEvaluator(
      ShapeModel model,
      ReadBatch batch,
      LongFunction<ClassHierarchy> hierarchies,
      SetMultimap<Key, Key> affectedQuadsByPattern,
      MemoryAccount memory,
      Deadline deadline) {
    this.model = model;
    this.batch = batch;
    this.hierarchies = hierarchies;
    this.affectedQuadsByPattern = affectedQuadsByPattern;
    this.memory = memory;
    this.deadline = deadline;
  }

  /** The verdict is provisional if the batch has counted a miss during this call. */
  Verdict evaluateShape(Shape shape, long nodeId, long graphId, Scope scope) {
    return evaluateShape(new Evaluation(shape, nodeId, graphId, scope));
  }

  private Verdict evaluateShape(Evaluation evaluation) {
    CachedVerdict cached = verdicts.get(evaluation);
    if (cached == null) {
      memory.reserveBytes(BYTES_PER_VERDICT);
    } else if (!cached.hasMiss) {
      return cached.verdict;
    } else if (cached.roundIndex == batch.getRoundCount()) {
      batch.recordMiss();
      return cached.verdict;
    }
    long missCount = batch.getMissCount();
    FocusValues focus = new FocusValues(evaluation, null);
    focus.evaluateConstraints();
    verdicts.put(
        evaluation,
        new CachedVerdict(focus.verdict, batch.getMissCount() != missCount, batch.getRoundCount()));
    return focus.verdict;
  }

  /** Requires a verdict of {@link #evaluateShape} without a miss. */
  Results getResults(Shape shape, long nodeId, long graphId, Scope scope) {
    return (includesWarnings, consumer) ->
        new Listing(includesWarnings ? Verdict.WARNING : Verdict.VIOLATION, consumer)
            .listResults(new Evaluation(shape, nodeId, graphId, scope));
  }

  /** A type in a reference graph makes no node a target, but a superclass there does. */
  boolean isTargetInstance(long nodeId, Node classNode, long graphId) {
    return batch
        .findOwnQuads(ReadBatch.createPattern(model, nodeId, RDF.Nodes.type, false, graphId))
        .stream()
        .anyMatch(quad -> isSubclass(quad.third(), classNode, graphId));
  }

  private boolean isInstance(long nodeId, Node classNode, long graphId) {
    return batch.findQuads(nodeId, RDF.Nodes.type, false, graphId).stream()
        .anyMatch(quad -> isSubclass(quad.third(), classNode, graphId));
  }

  boolean isSubclass(long classId, Node superclass, long graphId) {
    return isSubclass(classId, model.getId(superclass), graphId);
  }

  boolean isSubclass(long classId, long superclassId, long graphId) {
    return hierarchies.apply(graphId).isSubclass(classId, superclassId, batch);
  }

  /**
   * Returns the matches of {@code pattern} that {@code scope} covers, or null if the verdict is
   * {@link Verdict#UNDECIDED}. If there are {@code minimumCount} matches, it returns that many.
   */
  private @Nullable Collection<Key> findQuadsInScope(Key pattern, Scope scope, long minimumCount) {
    if (scope == Scope.ALL_VALUES) {
      return batch.findQuads(pattern);
    }
    SampleSource.Sample sample = batch.findSample(pattern);
    if (sample == null) {
      return batch.getPredictedQuads(pattern);
    }
    if (sample.isComplete() || sample.keptQuads().size() < Math.max(1, minimumCount)) {
      return batch.findQuads(pattern);
    }
    if (scope == Scope.FEW_VALUES) {
      return null;
    }
    Set<Key> quads = new HashSet<>(affectedQuadsByPattern.get(pattern));
    for (Iterator<Key> kept = sample.keptQuads().iterator(); quads.size() < minimumCount; ) {
      Key witness = kept.next();
      batch.recordWitness(witness);
      quads.add(witness);
    }
    return quads;
  }

  /** Returns null if the verdict is {@link Verdict#UNDECIDED}. */
  private @Nullable LongSet findValueIds(Evaluation evaluation) {
    PathAutomaton path = evaluation.shape.path;
    if (path == null) {
      return LongSet.of(evaluation.nodeId);
    }
    boolean isInverse = path.syntax instanceof P_Inverse;
    if ((path.syntax instanceof P_Inverse inverse ? inverse.getSubPath() : path.syntax)
        instanceof P_Link link) {
      OptionalLong minimumCount = evaluation.shape.separableMinimumCount;
      Collection<Key> quads =
          findQuadsInScope(
              ReadBatch.createPattern(
                  model, evaluation.nodeId, link.getNode(), isInverse, evaluation.graphId),
              minimumCount.isPresent() ? evaluation.scope : Scope.ALL_VALUES,
              minimumCount.orElse(0));
      return quads == null ? null : collectIds(quads, isInverse);
    }
    SearchKey key = new SearchKey(path, evaluation.nodeId, evaluation.graphId);
    PathSearch search = searches.get(key);
    if (search == null) {
      search = new PathSearch(path, evaluation.nodeId, evaluation.graphId, memory);
      searches.put(key, search);
      if (!search.advanceFrontier(batch)) {
        batch.addTraversal(search);
      }
    } else if (!search.isComplete()) {
      batch.recordMiss();
    }
    return search.getValueIds();
  }

  private static LongSet collectIds(Collection<Key> quads, boolean isInverse) {
    LongSet ids = new LongOpenHashSet(quads.size());
    quads.forEach(quad -> ids.add(isInverse ? quad.first() : quad.third()));
    return ids;
  }

  /** One call of {@link Results#listResults}. */
  private final class Listing {
    final Verdict minimumVerdict;
    final Predicate<Result> consumer;
    boolean isStopped;

    Listing(Verdict minimumVerdict, Predicate<Result> consumer) {
      this.minimumVerdict = minimumVerdict;
      this.consumer = consumer;
    }

    boolean includesVerdict(Verdict verdict) {
      return !isStopped && verdict.compareTo(minimumVerdict) >= 0;
    }

    void listResults(Evaluation evaluation) {
      if (includesVerdict(evaluateShape(evaluation))) {
        new FocusValues(evaluation, this).evaluateConstraints();
      }
    }
  }

  /** The value nodes of a shape at a focus node, and what its constraints read and report. */
  final class FocusValues {
    final LongSet valueIds;
    private final Evaluation evaluation;
    private final @Nullable Listing listing;
    private Verdict verdict;

    private FocusValues(Evaluation evaluation, @Nullable Listing listing) {
      this.evaluation = evaluation;
      this.listing = listing;
      LongSet ids =
          evaluation.shape.constraints.isEmpty() ? LongSet.of() : findValueIds(evaluation);
      valueIds = ids == null ? LongSet.of() : ids;
      verdict = ids == null ? Verdict.UNDECIDED : Verdict.CONFORMING;
    }

    private void evaluateConstraints() {
      deadline.checkActive();
      if (verdict != Verdict.UNDECIDED) {
        evaluation.shape.constraints.forEach(constraint -> constraint.evaluateValues(this));
      }
    }

    /** The value of a node shape is the focus node itself. Other values may be new to the shape. */
    private Scope getValueScope() {
      return evaluation.shape.path == null ? evaluation.scope : Scope.ALL_VALUES;
    }

    Deadline getDeadline() {
      return deadline;
    }

    long getConstantId(Node constant) {
      return model.getId(constant);
    }

    @Nullable Node findConstant(long id) {
      return model.findConstant(id);
    }

    /** Returns null after a miss. */
    @Nullable Node findNode(long id) {
      return batch.findNode(id);
    }

    /** Returns the values of {@code predicate} at the focus node. */
    LongSet findOtherValueIds(Node predicate) {
      return collectIds(
          batch.findQuads(evaluation.nodeId, predicate, false, evaluation.graphId), false);
    }

    Collection<Key> findProperties(long valueId) {
      Collection<Key> quads =
          findQuadsInScope(
              ReadBatch.createPattern(model, valueId, Node.ANY, false, evaluation.graphId),
              getValueScope(),
              0);
      if (quads == null) {
        verdict = Verdict.UNDECIDED;
      }
      return quads == null ? List.of() : quads;
    }

    boolean hasClass(long valueId, Node classNode) {
      return isInstance(valueId, classNode, evaluation.graphId);
    }

    boolean conformsTo(long valueId, Shape shape) {
      deadline.checkActive();
      return evaluateShape(shape, valueId, evaluation.graphId, Scope.ALL_VALUES)
          == Verdict.CONFORMING;
    }

    /** Reports the results of {@code propertyShape} at a value node as they are. */
    void includeResults(long valueId, Shape propertyShape) {
      Evaluation nested =
          new Evaluation(propertyShape, valueId, evaluation.graphId, getValueScope());
      if (listing == null) {
        verdict = Comparators.max(verdict, evaluateShape(nested));
      } else {
        listing.listResults(nested);
      }
    }

    /** Reports a result with the path of the shape. {@code valueId} is its sh:value, if any. */
    void reportResult(Node component, String message, @Nullable Long valueId) {
      reportResult(component, message, valueId, null);
    }

    /** Like the other form. {@code predicateId}, if present, replaces the path of the shape. */
    void reportResult(
        Node component, String message, @Nullable Long valueId, @Nullable Long predicateId) {
      Shape shape = evaluation.shape;
      Verdict severity = shape.refusesWrites() ? Verdict.VIOLATION : Verdict.WARNING;
      verdict = Comparators.max(verdict, severity);
      // The misses of these lookups fetch the terms before any listing needs them.
      Node focus = findNode(evaluation.nodeId);
      Node value = valueId == null ? null : findNode(valueId);
      Node predicate = predicateId == null ? null : findNode(predicateId);
      if (listing != null && listing.includesVerdict(severity)) {
        Path path =
            predicate != null
                ? new P_Link(predicate)
                : shape.path == null ? null : shape.path.syntax;
        listing.isStopped =
            !listing.consumer.test(
                new Result(shape, requireNonNull(focus), path, value, component, message));
      }
    }
  }
}
