package org.nunatak.sparql.evaluation;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.TermShards;
import org.nunatak.query.PendingCommits;
import org.nunatak.query.PreparedQuery;
import org.nunatak.query.QueryDataset;
import org.nunatak.query.QueryEngine;
import org.nunatak.query.QueryRequest;
import org.nunatak.query.ReadRecorder;
import org.nunatak.query.ResultSink;
import org.nunatak.query.access.ChangeLog;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.algebra.Determinism;
import org.nunatak.query.algebra.SchemaSource;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.results.RowWriter;
import org.nunatak.sparql.syntax.GraphPatterns;
import org.nunatak.term.TermBatch;

/** The context in which the patterns of one query or update operation run. */
public final class Evaluation {
  private static final long[] NO_IDS = new long[0];

  private final QueryEngine engine;
  private final Snapshot snapshot;
  private final QueryTerms terms;
  private final GraphScope readableGraphs;
  private final HttpServiceHandler serviceHandler;
  private final Function<ResultSink, PrefetchingSink> prefetcherFactory;
  private QueryDataset dataset = QueryDataset.STORED;
  private long[] parameterIds = NO_IDS;
  private ChangeLog.@Nullable Overlay overlay;
  private @Nullable PendingCommits pendingCommits;
  private @Nullable ReadRecorder readRecorder;
  private @Nullable StatementSource source;

  Evaluation(
      QueryEngine engine,
      Snapshot snapshot,
      QueryTerms terms,
      GraphScope readableGraphs,
      HttpServiceHandler serviceHandler,
      Function<ResultSink, PrefetchingSink> prefetcherFactory) {
    this.engine = engine;
    this.snapshot = snapshot;
    this.terms = terms;
    this.readableGraphs = readableGraphs;
    this.serviceHandler = serviceHandler;
    this.prefetcherFactory = prefetcherFactory;
  }

  public Evaluation setDataset(DatasetClause clause) {
    dataset = clause.resolveGraphs(terms);
    return this;
  }

  public Evaluation setParameters(TermBatch parameters) {
    return setParameterIds(terms.resolveTerms(parameters));
  }

  /**
   * Like the other form, but looks only the parameters at {@code resolvedIndexes} up in the store.
   */
  public Evaluation setParameters(TermBatch parameters, int[] resolvedIndexes) {
    if (resolvedIndexes.length == parameters.getCount()) {
      return setParameters(parameters);
    }
    terms.resolveTerms(TermShards.select(parameters, resolvedIndexes));
    return setParameterIds(terms.registerTerms(parameters));
  }

  /** See {@link QueryEngine#startLookups}. Only for a query, whose dictionary is the store's. */
  Evaluation startLookups(PreparedQuery plan, TermBatch parameters) {
    source = engine.startLookups(plan, parameters, snapshot, terms, readRecorder);
    return this;
  }

  public Evaluation setParameterIds(long[] ids) {
    parameterIds = ids;
    return this;
  }

  /** Makes uncommitted changes visible. */
  public Evaluation setOverlay(ChangeLog.@Nullable Overlay changes) {
    overlay = changes;
    return this;
  }

  public Evaluation setPendingCommits(@Nullable PendingCommits commits) {
    pendingCommits = commits;
    return this;
  }

  /** Records the reads of statements. The dictionary must record the absent terms. */
  public Evaluation setReadRecorder(ReadRecorder recorder) {
    readRecorder = recorder;
    return this;
  }

  /** Records that the result assumes no statement to have the subject {@code localId}. */
  void recordAbsentSubject(long localId) {
    if (readRecorder != null) {
      readRecorder.recordAbsentSubject(localId, terms);
    }
  }

  public QueryTerms getTerms() {
    return terms;
  }

  /** Returns query memory for state outside a plan. The caller closes it. */
  QueryMemory createMemory() {
    return engine.createMemory(terms.getDeadline());
  }

  long[] getParameterIds() {
    return parameterIds;
  }

  /** Plans and runs a pattern that has no parameters. */
  public void runPattern(Op pattern, List<Var> variables, ResultSink sink) {
    runPlan(engine.prepareQuery(pattern, variables, List.of()), sink);
  }

  /** Like {@link #runPattern}, with inference from {@code schema}. */
  public void runInferredPattern(
      Op pattern, List<Var> variables, SchemaSource schema, ResultSink sink) {
    runPlan(engine.addInference(engine.prepareQuery(pattern, variables, List.of()), schema), sink);
  }

  /** Returns whether {@code graph} has a statement. */
  public boolean hasStatements(Node graph) {
    return hasSolution(
        engine.prepareQuery(
            new OpSlice(GraphPatterns.createScan(graph), 0, 1), List.of(), List.of()));
  }

  public boolean hasSolution(PreparedQuery plan) {
    AtomicBoolean found = new AtomicBoolean();
    runPlan(
        plan,
        (_, rowCount) -> {
          found.compareAndSet(false, rowCount > 0);
          return !found.get();
        });
    return found.get();
  }

  /** Runs {@code plan} for a {@code sink} whose effect does not depend on the order of the rows. */
  public void runPlan(PreparedQuery plan, ResultSink sink) {
    runPlan(plan, Determinism.SOLUTIONS, sink);
  }

  /** {@code determinism} is the part of the result that the user can observe. */
  public void runPlan(PreparedQuery plan, Determinism determinism, ResultSink sink) {
    if (readableGraphs.allowsStorageOrder()) {
      engine.executeQuery(plan, createRequest(), sink);
      return;
    }
    if (plan.hasService()) {
      plan.listRequiredEndpoints().forEach(serviceHandler::checkEndpoint);
    }
    PreparedQuery variant = plan.getVariant(determinism);
    try {
      engine.executeQuery(variant, createRequest(), sink);
    } catch (StoreException failure) {
      // Which row first exceeds a limit, and so which limit that is, depends on term IDs.
      throw failure.getCode() == StoreException.Code.LIMIT_EXCEEDED
          ? new StoreException(
              StoreException.Code.LIMIT_EXCEEDED,
              "the evaluation exceeds a limit of memory or size, which is named only for roles with"
                  + " --storage-order")
          : failure;
    }
  }

  /**
   * Runs {@code plan} for a {@code sink} that decodes all rows and passes them to {@code writer}.
   */
  void writeResult(PreparedQuery plan, RowWriter writer, ResultSink sink) {
    try (PrefetchingSink prefetcher = prefetcherFactory.apply(writer.parallelizeSink(sink))) {
      runPlan(plan, Determinism.SEQUENCE, prefetcher);
    }
  }

  /** Writes the triples of {@code graph}. */
  public void writeGraph(Node graph, RowWriter writer) {
    writeResult(
        engine.prepareQuery(
            GraphPatterns.createScan(graph), GraphPatterns.TRIPLE_VARIABLES, List.of()),
        writer,
        (columns, rowCount) -> {
          writer.writeTriples(columns, rowCount, terms, terms.getDeadline());
          return true;
        });
  }

  String explainPlan(PreparedQuery plan, boolean analyze) {
    if (!readableGraphs.includesAll()) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN,
          "explain needs read access to all graphs, because plans derive from the statistics of all graphs");
    }
    return analyze
        ? engine.analyzeQuery(plan, createRequest())
        : engine.explainQuery(plan, createRequest());
  }

  private QueryRequest createRequest() {
    return new QueryRequest(
        snapshot,
        terms,
        parameterIds,
        dataset,
        readableGraphs,
        overlay,
        pendingCommits,
        serviceHandler,
        readRecorder,
        source);
  }
}
