package org.nunatak.sparql.update;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.modify.request.Target;
import org.apache.jena.sparql.modify.request.UpdateAdd;
import org.apache.jena.sparql.modify.request.UpdateBinaryOp;
import org.apache.jena.sparql.modify.request.UpdateCreate;
import org.apache.jena.sparql.modify.request.UpdateDataDelete;
import org.apache.jena.sparql.modify.request.UpdateDataInsert;
import org.apache.jena.sparql.modify.request.UpdateDeleteWhere;
import org.apache.jena.sparql.modify.request.UpdateDropClear;
import org.apache.jena.sparql.modify.request.UpdateLoad;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.sparql.modify.request.UpdateMove;
import org.apache.jena.update.Update;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.evaluation.DatasetClause;
import org.nunatak.sparql.evaluation.GraphPatterns;
import org.nunatak.sparql.syntax.SolutionKeys;

/** Applies the operations of a request, in order, to one transaction. */
final class Operations {
  private final UpdateTransaction transaction;
  private final DocumentLoader loader;

  Operations(UpdateTransaction transaction, DocumentLoader loader) {
    this.transaction = transaction;
    this.loader = loader;
  }

  void applyOperations(List<Update> operations) {
    int lastReader = -1;
    int lastRetractor = -1;
    for (int index = 0; index < operations.size(); index++) {
      switch (operations.get(index)) {
        case UpdateDataInsert _, UpdateLoad _ -> {}
        // These read only to retract, and retracting a statement twice changes nothing.
        case UpdateDataDelete _, UpdateDropClear _ -> lastRetractor = index;
        default -> lastReader = index;
      }
    }
    for (int index = 0; index < operations.size(); index++) {
      transaction.beginOperation(index < lastReader, index < lastRetractor);
      applyOperation(operations.get(index));
    }
  }

  private void applyOperation(Update operation) {
    switch (operation) {
      case UpdateDataInsert insert ->
          transaction.modifyStatements(
              OpTable.unit(), DatasetClause.STORED, List.of(), insert.getQuads());
      case UpdateDataDelete delete ->
          transaction.modifyStatements(
              OpTable.unit(), DatasetClause.STORED, delete.getQuads(), List.of());
      case UpdateDeleteWhere delete ->
          transaction.modifyStatements(
              GraphPatterns.createPattern(delete.getQuads()),
              DatasetClause.fromOptions(transaction.getOptions(), DatasetClause.STORED),
              delete.getQuads(),
              List.of());
      case UpdateModify modify -> applyModify(modify);
      case UpdateDropClear clear -> applyClear(clear.getTarget());
      case UpdateCreate create -> applyCreate(create);
      case UpdateBinaryOp transfer -> applyTransfer(transfer);
      case UpdateLoad load -> loader.loadDocument(load, transaction);
      default -> throw new IllegalArgumentException("unknown operation: " + operation.getClass());
    }
  }

  private void applyModify(UpdateModify modify) {
    Node withGraph = modify.getWithIRI();
    boolean hasUsing = !modify.getUsing().isEmpty() || !modify.getUsingNamed().isEmpty();
    if ((hasUsing || withGraph != null) && transaction.getOptions().hasDataset()) {
      throw createFailure(
          "USING and WITH cannot be combined with using-graph-uri or using-named-graph-uri");
    }
    DatasetClause dataset = DatasetClause.STORED;
    if (hasUsing) {
      dataset = new DatasetClause(modify.getUsing(), modify.getUsingNamed(), false);
    } else if (withGraph != null) {
      dataset = new DatasetClause(List.of(withGraph), null, false);
    }
    transaction.modifyStatements(
        SolutionKeys.compilePattern(Algebra.compile(modify.getWherePattern())),
        DatasetClause.fromOptions(transaction.getOptions(), dataset),
        applyWith(withGraph, modify.getDeleteQuads()),
        applyWith(withGraph, modify.getInsertQuads()));
  }

  private static List<Quad> applyWith(@Nullable Node graph, List<Quad> quads) {
    return quads.stream()
        .map(quad ->
            graph != null && GraphPatterns.isDefaultGraph(quad.getGraph())
                ? Quad.create(graph, quad.asTriple())
                : quad)
        .toList();
  }

  /** The store records no empty graphs, so clearing or dropping an absent graph succeeds. */
  private void applyClear(Target target) {
    if (!target.isAllNamed()) {
      transaction.clearGraph(getGraph(target));
    }
    if (target.isAll() || target.isAllNamed()) {
      transaction.clearGraph(GraphPatterns.GRAPH);
    }
  }

  private void applyCreate(UpdateCreate create) {
    if (!create.isSilent() && transaction.hasStatements(create.getGraph())) {
      throw createFailure("the graph <%s> already exists".formatted(create.getGraph().getURI()));
    }
  }

  /** Applies ADD, COPY or MOVE. */
  private void applyTransfer(UpdateBinaryOp transfer) {
    Node source = getGraph(transfer.getSrc());
    Node destination = getGraph(transfer.getDest());
    if (source.equals(destination)) {
      return;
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
    transaction.modifyStatements(
        GraphPatterns.createScan(source),
        DatasetClause.STORED,
        transfer instanceof UpdateMove ? List.of(GraphPatterns.createWildcard(source)) : List.of(),
        List.of(GraphPatterns.createWildcard(destination)));
  }

  private static Node getGraph(Target target) {
    return target.isOneNamedGraph() ? target.getGraph() : Quad.defaultGraphNodeGenerated;
  }

  private static StoreException createFailure(String message) {
    return new StoreException(StoreException.Code.INVALID_INPUT, message);
  }
}
