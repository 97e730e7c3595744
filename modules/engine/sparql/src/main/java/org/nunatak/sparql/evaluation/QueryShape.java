package org.nunatak.sparql.evaluation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.core.Var;
import org.nunatak.query.PreparedQuery;
import org.nunatak.query.QueryEngine;
import org.nunatak.query.ResultSink;
import org.nunatak.query.algebra.Determinism;
import org.nunatak.query.algebra.SchemaSource;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.sparql.QueryForm;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.sparql.ResultFormat;
import org.nunatak.sparql.results.ResultWriters;
import org.nunatak.sparql.results.RowWriter;
import org.nunatak.sparql.syntax.QuerySyntax;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/** A compiled query, shared by all queries that differ only in their parameters. Thread-safe. */
public final class QueryShape {
  private interface ResultProducer {
    void writeResult(
        PreparedQuery plan,
        Evaluation evaluation,
        UnaryOperator<String> variableNames,
        ResultFormat format,
        ResponseSink sink);
  }

  private final QueryForm form;
  private final DatasetClause dataset;
  private final PreparedQuery plan;
  private final ResultProducer producer;

  /** The parameters that are looked up in the store. Only the text of the others is read. */
  private final int[] resolvedParameterIndexes;

  public QueryShape(QuerySyntax syntax, QueryEngine engine) {
    Query query = syntax.query();
    form = QueryForm.valueOf(query.queryType().name());
    dataset = DatasetClause.fromIris(query.getGraphURIs(), query.getNamedGraphURIs());
    Projection projection =
        form == QueryForm.SELECT
            ? new Projection(syntax.pattern(), query.getProjectVars(), syntax.parameters())
            : null;
    List<Var> variables =
        projection != null
            ? projection.getVariables()
            : QuadTemplate.findVariables(syntax.templateNodes(), syntax.parameters());
    Op pattern = projection != null ? projection.getPattern() : syntax.pattern();
    plan =
        engine.prepareQuery(
            form == QueryForm.ASK ? new OpSlice(pattern, 0, 1) : pattern,
            variables,
            syntax.parameters());
    resolvedParameterIndexes =
        IntStream.range(0, syntax.parameters().size())
            .filter(index -> form != QueryForm.SELECT || plan.needsStoreId(index))
            .toArray();
    producer =
        switch (form) {
          case SELECT -> compileSelect(requireNonNull(projection), query.getResultVars());
          case ASK -> compileAsk();
          case CONSTRUCT ->
              compileConstruct(
                  new QuadTemplate(syntax.templateNodes(), 3, variables, syntax.parameters()),
                  GraphOutput.mayRepeatTriples(
                      pattern, syntax.templateNodes(), syntax.parameters()));
          case DESCRIBE ->
              compileDescribe(variables.size(), syntax, Describer.prepareLookup(engine));
        };
  }

  private QueryShape(QueryShape original, PreparedQuery plan) {
    this.plan = plan;
    form = original.form;
    dataset = original.dataset;
    producer = original.producer;
    resolvedParameterIndexes = original.resolvedParameterIndexes;
  }

  /** Returns this query with inference. It is valid at the snapshots that have {@code schema}. */
  public QueryShape addInference(SchemaSource schema, QueryEngine engine) {
    return new QueryShape(this, engine.addInference(plan, schema));
  }

  /** See {@link QueryEngine#preparePreview}. */
  public QueryShape preparePreview(QueryEngine engine) {
    return new QueryShape(this, engine.preparePreview(plan));
  }

  public boolean hasSolution(Evaluation evaluation) {
    return evaluation.hasSolution(plan);
  }

  /** See {@link PreparedQuery#estimateSizeBytes}. */
  public long estimateSizeBytes() {
    return plan.estimateSizeBytes();
  }

  public boolean hasService() {
    return plan.hasService();
  }

  public QueryForm getForm() {
    return form;
  }

  /**
   * Returns those of {@code parameters} that a run looks up, and before the first run the other
   * constants.
   */
  public TermBatch selectResolvedParameters(TermBatch parameters) {
    TermBatchBuilder terms = new TermBatchBuilder(parameters.getCount(), parameters.getByteCount());
    for (int index : resolvedParameterIndexes) {
      terms.addTerm(parameters, index);
    }
    TermBatch fixedTerms = plan.getUnresolvedTerms();
    for (int index = 0; index < fixedTerms.getCount(); index++) {
      terms.addTerm(fixedTerms, index);
    }
    return terms.buildView();
  }

