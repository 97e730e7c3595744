package org.nunatak.sparql.update;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Snapshot;
import org.nunatak.load.encode.QuadEncoder;
import org.nunatak.load.parse.RdfParser;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.query.ResultSink;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.sparql.evaluation.DatasetClause;
import org.nunatak.sparql.evaluation.Evaluation;
import org.nunatak.sparql.evaluation.GraphPatterns;
import org.nunatak.sparql.evaluation.QuadTemplate;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.evaluation.TemplateTerms;
import org.nunatak.sparql.results.TermRows;
import org.nunatak.sparql.syntax.DataBlock;
import org.nunatak.sparql.syntax.UpdateSyntax;
import org.nunatak.storage.IndexOrder;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/** The reads and writes of one request, at one base snapshot. */
final class UpdateTransaction implements AutoCloseable {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  private final QueryRunner runner;
  private final String text;
  private final RequestOptions options;
  private final ChangeSet changes;
  private final TermDictionary dictionary;

  /** Opened on first use: a request that only adds statements needs none. */
  private @Nullable Snapshot snapshot;

  UpdateTransaction(
      QueryRunner runner, BulkWriters bulkWriters, String text, RequestOptions options) {
    this.runner = runner;
    this.text = text;
    this.options = options;
    changes = new ChangeSet(bulkWriters);
    dictionary =
        new TransactionDictionary(runner.getGateway().getDictionary(), changes::retainsAdds);
  }

  RequestOptions getOptions() {
    return options;
  }

  /** Starts an operation, given whether any later one reads or retracts statements. */
  void beginOperation(boolean laterOperationReads, boolean laterOperationRetracts) {
    options.deadline().checkActive();
    changes.beginOperation(laterOperationReads, laterOperationRetracts);
  }

  /** Applies INSERT DATA and DELETE DATA operations, whose terms are interned in one batch. */
  void applyData(UpdateSyntax.Data data) {
    int lastDelete = -1;
    for (int index = 0; index < data.blocks().size(); index++) {
      lastDelete = data.blocks().get(index).inserts() ? lastDelete : index;
    }
    if (lastDelete >= 0) {
      getSnapshot();
    }
    long[] termIds = dictionary.internTerms(data.terms());
    for (int index = 0; index < data.blocks().size(); index++) {
      DataBlock block = data.blocks().get(index);
      int[] quadTerms = block.quadTerms();
      long[] ids = new long[quadTerms.length];
      Arrays.setAll(
          ids, cell -> quadTerms[cell] < 0 ? IndexOrder.DEFAULT_GRAPH : termIds[quadTerms[cell]]);
      beginOperation(false, index < lastDelete);
      if (block.inserts()) {
        changes.addQuads(ids, ids.length / WIDTH);
      } else {
        changes.retractQuads(ids, ids.length / WIDTH);
      }
    }
  }

  /** Applies the templates to each solution of {@code pattern} in the state before this call. */
  void modifyStatements(
      Op pattern, DatasetClause dataset, List<Quad> deleted, List<Quad> inserted) {
    Evaluation evaluation = createEvaluation().setDataset(dataset);
    List<Node> deletedNodes = flattenQuads(deleted);
    List<Node> insertedNodes = flattenQuads(inserted);
    List<Var> variables =
        QuadTemplate.findVariables(
            Stream.concat(deletedNodes.stream(), insertedNodes.stream()).toList(), List.of());
    TemplateTerms terms = new TemplateTerms(evaluation.getTerms());
    ResultSink deleter =
        new QuadTemplate(deletedNodes, WIDTH, variables, List.of())
            .createInstantiator(
                evaluation,
                terms,
                (ids, count) -> changes.retractQuads(internNewTerms(terms, ids, count), count));
    ResultSink inserter =
        new QuadTemplate(insertedNodes, WIDTH, variables, List.of())
            .createInstantiator(
                evaluation,
                terms,
                (ids, count) -> changes.addQuads(internNewTerms(terms, ids, count), count));
    evaluation.runPattern(
        pattern,
        variables,
        (columns, rowCount) ->
            deleter.acceptRows(columns, rowCount) && inserter.acceptRows(columns, rowCount));
  }

  /** Retracts every statement of {@code graph}; a variable stands for all named graphs. */
  void clearGraph(Node graph) {
    modifyStatements(
        GraphPatterns.createScan(graph),
        DatasetClause.STORED,
        List.of(GraphPatterns.createWildcard(graph)),
        List.of());
  }

  boolean hasStatements(Node graph) {
    return GraphPatterns.hasStatements(createEvaluation(), graph);
  }

  void addDocument(InputStream content, RdfSource source) {
    QuadEncoder encoder = new QuadEncoder(dictionary);
    try {
      RdfParser.parseDocument(
          content,
          source,
          batch -> {
            options.deadline().checkActive();
            changes.addQuads(encoder.encodeQuads(batch), batch.getCount() / WIDTH);
          });
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  long commitChanges() {
    return changes.commitChanges(snapshot == null ? 0 : snapshot.getTimestamp(), options);
  }

  @Override
  public void close() {
    try (changes) {
      if (snapshot != null) {
        snapshot.close();
      }
    }
  }

  private Evaluation createEvaluation() {
    return changes.applyOverlay(runner.createEvaluation(text, getSnapshot(), options, dictionary));
  }

  private Snapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = runner.openSnapshot(options);
    }
    return snapshot;
  }

  /**
   * Replaces local IDs and new blank nodes with store IDs. Retracted terms are interned too, since
   * retracting a statement that is absent at the snapshot can still collide with a later add.
   */
  private long[] internNewTerms(TemplateTerms terms, long[] ids, int quadCount) {
    int[] cells =
        IntStream.range(0, quadCount * WIDTH)
            .filter(cell -> ids[cell] < 0 || TermIds.isLocal(ids[cell]))
            .toArray();
    if (cells.length > 0) {
      long[] newIds = Arrays.stream(cells).mapToLong(cell -> ids[cell]).toArray();
      TermRows distinct = TermRows.decodeCells(terms, newIds, 1, cells.length);
      long[] storeIds = dictionary.internTerms(distinct.terms());
      for (int index = 0; index < cells.length; index++) {
        ids[cells[index]] = storeIds[distinct.termIndexes()[index]];
      }
    }
    return ids;
  }

  private static List<Node> flattenQuads(List<Quad> quads) {
    return quads.stream()
        .flatMap(quad ->
            Stream.of(quad.getSubject(), quad.getPredicate(), quad.getObject(), quad.getGraph()))
        .toList();
  }
}
