package org.nunatak.shacl;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.shacl.Shapes;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.PatternSet;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/** A parsed shapes graph, with the IDs of the terms by which it reads data. Thread-safe. */
final class ShapeModel {
  private static final int HIERARCHY_PATTERN_LIMIT = 32;

  final Shapes shapes;
  final Dependencies dependencies;
  private final Map<Node, Long> idsByConstant = new HashMap<>();
  private final Long2ObjectMap<Node> constantsById = new Long2ObjectOpenHashMap<>();

  /** The latest reads of superclasses. Prefetching them saves a round for each level of classes. */
  private final Set<Key> hierarchyPatterns = new LinkedHashSet<>();

  ShapeModel(Shapes shapes, Function<TermBatch, long[]> internTerms) {
    this.shapes = shapes;
    shapes.getShapeMap().values().forEach(ConstraintCorrections::correctShape);
    // Jena would copy the prefixes for each focus node.
    shapes.getGraph().getPrefixMapping().clearNsPrefixMap();
    dependencies = new Dependencies(shapes);
    Set<Node> constants = new LinkedHashSet<>(List.of(RDF.Nodes.type, RDFS.Nodes.subClassOf));
    constants.addAll(dependencies.statesByTargetNode.keySet());
    shapes
        .getGraph()
        .find()
        .mapWith(Triple::getObject)
        .filterKeep(Node::isURI)
        .forEach(constants::add);
    long[] ids = internTerms.apply(TermBatch.fromNodes(constants));
    for (Node constant : constants) {
      long id = ids[idsByConstant.size()];
      idsByConstant.put(constant, id);
      constantsById.put(id, constant);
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
