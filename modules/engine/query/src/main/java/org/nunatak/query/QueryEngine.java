package org.nunatak.query;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.gateway.snapshot.PreviewSnapshot;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.query.access.ClusterSource;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.LocalSource;
import org.nunatak.query.access.OverlaySource;
import org.nunatak.query.access.PreviewSource;
import org.nunatak.query.access.RecordingSource;
import org.nunatak.query.access.RestrictedSource;
import org.nunatak.query.access.SpanOperations;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.algebra.Determinism;
import org.nunatak.query.algebra.QueryAlgebra;
import org.nunatak.query.algebra.RankedSearch;
import org.nunatak.query.algebra.SchemaSource;
import org.nunatak.query.distributed.NodeServices;
import org.nunatak.query.distributed.PlannedQuery;
import org.nunatak.query.distributed.StageCoordinator;
import org.nunatak.query.distributed.StageServer;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.fetch.QueryTrees;
import org.nunatak.query.planner.PlanCache;
import org.nunatak.query.planner.RankedSearchPlanner;
import org.nunatak.query.planner.Statistics;
import org.nunatak.query.planner.TextPlanner;
import org.nunatak.query.schedule.QueryScheduler;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.query.table.ArrayPool;
import org.nunatak.query.table.MemoryLimits;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.SlotSet;
import org.nunatak.query.text.TextSearch;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Plans and runs queries at snapshots, and answers the reads of other nodes' queries. Thread-safe.
 * Every node needs one from its start. Failures are thrown as {@link StoreException}.
 */
public final class QueryEngine implements AutoCloseable {

  private final Gateway gateway;
  private final MemoryLimits memoryLimits;
  private final ArrayPool arrayPool;
  private final QueryScheduler scheduler;

  private final ThreadPoolExecutor bulkReadExecutor;
  private final SpanOperations spanOperations;
  private final Statistics statistics;
  private final Supplier<Statistics> previewStatistics;
  private final LongUnaryOperator rowCountAdjuster;
  private final StageCoordinator coordinator;
  private final StageServer stageServer;
  private final TextSearch textSearch;
  private volatile BiFunction<Snapshot, Deadline, QueryTerms> termsFactory;

  public QueryEngine(Gateway gateway, Path spillDirectory, Path textIndexDirectory) {
    this(
        gateway,
        MemoryLimits.forNode(gateway.getMemory(), spillDirectory),
        LongUnaryOperator.identity(),
        Runtime.getRuntime().availableProcessors(),
        textIndexDirectory);
  }

  /**
   * Creates an engine that plans with the row counts that {@code rowCountAdjuster} makes of its
   * estimates.
   */
  public QueryEngine(
      Gateway gateway, MemoryLimits memoryLimits, LongUnaryOperator rowCountAdjuster) {
    this(gateway, memoryLimits, rowCountAdjuster, Runtime.getRuntime().availableProcessors());
  }

  QueryEngine(
      Gateway gateway,
      MemoryLimits memoryLimits,
      LongUnaryOperator rowCountAdjuster,
      int coreCount) {
    this(
        gateway,
        memoryLimits,
        rowCountAdjuster,
        coreCount,
        memoryLimits.spillDirectory().resolve("text-index-" + gateway.getNodeId()));
  }

  private QueryEngine(
      Gateway gateway,
      MemoryLimits memoryLimits,
      LongUnaryOperator rowCountAdjuster,
      int coreCount,
      Path textIndexDirectory) {
    this.rowCountAdjuster = rowCountAdjuster;
    this.gateway = gateway;
    this.memoryLimits = memoryLimits;
    this.arrayPool = new ArrayPool(gateway.getMemory());
    this.statistics = new Statistics(gateway.getMemory());
    this.previewStatistics = Suppliers.memoize(() -> new Statistics(gateway.getMemory()));
    this.scheduler =
        new QueryScheduler(
            coreCount,
            gateway.getMemory().getHeapBytes(),
            this::countColocatedNodes,
            gateway.getOverloadController());
    this.bulkReadExecutor =
        (ThreadPoolExecutor)
            Executors.newFixedThreadPool(
                Math.max(1, coreCount / 2),
                ThreadClass.BACKGROUND.createDaemonFactory("query-read-"));
    this.spanOperations = new SpanOperations(gateway, bulkReadExecutor);
    this.termsFactory =
        (snapshot, deadline) ->
            new QueryTerms(gateway.getDictionary(), snapshot.getTimestamp(), deadline);

    this.textSearch =
        new TextSearch(
            gateway,
            textIndexDirectory,
            coreCount,
            () -> scheduler.getQueryCount() > 0 || bulkReadExecutor.getActiveCount() > 0);
    this.coordinator = new StageCoordinator(gateway);
    this.stageServer =
        new StageServer(
            new NodeServices(
                gateway,
                scheduler,
                coordinator,
                statistics,
                this::createMemory,
                (read, copyRead, deadline) -> openSource(read, copyRead, null, deadline),
                (snapshot, deadline) -> termsFactory.apply(snapshot, deadline)));
  }

