package org.nunatak.shacl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.apache.jena.graph.Node;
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
    VIOLATION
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

  private record Evaluation(Shape shape, long nodeId, long graphId) {}

  /** A verdict with a miss holds only in its round. */
  private record CachedVerdict(Verdict verdict, boolean hasMiss, int roundIndex) {}

  private record SearchKey(PathAutomaton path, long nodeId, long graphId) {}

  private final ShapeModel model;
  private final ReadBatch batch;
  private final LongFunction<ClassHierarchy> hierarchies;
  private final MemoryAccount memory;
  private final Deadline deadline;
  private final Map<Evaluation, CachedVerdict> verdicts = new HashMap<>();
  private final Map<SearchKey, PathSearch> searches = new HashMap<>();

  /** {@code hierarchies} gives the hierarchy of a graph ID. */
  ShapeEvaluator(
      ShapeModel model,
      ReadBatch batch,
      LongFunction<ClassHierarchy> hierarchies,
      MemoryAccount memory,
      Deadline deadline) {
    this.model = model;
    this.batch = batch;
    this.hierarchies = hierarchies;
    this.memory = memory;
    this.deadline = deadline;
  }

  /** The verdict is provisional if the batch has counted a miss during this call. */
  Verdict evaluateShape(Shape shape, long nodeId, long graphId) {
    Evaluation evaluation = new Evaluation(shape, nodeId, graphId);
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
  Results getResults(Shape shape, long nodeId, long graphId) {
    return (includesWarnings, consumer) ->
        new Listing(includesWarnings ? Verdict.WARNING : Verdict.VIOLATION, consumer)
            .listResults(new Evaluation(shape, nodeId, graphId));
  }

  boolean isInstance(long nodeId, Node classNode, long graphId) {
    return batch.findQuads(nodeId, RDF.Nodes.type, false, graphId).stream()
        .anyMatch(quad -> isSubclass(quad.third(), classNode, graphId));
  }

  boolean isSubclass(long classId, Node superclass, long graphId) {
    return hierarchies.apply(graphId).isSubclass(classId, model.getId(superclass), batch);
  }

  private LongSet findValueIds(Evaluation evaluation) {
    PathAutomaton path = evaluation.shape.path;
    if (path == null) {
      return LongSet.of(evaluation.nodeId);
    }
    if (path.syntax instanceof P_Link link) {
      return findObjectIds(evaluation, link.getNode());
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

  private LongSet findObjectIds(Evaluation evaluation, Node predicate) {
    Collection<Key> quads =
        batch.findQuads(evaluation.nodeId, predicate, false, evaluation.graphId);
    LongSet ids = new LongOpenHashSet(quads.size());
    quads.forEach(quad -> ids.add(quad.third()));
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
      if (includesVerdict(evaluateShape(evaluation.shape, evaluation.nodeId, evaluation.graphId))) {
        new FocusValues(evaluation, this).evaluateConstraints();
      }
    }
  }

  /** The value nodes of a shape at a focus node, and what its constraints read and report. */
  final class FocusValues {
    final LongSet valueIds;
    private final Evaluation evaluation;
    private final @Nullable Listing listing;
    private Verdict verdict = Verdict.CONFORMING;

    private FocusValues(Evaluation evaluation, @Nullable Listing listing) {
      this.evaluation = evaluation;
      this.listing = listing;
      valueIds = evaluation.shape.constraints.isEmpty() ? LongSet.of() : findValueIds(evaluation);
    }

    private void evaluateConstraints() {
      deadline.checkActive();
      evaluation.shape.constraints.forEach(constraint -> constraint.evaluateValues(this));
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
      return findObjectIds(evaluation, predicate);
    }

    Collection<Key> findProperties(long valueId) {
      return batch.findQuads(valueId, Node.ANY, false, evaluation.graphId);
    }

    boolean hasClass(long valueId, Node classNode) {
      return isInstance(valueId, classNode, evaluation.graphId);
    }

    boolean conformsTo(long valueId, Shape shape) {
      deadline.checkActive();
      return evaluateShape(shape, valueId, evaluation.graphId) == Verdict.CONFORMING;
    }

    /** Reports the results of {@code propertyShape} at a value node as they are. */
    void includeResults(long valueId, Shape propertyShape) {
      if (listing == null) {
        verdict =
            Comparators.max(verdict, evaluateShape(propertyShape, valueId, evaluation.graphId));
      } else {
        listing.listResults(new Evaluation(propertyShape, valueId, evaluation.graphId));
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
