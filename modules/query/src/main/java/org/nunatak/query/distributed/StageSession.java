package org.nunatak.query.distributed;

import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Futures;
import org.nunatak.expression.Deadline;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Snapshot;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.distributed.StageMessages.Partition;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.exchange.StageInput;
import org.nunatak.query.exchange.StageOutput;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.PlanPart;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.execution.Step;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.term.TermBatch;

/** One node's state for one attempt at a fragment: its snapshot and stage outputs. Thread-safe. */
final class StageSession {

  private final NodeServices services;
  private final Deadline deadline;
  private final QueryMemory outputMemory;
  private final Map<Integer, StageOutput> outputsByStage = new HashMap<>();
  private final CompletableFuture<Snapshot> snapshot;

  private int userCount = 1;
  private boolean isClosed;
  private volatile long renewalNanos = System.nanoTime();

  StageSession(NodeServices services, long timestamp, Duration timeout) {
    this.snapshot = services.gateway().openSnapshotAt(timestamp, timeout);
    this.services = services;
    this.deadline = new Deadline(timeout);
    this.outputMemory = services.memoryFactory().get();
  }

  Deadline getDeadline() {
    return deadline;
  }

  void renewLease() {
    renewalNanos = System.nanoTime();
  }

  boolean isExpired(Duration lease) {
    return System.nanoTime() - renewalNanos > lease.toNanos();
  }

  TaskResult runTask(StagedPlan plan, TaskRequest request) {
    addUser();
    try (RunningQuery query = services.scheduler().admitQuery(deadline);
        QueryMemory memory = services.memoryFactory().get()) {
      query.markLong();
      releaseOutputs(request.releasedStages());
      List<Stage> stages = plan.fragments().get(request.context().fragmentIndex()).stages();
      Stage stage = stages.get(request.stageIndex());
      Profile profile = request.context().isProfiled() ? new Profile() : null;
      Execution execution =
          new Execution(
              openBindings(request.context()),
              plan.slotCount(),
              plan.batchRowLimit(),
              query,
              memory,
              (_, _, _) -> {
                throw new IllegalStateException("a stage must not call a SERVICE");
              },
              profile);
      if (stage.readsRemotely() && !execution.getBindings().source().isLocal()) {
        query.markRemote();
      }
      assignInput(execution, stage, request);
      StageOutput output =
          new StageOutput(
              outputMemory,
              stage.output().getFormat(),
              stage.output().getExchange().slot(),
              request.outputRouting(),
              stage.rowLimit());
      PipelineRun.runPipeline(
          stage.output().getProducer(),
          execution.createUnitBatch(),
          new Worker(execution),
          stage.rowLimit(),
          output::createWriter);
      output.flushWriters();
      publishOutput(request.stageIndex(), output);
      return createResult(stage, request.inlineWordLimit(), output, profile, query);
    } finally {
      removeUser();
    }
  }

  /** Returns no blocks if the session no longer has the rows. */
  long[] readPage(Partition partition, long offset, int pageWordCount) {
    StageOutput output;
    synchronized (this) {
      output = outputsByStage.get(partition.stageIndex());
    }
    return output == null
        ? Buffers.NO_LONGS
        : output.getBuffers().get(partition.nodeIndex()).readPage(offset, pageWordCount);
  }

  /** Cancels a running task, and releases everything once it has ended. */
  synchronized void closeSession() {
    if (!isClosed) {
      isClosed = true;
      deadline.cancel();
      removeUser();
    }
  }

  private Bindings openBindings(SessionContext context) {
    Snapshot opened = Futures.await(snapshot);
    QueryTerms terms = services.termsFactory().apply(opened, deadline);
    return new Bindings(
        services.sourceFactory().apply(new UnsampledRead(opened.getLocalRead()), deadline),
        terms,
        terms.resolveTerms(context.constants()),
        resolveGraphs(terms, context.defaultGraphs(), true),
        resolveGraphs(terms, context.namedGraphs(), false),
        context.textCandidates());
  }

  private static GraphSet resolveGraphs(
      QueryTerms terms, @Nullable TermBatch names, boolean includesDefaultGraph) {
    return GraphSet.of(names == null ? null : terms.resolveTerms(names), includesDefaultGraph);
  }

  private void assignInput(Execution execution, Stage stage, TaskRequest request) {
    IdentityHashMap<Step, ScanKeys> scanKeys = new IdentityHashMap<>();
    for (int i = 0; i < stage.scans().size(); i++) {
      scanKeys.put(stage.scans().get(i).step(), request.scanKeys().get(i));
    }
    execution.setPlanPart(
        new PlanPart(Map.of(), stage.replacements(), scanKeys, stage.ownerLookups(), true));
    execution.enableParallelism();
    List<ExchangeStep> exchanges = stage.listInputs();
    for (int i = 0; i < exchanges.size(); i++) {
      TaskInput input = request.inputs().get(i);
      PageFetcher pages =
          new PageFetcher(
              services.gateway().getTransport(),
              execution.getMemory(),
              input,
              services.pacer().getPageWordCount(),
              deadline::checkActive);
      // A scan may have no row on this node, and then never reads a broadcast table.
      if (stage.source() != null
          || !(exchanges.get(i).getExchange() instanceof Exchange.Broadcast)) {
        pages.requestPages();
      }
      exchanges
          .get(i)
          .setInput(
              execution,
              new StageInput(
                  pages,
                  input.rowCount(),
                  i == 0 && stage.source() != null
                      ? request.inputRouting()
                      : Routing.fromNodes(0)));
    }
  }

  private synchronized void publishOutput(int stageIndex, StageOutput output) {
    outputsByStage.put(stageIndex, output);
  }

  private synchronized void releaseOutputs(List<Integer> stageIndexes) {
    stageIndexes.stream()
        .map(outputsByStage::remove)
        .filter(Objects::nonNull)
        .forEach(StageOutput::close);
  }

  private static TaskResult createResult(
      Stage stage,
      int inlineWordLimit,
      StageOutput output,
      @Nullable Profile profile,
      RunningQuery query) {
    List<BlockBuffer> buffers = output.getBuffers();
    boolean isInline =
        buffers.stream().mapToLong(BlockBuffer::getWordCount).sum() <= inlineWordLimit;
    long[] stepTotals =
        profile == null
            ? Buffers.NO_LONGS
            : stage.listSteps().stream()
                .map(profile::getCounters)
                .flatMapToLong(
                    counters -> LongStream.of(counters.getOutputRowCount(), counters.getNanos()))
                .toArray();
    return new TaskResult(
        buffers.stream().mapToLong(BlockBuffer::getRowCount).toArray(),
        buffers.stream().mapToLong(BlockBuffer::getWordCount).toArray(),
        isInline
            ? buffers.stream().map(buffer -> buffer.readPage(0, inlineWordLimit)).toList()
            : List.of(),
        stepTotals,
        query.getElapsedNanos(),
        query.getProcessedRowCount());
  }

  private synchronized void addUser() {
    deadline.checkActive();
    userCount++;
  }

  private synchronized void removeUser() {
    if (--userCount == 0) {
      // A closed buffer returns no blocks, so a late reader never sees memory that has been reused.
      outputsByStage.values().forEach(StageOutput::close);
      outputMemory.close();
      snapshot.thenAccept(Snapshot::close);
    }
  }
}