  /** Returns the coordinator of the stages that this node's queries run on other nodes. */
  public StageCoordinator getCoordinator() {
    return coordinator;
  }

  /** Returns the threads that answer the long reads of other nodes. */
  public Executor getBulkReadExecutor() {
    return bulkReadExecutor;
  }

  public TextSearch getTextSearch() {
    return textSearch;
  }

  /** Sets the source of the dictionaries with which stages of other nodes' queries run. */
  public void setTermsFactory(BiFunction<Snapshot, Deadline, QueryTerms> factory) {
    termsFactory = factory;
  }

  /**
   * Prepares unoptimized SPARQL algebra. Each of {@code parameters} stands for a constant wherever
   * it occurs, except inside a property path or SERVICE.
   */
  public PreparedQuery prepareQuery(Op op, List<Var> resultVariables, List<Var> parameters) {
    return prepareAlgebra(
        new QueryAlgebra(op, resultVariables, parameters, null, Determinism.NONE));
  }

  /**
   * Returns {@code query} with inference. It is valid at the snapshots that have {@code schema}.
   */
  public PreparedQuery addInference(PreparedQuery query, SchemaSource schema) {
    return prepareAlgebra(query.getAlgebra().addInference(schema));
  }

  /**
   * Returns a copy of {@code query} for previews, whose plans and statistics other queries do not
   * share.
   */
  public PreparedQuery preparePreview(PreparedQuery query) {
    return prepareAlgebra(query.getAlgebra(), previewStatistics.get());
  }

  private PreparedQuery prepareAlgebra(QueryAlgebra algebra) {
    return prepareAlgebra(algebra, statistics);
  }

  private PreparedQuery prepareAlgebra(QueryAlgebra algebra, Statistics planStatistics) {
    return new PreparedQuery(
        algebra,
        query ->
            new PlanCache(query, planStatistics, rowCountAdjuster, memoryLimits.heapByteLimit()),
        null);
  }

  /**
   * Resolves the constants of {@code query} in {@code terms}, if that takes a round, and meanwhile
   * starts its lookups. Returns the source that receives their rows, or null.
   *
   * @param recorder receives the absent terms that the dictionary of {@code terms} has not seen
   */
  public @Nullable StatementSource startLookups(
      PreparedQuery query,
      TermBatch parameters,
      Snapshot snapshot,
      QueryTerms terms,
      @Nullable ReadRecorder recorder) {
    TermResolver resolver = gateway.getTermResolver();
    if (resolver.getTermAttachments().isLexiconLocal()
        || !ConstantLookup.isApplicable(query, parameters)) {
      return null;
    }
    ConstantLookup lookup = new ConstantLookup(query, parameters, resolver);
    if (!lookup.needsRound()) {
      return null;
    }
    StatementSource source = openSource(snapshot, terms.getDeadline());
    lookup.resolveConstants(source, terms, recorder);
    return source;
  }

  /** Runs a query to its end. A long one calls {@code sink} on other threads. */
  public void executeQuery(PreparedQuery query, QueryRequest request, ResultSink sink) {
    try (RunningQuery running = admitQuery(request);
        QueryMemory memory = createMemory(running.getDeadline())) {
      PlannedQuery planned = planQuery(query, request, createRunner(running, memory));
      ReadRecorder recorder = request.readRecorder();
      if (recorder != null) {
        recorder.startQuery(query.getQuery(), planned.bindings());
      }
      createRun(query, request, planned, running, memory).runPlan(sink);
      if (recorder != null) {
        recorder.finishQuery();
      }
    }
  }

