package org.nunatak.sparql.update;

import java.util.List;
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
import org.nunatak.storage.IndexOrder;

/** A compiled DELETE template, INSERT template and pattern. Thread-safe. */
record Modification(PreparedQuery plan, QuadTemplate deleted, QuadTemplate inserted) {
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
    return new Modification(
        engine.prepareQuery(pattern, variables, parameters),
        new QuadTemplate(deletedNodes, IndexOrder.COLUMN_COUNT, variables, parameters),
        new QuadTemplate(insertedNodes, IndexOrder.COLUMN_COUNT, variables, parameters));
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