  public Evaluation bindParameters(Evaluation evaluation, TermBatch parameters) {
    return evaluation
        .startLookups(plan, parameters)
        .setParameters(parameters, resolvedParameterIndexes);
  }

  /** Returns the dataset that the query's text gives. */
  public DatasetClause getDataset() {
    return dataset;
  }

  /** {@code variableNames} gives each result variable its name in the output. */
  public void writeResult(
      Evaluation evaluation,
      UnaryOperator<String> variableNames,
      ResultFormat format,
      ResponseSink sink) {
    producer.writeResult(plan, evaluation, variableNames, format, sink);
  }

  public String explainPlan(Evaluation evaluation, boolean analyze) {
    return evaluation.explainPlan(plan, analyze);
  }

  private static ResultProducer compileAsk() {
    return (plan, evaluation, _, format, sink) ->
        ResultWriters.writeBoolean(format, sink, evaluation.hasSolution(plan));
  }

  private static ResultProducer compileSelect(Projection projection, List<String> names) {
    return (plan, evaluation, variableNames, format, sink) -> {
      RowWriter writer =
          ResultWriters.createTableWriter(
              List.copyOf(Lists.transform(names, variableNames::apply)), format, sink);
      evaluation.writeResult(
          plan,
          writer,
          (columns, rowCount) -> {
            writer.writeColumns(
                columns,
                rowCount,
                (part, count, consumer) ->
                    projection.projectRows(evaluation, part, count, consumer));
            return true;
          });
      writer.finishResult();
    };
  }

  private static ResultProducer compileConstruct(QuadTemplate template, boolean mayRepeatTriples) {
    return (plan, evaluation, _, format, sink) -> {
      RowWriter writer = ResultWriters.createGraphWriter(format, sink);
      TemplateTerms terms = new TemplateTerms(evaluation.getTerms());
      try (QueryMemory memory = evaluation.createMemory()) {
        ResultSink instantiator =
            template.createInstantiator(
                evaluation,
                terms,
                new GraphOutput(writer, terms, mayRepeatTriples ? memory : null));
        evaluation.writeResult(
            plan,
            writer,
            (columns, rowCount) -> {
              // Repeated triples are recognized by their IDs.
              long[][] ids = new long[columns.length][];
              Arrays.setAll(
                  ids, column -> evaluation.getTerms().canonicalizeIds(columns[column], rowCount));
              return instantiator.acceptRows(ids, rowCount);
            });
      }
      writer.finishResult();
    };
  }

  private static ResultProducer compileDescribe(
      int columnCount, QuerySyntax syntax, PreparedQuery lookup) {
    List<Node> nodes = syntax.templateNodes();
    TermBatch constants = TermBatch.fromNodes(nodes.stream().filter(Node::isURI).toList());
    int[] parameterIndexes =
        nodes.stream().mapToInt(syntax.parameters()::indexOf).filter(index -> index >= 0).toArray();
    return (plan, evaluation, _, format, sink) -> {
      try (QueryMemory memory = evaluation.createMemory()) {
        Describer describer = new Describer(memory, evaluation::recordAbsentSubject);
        Arrays.stream(evaluation.getTerms().resolveTerms(constants))
            .forEach(describer::addResource);
        for (int index : parameterIndexes) {
          describer.addResource(evaluation.getParameterIds()[index]);
        }
        if (columnCount > 0) {
          evaluation.runPlan(
              plan,
              Determinism.SEQUENCE,
              (columns, rowCount) -> {
                for (int column = 0; column < columnCount; column++) {
                  Arrays.stream(
                          evaluation.getTerms().canonicalizeIds(columns[column], rowCount),
                          0,
                          rowCount)
                      .forEach(describer::addResource);
                }
                return true;
              });
        }
        RowWriter writer = ResultWriters.createGraphWriter(format, sink);
        describer.writeDescriptions(evaluation, lookup, writer);
        writer.finishResult();
      }
    };
  }
}