  /** Returns the plan that {@link #executeQuery} would use, with estimated row counts. */
  public String explainQuery(PreparedQuery query, QueryRequest request) {
    PlannedQuery planned = planQuery(query, request, (_, _, _, _) -> {});
    return new PlanFormatter(query.getQuery().symbols(), planned.bindings(), null, Map.of())
        .formatPlan(
            planned.plan(),
            request.isPreview() ? List.of() : coordinator.planStages(planned).fragments());
  }

  /** Runs a query, discards its rows, and returns its plan with actual row counts and times. */
  public String analyzeQuery(PreparedQuery query, QueryRequest request) {
    try (RunningQuery running = admitQuery(request);
        QueryMemory memory = createMemory(running.getDeadline())) {
      PlannedQuery planned = planQuery(query, request, createRunner(running, memory));
      long planningNanos = running.getElapsedNanos();
      long[] rowCount = {0};
      String steps =
          createRun(query, request, planned, running, memory)
              .analyzePlan((_, count) -> {
                rowCount[0] += count;
                return true;
              });
      long messageCount =
          planned.bindings().source() instanceof ClusterSource source
              ? source.getMessageCount()
              : 0L;
      return steps
          + String.format(
              Locale.ROOT,
              "Result rows %d, planning %.3f ms, execution %.3f ms, messages %d, spilled bytes %d, rows processed by the coordinator %d\n",
              rowCount[0],
              planningNanos / 1e6,
              (running.getElapsedNanos() - planningNanos) / 1e6,
              messageCount,
              memory.getPeakSpillByteCount(),
              running.getProcessedRowCount());
    }
  }

  @VisibleForTesting
  int getRunningQueryCount() {
    return scheduler.getQueryCount();
  }

  private int countColocatedNodes() {
    return gateway.getClusterState().countColocatedNodes(gateway.getNodeId());
  }

  private RunningQuery admitQuery(QueryRequest request) {
    Deadline deadline = request.terms().getDeadline();
    deadline.checkActive();
    return scheduler.admitQuery(deadline);
  }

  /** Returns memory for tables of the request that has {@code deadline}. The caller closes it. */
  public QueryMemory createMemory(Deadline deadline) {
    return new QueryMemory(memoryLimits, arrayPool, deadline);
  }

  /** Returns the statements of {@code snapshot}, for reads that no transaction depends on. */
  public StatementSource openSource(Snapshot snapshot, Deadline deadline) {
    if (snapshot instanceof PreviewSnapshot preview) {
      return new PreviewSource(
          spanOperations, preview, gateway.getClusterState().getRangeMap(), deadline);
    }
    return openSource(
        snapshot.getLocalRead(), snapshot.getCopyRead(), gateway.getReadCopies(), deadline);
  }

  /** Returns a source whose reads do not make this node copy anything. */
  StatementSource openReplicaSource(Snapshot snapshot, Deadline deadline) {
    return openSource(snapshot.getLocalRead(), snapshot.getCopyRead(), null, deadline);
  }

  Statistics getStatistics() {
    return statistics;
  }

  private StatementSource openSource(
      LocalRead read,
      @Nullable LocalRead copyRead,
      @Nullable ReadCopies copies,
      Deadline deadline) {
    return read.getServedSpans().isComplete()
        ? new LocalSource(read)
        : new ClusterSource(
            spanOperations,
            read,
            copyRead,
            copies,
            gateway.getClusterState().getRangeMap(),
            deadline);
  }

  /** Runs a query on whose result the plan of another one depends. */
  @FunctionalInterface
  interface NestedRunner {
    void runQuery(PreparedQuery query, QueryRequest request, Bindings bindings, ResultSink sink);
  }

  private NestedRunner createRunner(RunningQuery running, QueryMemory memory) {
    return (query, request, bindings, sink) -> {
      PlannedQuery planned = choosePlan(query, request, bindings, !query.hasService());
      createRun(query, request, planned, running, memory).runPlan(sink);
      running.releaseStartPermit();
    };
  }

  private void planSearch(
      RankedSearch search,
      PreparedQuery query,
      QueryRequest request,
      Bindings bindings,
      NestedRunner runner) {
    ReadRecorder recorder = request.readRecorder();
    if (recorder != null && search.weights().length > 0) {
      // The weights depend on the strings of all subjects, whichever the query itself reads.
      recorder.recordUnobservedReads();
      runSampleQuery(
          new SampleQuery(search, bindings, Map.of()),
          request,
          null,
          (sample, _, sampleBindings, _) -> {
            recorder.startQuery(sample.getQuery(), sampleBindings);
            recorder.finishQuery();
          });
    }
    TextSearch index = request.hasUncommittedAdds() ? null : textSearch;
    new RankedSearchPlanner(search, bindings, statistics, index, request.beginUnobservedRead())
        .planSearch(
            (samples, bounds) ->
                runSampleQuery(new SampleQuery(search, bindings, samples), request, bounds, runner),
            query.getAlgebra().schema() != null);
  }

