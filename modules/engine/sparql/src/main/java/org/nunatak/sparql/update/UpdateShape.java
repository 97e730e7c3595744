package org.nunatak.sparql.update;

import java.util.ArrayList;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.modify.request.Target;
import org.apache.jena.sparql.modify.request.UpdateAdd;
import org.apache.jena.sparql.modify.request.UpdateBinaryOp;
import org.apache.jena.sparql.modify.request.UpdateCreate;
import org.apache.jena.sparql.modify.request.UpdateDataDelete;
import org.apache.jena.sparql.modify.request.UpdateDataInsert;
import org.apache.jena.sparql.modify.request.UpdateDropClear;
import org.apache.jena.sparql.modify.request.UpdateLoad;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.sparql.modify.request.UpdateMove;
import org.nunatak.query.QueryEngine;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.sparql.evaluation.DatasetClause;
import org.nunatak.sparql.syntax.GraphPatterns;
import org.nunatak.sparql.syntax.UpdateSyntax;
import org.nunatak.term.TermBatch;

/** The compiled operations of all requests that differ only in their parameters. Thread-safe. */
final class UpdateShape {
  private interface Step {
    void applyTo(UpdateTransaction transaction, TermBatch parameters);
  }

  private final List<Step> steps = new ArrayList<>();
  private int lastReaderIndex = -1;
  private int lastRetractorIndex = -1;

  UpdateShape(UpdateSyntax syntax, QueryEngine engine, DocumentLoader loader) {
    for (UpdateSyntax.Operation operation : syntax.operations()) {
      switch (operation.update()) {
        case UpdateDataInsert _, UpdateLoad _ -> {}
        // These read only to retract, and retracting a statement twice changes nothing.
        case UpdateDataDelete _, UpdateDropClear _ -> lastRetractorIndex = steps.size();
        default -> lastReaderIndex = steps.size();
      }
      steps.add(
          switch (operation.update()) {
            case UpdateDropClear clear ->
                (transaction, _) -> applyClear(clear.getTarget(), transaction);
            case UpdateCreate create -> (transaction, _) -> applyCreate(create, transaction);
            case UpdateBinaryOp transfer ->
                (transaction, _) -> applyTransfer(transfer, transaction);
            case UpdateLoad load ->
                (transaction, _) -> {
                  transaction.recordRemoteCall();
                  loader.loadDocument(load, transaction);
                };
            default -> compileStep(operation, syntax.parameters(), engine);
          });
    }
  }

  /** Applies the operations in order. */
  void applyOperations(UpdateTransaction transaction, TermBatch parameters) {
    for (int index = 0; index < steps.size(); index++) {
      transaction.beginOperation(index < lastReaderIndex, index < lastRetractorIndex);
      steps.get(index).applyTo(transaction, parameters);
    }
  }

  private static Step compileStep(
      UpdateSyntax.Operation operation, List<Var> parameterVariables, QueryEngine engine) {
    Modification modification =
        Modification.compileModification(
            engine,
            operation.pattern(),
            operation.deleted(),
            operation.inserted(),
            parameterVariables);
    DatasetClause dataset =
        operation.update() instanceof UpdateModify modify
            ? getDataset(modify)
            : DatasetClause.STORED;
    boolean deletesFromDefaultGraph =
        operation.deleted().stream()
            .anyMatch(quad -> GraphPatterns.isDefaultGraph(quad.getGraph()));
    return (transaction, parameters) -> {
      RequestOptions options = transaction.getOptions();
      if (deletesFromDefaultGraph && options.unionGraph()) {
        throw createUnionDeletionFailure();
      }
      if (dataset.defaultGraphs() != null && options.hasDataset()) {
        throw createFailure(
            "USING and WITH cannot be combined with using-graph-uri or using-named-graph-uri");
      }
      transaction.modifyStatements(
          modification, DatasetClause.fromOptions(options, dataset), parameters);
    };
  }

  /** A deletion outside GRAPH would leave the statements that the union has from named graphs. */
  static StoreException createUnionDeletionFailure() {
    return createFailure(
        "with union-graph, DELETE must name its graph with GRAPH or WITH;"
            + " to delete from the stored default graph, send union-graph=false");
  }

  private static DatasetClause getDataset(UpdateModify modify) {
    if (!modify.getUsing().isEmpty() || !modify.getUsingNamed().isEmpty()) {
      return new DatasetClause(modify.getUsing(), modify.getUsingNamed(), false);
    }
    return modify.getWithIRI() == null
        ? DatasetClause.STORED
        : new DatasetClause(List.of(modify.getWithIRI()), null, false);
  }

  /** The store records no empty graphs, so clearing or dropping an absent graph succeeds. */
  private static void applyClear(Target target, UpdateTransaction transaction) {
    if (target.isDefault()) {
      requireStoredDefaultGraph(transaction, "CLEAR and DROP");
    }
    if (target.isDefault() || target.isOneNamedGraph()) {
      transaction
          .getOptions()
          .access()
          .checkWritable(target.isDefault() ? null : target.getGraph().getURI());
    }
    if (!target.isAllNamed()) {
      transaction.clearGraph(getGraph(target));
    }
    if (target.isAll() || target.isAllNamed()) {
      transaction.clearGraph(GraphPatterns.GRAPH);
    }
  }

  private static void applyCreate(UpdateCreate create, UpdateTransaction transaction) {
    if (!create.isSilent() && transaction.hasStatements(create.getGraph())) {
      throw createFailure("the graph <%s> already exists".formatted(create.getGraph().getURI()));
    }
  }

  /** Applies ADD, COPY or MOVE. */
  private static void applyTransfer(UpdateBinaryOp transfer, UpdateTransaction transaction) {
    Node source = getGraph(transfer.getSrc());
    Node destination = getGraph(transfer.getDest());
    if (source.equals(destination)) {
      return;
    }
    if (transfer.getSrc().isDefault()) {
      requireStoredDefaultGraph(transaction, "ADD, COPY and MOVE");
    }
    if (transfer.getSrc().isOneNamedGraph() && !transaction.hasStatements(source)) {
      if (transfer.isSilent()) {
        return;
      }
      throw createFailure("the graph <%s> does not exist".formatted(source.getURI()));
    }
    if (!(transfer instanceof UpdateAdd)) {
      transaction.clearGraph(destination);
    }
    transaction.transferGraph(source, destination, transfer instanceof UpdateMove);
  }

  private static void requireStoredDefaultGraph(UpdateTransaction transaction, String operations) {
    if (transaction.getOptions().unionGraph()) {
      throw createFailure(
          "with union-graph, %s cannot name DEFAULT; for the stored default graph, send union-graph=false"
              .formatted(operations));
    }
  }

  private static Node getGraph(Target target) {
    return target.isOneNamedGraph() ? target.getGraph() : GraphPatterns.DEFAULT_GRAPH;
  }

  private static StoreException createFailure(String message) {
    return new StoreException(StoreException.Code.INVALID_INPUT, message);
  }
}
