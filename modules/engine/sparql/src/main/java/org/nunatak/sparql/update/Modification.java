package org.nunatak.sparql.update;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.PreparedQuery;
import org.nunatak.query.QueryEngine;
import org.nunatak.sparql.evaluation.QuadTemplate;
import org.nunatak.sparql.syntax.GraphPatterns;
import org.nunatak.storage.key.IndexOrder;

/**
 * A compiled DELETE template, INSERT template and pattern. Thread-safe.
 *
 * @param resolvedParameterIndexes excludes the parameters that are only inserted as subjects or
 *     objects. Those are often new, and proving that at the snapshot takes a round trip
 */
record Modification(
    PreparedQuery plan,
    QuadTemplate deleted,
    QuadTemplate inserted,
    int[] resolvedParameterIndexes) {
  static Modification compileModification(
      QueryEngine engine,
      Op pattern,
      List<Quad> deleted,
      List<Quad> inserted,
      List<Var> parameters) {
    List<Node> deletedNodes = flattenQuads(deleted);
    List<Node> insertedNodes = flattenQuads(inserted);
    List<Var> variables =
        QuadTemplate.findVariables(
            Stream.concat(deletedNodes.stream(), insertedNodes.stream()).toList(), parameters);
    PreparedQuery plan = engine.prepareQuery(pattern, variables, parameters);
    Set<Node> resolvedNodes = new HashSet<>(deletedNodes);
    inserted.forEach(
        quad -> Collections.addAll(resolvedNodes, quad.getPredicate(), quad.getGraph()));
    return new Modification(
        plan,
        new QuadTemplate(deletedNodes, IndexOrder.COLUMN_COUNT, variables, parameters),
        new QuadTemplate(insertedNodes, IndexOrder.COLUMN_COUNT, variables, parameters),
        IntStream.range(0, parameters.size())
            .filter(
                index -> plan.needsStoreId(index) || resolvedNodes.contains(parameters.get(index)))
            .toArray());
  }

  /**
   * Copies the statements of {@code source} to {@code destination}, if any, and may retract them.
   */
  static Modification compileTransfer(
      QueryEngine engine, Node source, @Nullable Node destination, boolean retracts) {
    return compileModification(
        engine,
        GraphPatterns.createScan(source),
        retracts ? List.of(GraphPatterns.createWildcard(source)) : List.of(),
        destination != null ? List.of(GraphPatterns.createWildcard(destination)) : List.of(),
        List.of());
  }

  private static List<Node> flattenQuads(List<Quad> quads) {
    return quads.stream()
        .flatMap(quad ->
            Stream.of(quad.getSubject(), quad.getPredicate(), quad.getObject(), quad.getGraph()))
        .toList();
  }
}