  private void runSampleQuery(
      SampleQuery sample, QueryRequest outer, long @Nullable [] bounds, NestedRunner runner) {
    PreparedQuery query = prepareAlgebra(sample.getAlgebra());
    QueryRequest request = sample.createRequest(outer);
    Bindings bindings = bindRequest(query, request);
    if (bounds != null) {
      bindings.textCandidates().put(SampleQuery.RESTRICTION_INDEX, bounds);
    }
    runner.runQuery(query, request, bindings, sample);
  }

  @VisibleForTesting
  PlannedQuery planQuery(PreparedQuery query, QueryRequest request, NestedRunner runner) {
    Bindings bindings = bindRequest(query, request);
    // An overlay reads no stars.
    if (!bindings.source().isLocal() && request.overlay() == null) {
      QueryTrees trees =
          query.getTrees(operand -> TermIds.isLiteral(bindings.getConstant(operand)));
      bindings.source().startFetch(trees.createTasks(bindings.constants()));
    }
    for (RankedSearch search : query.getQuery().symbols().getRankedSearches()) {
      planSearch(search, query, request, bindings, runner);
    }
    return choosePlan(query, request, bindings, !query.hasService());
  }

  private PlanRun createRun(
      PreparedQuery query,
      QueryRequest request,
      PlannedQuery planned,
      RunningQuery running,
      QueryMemory memory) {
    return new PlanRun(
        coordinator,
        scheduler,
        planned,
        query.getPlans(),
        () -> choosePlan(query, request, planned.bindings(), false),
        request,
        running,
        memory);
  }

  private PlannedQuery choosePlan(
      PreparedQuery query, QueryRequest request, Bindings bindings, boolean mayGuess) {
    PlannedQuery planned = getPlan(query, bindings, bindings.source().isLocal(), mayGuess);
    if (!request.hasUncommittedAdds()
        && TextPlanner.findCandidates(
            planned.plan(), query.getPlans(), bindings, textSearch, request::beginUnobservedRead)) {
      planned = getPlan(query, bindings, bindings.source().isLocal(), mayGuess);
    }
    if (request.isPreview() || !coordinator.needsPartitionedPlan(planned.plan())) {
      return planned;
    }
    PlannedQuery partitioned = getPlan(query, bindings, false, false);
    return coordinator.planStages(partitioned).fragments().isEmpty() ? planned : partitioned;
  }

  private PlannedQuery getPlan(
      PreparedQuery query, Bindings bindings, boolean isLocal, boolean mayGuess) {
    return new PlannedQuery(
        query.getAlgebra(),
        query.getQuery(),
        query.getPlans().getPlan(bindings, isLocal, SlotSet.EMPTY, mayGuess),
        bindings);
  }

  private Bindings bindRequest(PreparedQuery query, QueryRequest request) {
    long[] constants = query.resolveConstants(request.parameterIds(), request.terms());
    StatementSource source =
        request.source() != null
            ? request.source()
            : openSource(request.snapshot(), request.terms().getDeadline());
    if (request.pendingCommits() != null) {
      source = request.pendingCommits().applyTo(source);
    }
    source =
        RestrictedSource.restrictSource(
            source, request.readableGraphs(), gateway, request.terms().getDeadline());
    if (request.readRecorder() != null) {
      source = new RecordingSource(source, request.readRecorder());
    }
    if (request.overlay() != null) {
      source = new OverlaySource(source, request.overlay());
    }
    return new Bindings(
        source,
        request.terms(),
        constants,
        GraphSet.of(request.dataset().defaultGraphs(), true),
        GraphSet.of(request.dataset().namedGraphs(), false),
        request.readableGraphs(),
        new HashMap<>());
  }

  /** Cancels the running queries and stops the engine's threads. */
  @Override
  public void close() {
    stageServer.close();
    scheduler.close();
    textSearch.close();

    bulkReadExecutor.shutdown();
  }
}
