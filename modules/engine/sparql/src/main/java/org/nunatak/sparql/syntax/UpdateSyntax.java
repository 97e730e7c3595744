package org.nunatak.sparql.syntax;

import java.util.ArrayList;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.core.Prologue;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.modify.request.UpdateDataDelete;
import org.apache.jena.sparql.modify.request.UpdateDataInsert;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.update.Update;
import org.apache.jena.update.UpdateRequest;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermNodes;

/** A parsed update request. */
public record UpdateSyntax(Prologue prologue, List<Operation> operations, List<Var> parameters)
    implements RequestSyntax {

  /**
   * An operation, with its pattern and templates if it has any.
   *
   * @param update supplies the kind of operation and the graphs that it names
   */
  public record Operation(Update update, Op pattern, List<Quad> deleted, List<Quad> inserted) {}

  static UpdateSyntax liftUpdate(UpdateRequest request, ParameterLifter lifter) {
    List<Operation> operations = new ArrayList<>();
    for (Update update : request) {
      Operation operation = decomposeUpdate(update);
      Node graph = update instanceof UpdateModify modify ? modify.getWithIRI() : null;
      operations.add(
          new Operation(
              update,
              lifter.liftPattern(operation.pattern),
              liftQuads(operation.deleted, graph, lifter),
              liftQuads(operation.inserted, graph, lifter)));
    }
    return new UpdateSyntax(request, operations, lifter.getParameters());
  }

  @Override
  public List<Op> getPatterns() {
    return operations.stream().map(Operation::pattern).toList();
  }

  private static Operation decomposeUpdate(Update update) {
    return switch (update) {
      case UpdateDataInsert insert ->
          new Operation(update, OpTable.unit(), List.of(), insert.getQuads());
      case UpdateDataDelete delete ->
          new Operation(update, OpTable.unit(), delete.getQuads(), List.of());
      case DeleteWhere delete ->
          new Operation(
              update,
              GraphPatterns.createPattern(markDefaultGraph(delete.getQuads()), delete.getGraphs()),
              delete.getQuads(),
              List.of());
      case UpdateModify modify ->
          new Operation(
              update,
              Algebra.compile(modify.getWherePattern()),
              modify.getDeleteQuads(),
              modify.getInsertQuads());
      default -> new Operation(update, OpTable.unit(), List.of(), List.of());
    };
  }

  /** {@code withGraph}, if not null, replaces the default graph. */
  private static List<Quad> liftQuads(
      List<Quad> quads, @Nullable Node withGraph, ParameterLifter lifter) {
    return markDefaultGraph(quads).stream()
        .map(quad ->
            Quad.create(
                withGraph != null && GraphPatterns.isDefaultGraph(quad.getGraph())
                    ? withGraph
                    : lifter.liftNode(quad.getGraph()),
                lifter.liftTriple(quad.asTriple())))
        .toList();
  }

  private static List<Quad> markDefaultGraph(List<Quad> parsedQuads) {
    return parsedQuads.stream()
        .map(quad ->
            TermNodes.isDefaultGraphMarker(quad.getGraph())
                ? Quad.create(GraphPatterns.DEFAULT_GRAPH, quad.asTriple())
                : quad)
        .toList();
  }
}
