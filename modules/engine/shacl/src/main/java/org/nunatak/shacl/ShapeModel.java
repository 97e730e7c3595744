package org.nunatak.shacl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.PatternSet;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/** A parsed shapes graph, with the IDs of the terms by which it reads data. Thread-safe. */
final class ShapeModel {
  private static final int HIERARCHY_PATTERN_LIMIT = 32;

  /** The predicates whose literals are compared as terms, and so by their IDs. */
  private static final Set<Node> TERM_PREDICATES =
      Set.of(SHACL.targetNode, SHACL.hasValue, RDF.Nodes.first);

  final Map<Shape, List<ShapeGraph.Target>> targetsByShape = new LinkedHashMap<>();
  private final List<String> defects;
  final Dependencies dependencies;
  final ReferenceGraphs references;
  private final Map<Node, Long> idsByConstant = new HashMap<>();
  private final Long2ObjectMap<Node> constantsById = new Long2ObjectOpenHashMap<>();

  /** The latest reads of superclasses. Prefetching them saves a round for each level of classes. */
  private final Set<Key> hierarchyPatterns = new LinkedHashSet<>();

  /** Throws {@code INVALID_INPUT} for shapes that cannot be evaluated. */
  ShapeModel(
      List<Triple> triples,
      GraphScope dataGraphs,
      GraphScope referenceGraphs,
      Function<TermBatch, long[]> internTerms) {
    ShapeGraph graph = new ShapeGraph(GraphMemFactory.createDefaultGraphSameTerm());
    triples.forEach(graph.statements()::add);
    try {
      defects = ShapeSyntax.checkShapes(graph);
      ShapeCompiler compiler = new ShapeCompiler(graph);
      Multimaps.asMap(graph.listTargetsByShape())
          .forEach((shape, targets) -> targetsByShape.put(compiler.compileShape(shape), targets));
      dependencies = new Dependencies(graph, targetsByShape);
    } catch (StackOverflowError _) {
      throw ShapeSyntax.createRefusal("a path has too many members");
    }
    Set<Node> constants = new LinkedHashSet<>(List.of(RDF.Nodes.type, RDFS.Nodes.subClassOf));
    constants.addAll(dependencies.targetClasses);
    constants.addAll(ReferenceGraphs.listNames(dataGraphs, referenceGraphs));
    if (!referenceGraphs.isEmpty()
        && !dataGraphs.hasOnlyListedGraphs()
        && !dependencies.statesByTargetNode.isEmpty()) {
      throw ShapeSyntax.createRefusal(
          "with reference graphs, sh:targetNode needs data graphs that are listed without a prefix");
    }
    triples.stream()
        .filter(triple ->
            triple.getObject().isURI()
                || (triple.getObject().isLiteral()
                    && TERM_PREDICATES.contains(triple.getPredicate())))
        .forEach(triple -> constants.add(triple.getObject()));
    long[] ids = internTerms.apply(TermBatch.fromNodes(constants));
    for (Node constant : constants) {
      long id = ids[idsByConstant.size()];
      idsByConstant.put(constant, id);
      constantsById.put(id, constant);
    }
    references = ReferenceGraphs.resolveGraphs(dataGraphs, referenceGraphs, this::getId);
  }

  /** Throws {@code INVALID_INPUT} if the validation ignores a part of the shapes. */
  void checkWellFormed() {
    if (!defects.isEmpty()) {
      throw ShapeSyntax.createRefusal(defects.getFirst());
    }
  }

  @Nullable Long findId(Node constant) {
    return idsByConstant.get(constant);
  }

  /** Returns the ID of a constant, or the wildcard for {@code Node.ANY}. */
  long getId(Node constant) {
    return constant.equals(Node.ANY) ? PatternSet.WILDCARD : requireNonNull(findId(constant));
  }

  @Nullable Node findConstant(long id) {
    return constantsById.get(id);
  }

  /** Returns the predicates, or the wildcard, of the transitions that pass {@code filter}. */
  LongStream streamPredicateIds(Predicate<Dependencies.Transition> filter) {
    return dependencies.transitionsByPredicate.values().stream()
        .filter(filter)
        .mapToLong(transition -> getId(transition.predicate()))
        .distinct();
  }

  synchronized void addHierarchyPattern(Key pattern) {
    if (hierarchyPatterns.add(pattern) && hierarchyPatterns.size() > HIERARCHY_PATTERN_LIMIT) {
      hierarchyPatterns.remove(hierarchyPatterns.iterator().next());
    }
  }

  synchronized List<Key> listHierarchyPatterns() {
    return List.copyOf(hierarchyPatterns);
  }
}
